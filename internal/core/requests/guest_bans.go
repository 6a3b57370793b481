package requests

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A guest is banned by a member event. Release 0.4 used a grant, which a store or a peer can still have.

// buildBanRevocation returns the grant that lifts such a ban of targetID, or nil if it has none.
func (r *Room) buildBanRevocation(targetID string) *pb.Event {
	if r.Admissions.FindBan(targetID) == nil {
		return nil
	}
	return &pb.Event{Content: &pb.Event_CallGrant{CallGrant: &pb.CallGrant{UserId: targetID, RevokedKinds: []pb.GrantKind{pb.GrantKind_GRANT_KIND_GUEST_BAN}}}}
}

// commitModeratorEvent is CommitRequest, and also takes a result of buildBanRevocation. An unban lifts both kinds of ban.
func (r *Room) commitModeratorEvent(body *pb.Event) (*event.Event, error) {
	if content := body.GetCallGrant(); content != nil {
		if !r.isModerator(body.Sender) {
			return nil, r.newNoModeratorError(body.Sender)
		}
		return r.Stage.CommitGrant(body.Sender, content)
	}
	committed, err := r.CommitRequest(body)
	if err == nil && body.Intent == pb.Intent_INTENT_UNBAN {
		if revocation := r.buildBanRevocation(body.GetMember().GetUserId()); revocation != nil {
			_, err = r.Stage.CommitGrant(body.Sender, revocation.GetCallGrant())
		}
	}
	return committed, err
}

// refuseGuestTarget fails if a request would give a guest a right that outlasts its admission.
func (r *Room) refuseGuestTarget(targetID, right string) error {
	if r.Admissions.IsGuest(targetID) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s is a guest, and can have no %s", targetID, right)
	}
	return nil
}

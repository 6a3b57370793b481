package requests

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// buildGuestBan returns the grant that bans or unbans a guest, or nil if a member event must do that. A grant outlasts any earlier
// admission, and uses no control quota.
func (r *Room) buildGuestBan(targetID string, action MemberAction) *pb.Event {
	content := &pb.CallGrant{UserId: targetID}
	switch kinds := []pb.GrantKind{pb.GrantKind_GRANT_KIND_GUEST_BAN}; {
	case action == ActionBan && r.Admissions.IsGuest(targetID) && r.Stage.CheckCapacity() == nil:
		content.GrantedKinds = kinds
	case action == ActionUnban && r.Admissions.FindBan(targetID) != nil:
		content.RevokedKinds = kinds
	default:
		return nil
	}
	return &pb.Event{Content: &pb.Event_CallGrant{CallGrant: content}}
}

// commitModeratorEvent is CommitRequest, and also takes a result of buildGuestBan.
func (r *Room) commitModeratorEvent(body *pb.Event) (*event.Event, error) {
	if content := body.GetCallGrant(); content != nil {
		if !r.isModerator(body.Sender) {
			return nil, r.newNoModeratorError(body.Sender)
		}
		return r.Stage.CommitGrant(body.Sender, content)
	}
	return r.CommitRequest(body)
}

// refuseGuestTarget fails if a request would give a guest a right that outlasts its admission.
func (r *Room) refuseGuestTarget(targetID, right string) error {
	if r.Admissions.IsGuest(targetID) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s is a guest, and can have no %s", targetID, right)
	}
	return nil
}

package requests

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A ban, kick or demotion that a resolution of room version 2 has undone is repeated when its server returns. Requests treat it
// as in force meanwhile, so that the repetition overrides none that was acknowledged.

// refreshRevertedEvents returns a busy error only if a search is due, so a ban in any other room waits for no job.
func (r *Room) refreshRevertedEvents() error {
	if !r.getState().MayHaveRevertedEvents() {
		return nil
	}
	err := r.Control.RefreshRevertedEvents()
	return cmp.Or(r.CheckIdle(), err)
}

// checkRevertedExclusion fails if userID is joined only because a ban or kick awaits its repetition.
func (r *Room) checkRevertedExclusion(userID string) error {
	if err := r.refreshRevertedEvents(); err != nil {
		return err
	}
	if _, membership := r.getState().GetRevertedExclusion(userID); membership != pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED && !r.getState().MayHaveUnrecordedJoin(userID) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s was banned or kicked from room %s, and a concurrent event has undone that until it is repeated", userID, r.ID)
	}
	return nil
}

// checkRevertedAuthority fails if a reverted ban, kick or demotion forbids userID to send body, which is nil if it could not be
// built. The user may still leave, since the repetition may never come.
func (r *Room) checkRevertedAuthority(userID string, body *pb.Event) error {
	if member := body.GetMember(); member.GetUserId() == userID && member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE {
		return nil
	}
	if err := r.checkRevertedExclusion(userID); err != nil || body == nil {
		return err
	}
	return r.getState().CheckRevertedDemotion(body)
}

// buildRevertedExclusion returns the repetition of the reverted ban or kick of targetID, or nil if there is none.
func (r *Room) buildRevertedExclusion(targetID string) (*pb.Event, error) {
	if err := r.Control.RefreshRevertedEvents(); err != nil {
		return nil, err
	}
	if id, membership := r.getState().GetRevertedExclusion(targetID); membership >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE {
		return r.Control.BuildRepetition(id), nil
	}
	return nil, nil
}

// applyRevertedExclusion precedes the commit of body by userID. The auth rules accept no unban without a ban, and no invite of
// a member, so it commits the target's reverted ban ahead of an unban, and a reverted kick ahead of an invite.
func (r *Room) applyRevertedExclusion(userID string, body *pb.Event, commit func(*pb.Event, error) error) error {
	member := body.GetMember()
	isInvite := member.GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	if !isInvite && body.Intent != pb.Intent_INTENT_UNBAN {
		return nil
	}
	exclusion, err := r.buildRevertedExclusion(member.UserId)
	if exclusion == nil || member.UserId == userID { // The commit of body refuses the target's own request.
		return err
	}
	switch exclusion.Sender = userID; {
	case !isInvite:
	case exclusion.GetMember().Membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN:
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s is banned from the room, and a concurrent event has undone that ban until it is repeated; unban the user first", member.UserId)
	case r.getState().GetMembership(member.UserId) != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN:
		return nil
	case r.getState().Authorize(exclusion) != nil:
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "a concurrent event has undone the kick of %s; until it is repeated, only a moderator who may kick that user can send an invite", member.UserId)
	}
	return commit(exclusion, apierror.WrapInvalidArgument(event.ValidateContent(body)))
}

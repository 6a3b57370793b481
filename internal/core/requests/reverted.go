package requests

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A ban that a resolution of room version 2 has undone is repeated when its server returns. Requests treat it as in force
// meanwhile, so that the repetition overrides none that was acknowledged.

// buildRevertedBan returns the repetition of the reverted ban of targetID, or nil if there is none.
func (r *Room) buildRevertedBan(targetID string) (*pb.Event, error) {
	if err := r.Control.RefreshRevertedEvents(); err != nil {
		return nil, err
	}
	if id, membership := r.getState().GetRevertedExclusion(targetID); membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
		return r.Control.BuildRepetition(id), nil
	}
	return nil, nil
}

// applyRevertedBan precedes the commit of body. If its target has a reverted ban, it refuses an invite, and for an unban
// it commits the ban, without which the auth rules accept no unban.
func (r *Room) applyRevertedBan(body *pb.Event, commit func(*pb.Event, error) error) error {
	member := body.GetMember()
	isInvite := member.GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	if !isInvite && body.Intent != pb.Intent_INTENT_UNBAN {
		return nil
	}
	ban, err := r.buildRevertedBan(member.UserId)
	switch {
	case ban == nil:
		return err
	case isInvite:
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s is banned from the room, and a concurrent event has undone that ban until it is repeated; unban the user first", member.UserId)
	}
	return commit(ban, apierror.WrapInvalidArgument(event.ValidateContent(body)))
}

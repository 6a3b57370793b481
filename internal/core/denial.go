package core

import (
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// findRoomDenial returns why the resolved state has userID outside the room, or nil if it does not. That can be a lifted ban.
func (r *room) findRoomDenial(userID string) *pb.Denial {
	switch member := r.getState().GetRemovalEvent(userID); {
	case member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN:
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorId: member.Sender, Reason: member.Reason}
	case member.Membership != pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE:
		return nil
	case member.Sender == userID:
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_LEFT_ROOM}
	default:
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorId: member.Sender, Reason: member.Reason}
	}
}

// explainRefusedJoin adds the Denial to a refusal of userID's join of the room. It returns any other err as it is.
func (r *room) explainRefusedJoin(userID string, err error) error {
	refusal, isRefusal := errors.AsType[*apierror.Error](err)
	if !isRefusal || refusal.Code != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
		return err
	}
	if r.getState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
		return refusal.WithDenial(r.findRoomDenial(userID))
	}
	if r.getState().GetJoinRule() != pb.JoinRule_JOIN_RULE_PUBLIC {
		return refusal.WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_NOT_INVITED})
	}
	return err
}

func (r *room) authorizeJoin(userID string) error {
	return r.explainRefusedJoin(userID, r.getState().Authorize(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")))
}

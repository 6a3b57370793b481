package core

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// joinRoom makes a local user a member of the room. It returns nil if the user already is one. A join replaces a
// reverted kick, unless isRejoin marks it as automatic. continuedParents is call.JoinRoom.ContinuedParents.
func (e *Engine) joinRoom(r *room, userID string, isRejoin bool, continuedParents ...[]byte) (*event.Event, error) {
	if err := r.checkIdle(); err != nil {
		return nil, err
	}
	if r.hasPendingReplay() {
		return nil, newBusyError(r.ID)
	}
	if r.deferRoomJoin(userID) {
		return nil, newBusyError(r.ID)
	}
	if r.control.HasWaitingExclusion(userID) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s was banned or kicked from room %s", userID, r.ID)
	}
	if err := r.checkRevertedRestrictions(userID); err != nil {
		return nil, err
	}
	switch _, reverted := r.getState().GetRevertedExclusion(userID); {
	case r.getState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN:
		if err := cmp.Or(r.checkFetchedAdmission(userID), e.checkRoomCount(userID)); err != nil {
			return nil, err
		}
	case reverted == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED:
		return nil, nil
	case r.DeferDecision():
		return nil, newBusyError(r.ID)
	case !r.HasRevertedExclusion(userID):
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "room %s is repeating the events that a fork has undone, among them a kick of %s", r.ID, userID)
	case isRejoin && r.getState().MayFollowUnrecordedJoin(userID, continuedParents):
		return nil, nil
	case isRejoin:
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s was kicked from room %s, and a concurrent event has undone that until it is repeated", userID, r.ID)
	}
	e.calls.EndExcludedMembershipsOf(userID)
	committed, err := e.commitEvent(r, event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	return committed, r.explainRefusedJoin(userID, err)
}

// checkRoomCount scans the user's rooms only if their number is unknown or may be at the limit.
func (e *Engine) checkRoomCount(userID string) error {
	if bound, isKnown := e.roomCountBounds[userID]; isKnown && bound < e.options.Limits.MaxRoomsPerUser {
		return nil
	}
	roomCount, err := e.getStore().CountJoinedRooms(userID)
	e.roomCountBounds[userID] = roomCount
	e.checkStore(err)
	if roomCount >= e.options.Limits.MaxRoomsPerUser {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "user %s is in %d rooms, which is max_rooms_per_user", userID, roomCount)
	}
	return nil
}

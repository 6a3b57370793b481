package core

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// joinRoom makes a local user a member of the room. It returns nil if the user already is one.
func (e *Engine) joinRoom(r *room, userID string, request roomsync.Request) (*event.Event, error) {
	if err := e.checkQuarantine(r.ID, userID); err != nil {
		return nil, err
	}
	if err := r.checkJoin(userID, request); err != nil {
		return nil, err
	}
	if r.control.HasWaitingExclusion(userID) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s was banned or kicked from room %s", userID, r.ID)
	}
	if r.getState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		return nil, nil
	}
	if err := cmp.Or(r.checkSplit(), e.accounts.CheckRoomCount(userID)); err != nil {
		return nil, err
	}
	e.calls.EndExcludedMembershipsOf(userID)
	committed, err := e.commitEvent(r, event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	return committed, r.explainRefusedJoin(userID, err)
}

func (e *Engine) checkQuarantine(roomID, userID string) error {
	if e.options.CheckQuarantine == nil {
		return nil
	}
	return e.options.CheckQuarantine(roomID, userID)
}

// checkJoin fails, with a *busyError or a retryable error, unless the room is complete enough to admit or refuse userID.
func (r *room) checkJoin(userID string, request roomsync.Request) error {
	if err := cmp.Or(r.checkIdle(), r.requireOperation(roomsync.AdmitJoin, request)); err != nil {
		return err
	}
	isJoined := r.getState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	if r.isBlocked(roomsync.RefuseJoin) && (r.control.HasWaitingExclusion(userID) || !isJoined && r.authorizeJoin(userID) != nil) {
		return r.requireOperation(roomsync.RefuseJoin, request)
	}
	if isJoined {
		return nil
	}
	err := r.checkFetchedAdmission(userID)
	if err != nil && r.deferRefusal() {
		return newBusyError(r.ID)
	}
	return err
}

package engine

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxUnjoinedLeaveCount bounds each value of Engine.unjoinedLeaveCounts.
const maxUnjoinedLeaveCount = 64

func (s *session) handleLeave(requestID uint32, leave *pb.Leave) error {
	if err := event.ValidateRoomID(leave.RoomId); err != nil {
		return newInvalidArgumentError(err)
	}
	if len(leave.PublicKey) != event.PublicKeySize {
		return newInvalidArgumentError(fmt.Errorf("public_key has %d bytes, expected %d", len(leave.PublicKey), event.PublicKeySize))
	}
	e, id := s.engine, event.ComputeMembershipID(leave.RoomId, s.userID, s.deviceID, leave.PublicKey)
	if s.join != nil && s.join.id == id {
		e.cancelJoin(s)
	}
	isLive := e.memberships[id] != nil
	if err := e.requireReady(); err != nil && (!isLive || !e.recovery.HasReplayed()) {
		return err
	}
	r, err := e.findRoom(leave.RoomId)
	if err != nil {
		return err
	}
	if tombstone := e.findLeave(r, id); tombstone != nil {
		s.acknowledge(requestID, tombstone.EventID)
		return nil
	}
	// A leave is recorded even without its join, which may be delayed on an older connection.
	if !isLive {
		if err := e.admitUnjoinedLeave(s); err != nil {
			return err
		}
	}
	if !isLive && (r == nil || r.getState().GetMembership(s.userID) != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN) {
		// A user who is not in the room can send no event to it.
		e.commitLocalTombstone(id[:], pb.LeaveReason_LEAVE_REASON_HANG_UP)
		e.addReceipt(nil, s.newReplier(requestID))
		return nil
	}
	committed, err := e.commitLeave(r, s.userID, s.deviceID, leave.PublicKey, pb.LeaveReason_LEAVE_REASON_HANG_UP)
	if err == nil {
		s.acknowledge(requestID, committed.ID)
	}
	return err
}

// admitUnjoinedLeave bounds the only write that a device can cause outside its account's request rate.
func (e *Engine) admitUnjoinedLeave(s *session) error {
	if e.unjoinedLeaveCounts[s.userID] >= maxUnjoinedLeaveCount {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, e.nextUnloadAt.Sub(e.now),
			"user %s has sent %d leaves of memberships that never joined", s.userID, maxUnjoinedLeaveCount)
	}
	e.unjoinedLeaveCounts[s.userID]++
	return nil
}

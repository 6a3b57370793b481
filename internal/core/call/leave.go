package call

import (
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A user can send MaxUnjoinedLeaveCount leaves without a join in each unjoinedLeavePeriod, and all guests of one link
// maxLinkUnjoinedLeaveCount.
const (
	MaxUnjoinedLeaveCount     = 64
	maxLinkUnjoinedLeaveCount = 1024
	unjoinedLeavePeriod       = 15 * time.Second
)

func (m *Machine) handleLeave(s *session, requestID uint32, leave *pb.Leave) error {
	if err := event.ValidateRoomID(leave.RoomId); err != nil {
		return apierror.WrapInvalidArgument(err)
	}
	if len(leave.PublicKey) != event.PublicKeySize {
		return apierror.WrapInvalidArgument(fmt.Errorf("public_key has %d bytes, expected %d", len(leave.PublicKey), event.PublicKeySize))
	}
	id := event.ComputeMembershipID(leave.RoomId, s.userID, s.deviceID, leave.PublicKey)
	if s.join != nil && s.join.ID == id && s.membership == nil {
		m.endJoin(s)
	}
	isLive := m.memberships[id] != nil
	if err := m.host.CheckReady(); err != nil && (!isLive || !m.recovery.HasReplayed()) {
		return err
	}
	r, err := m.host.FindRoom(leave.RoomId)
	if err != nil {
		return err
	}
	if !isLive { // A live membership has no leave, so its hang-up reads nothing.
		if reason, eventID := r.findLeave(id); reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			m.acknowledge(s, requestID, eventID[:], true)
			return nil
		}
		// A leave is recorded even without its join, which may be delayed on an older connection.
		if err := m.admitUnjoinedLeave(s); err != nil {
			return err
		}
	}
	hasAccess := m.host.CheckAccess(s.userID, s.deviceID) == nil
	if !isLive && (!r.isJoined(s.userID) || !hasAccess) {
		// A user who is not in the room or is suspended, and a revoked device, can send no event to it.
		m.recordTombstone(id[:], pb.LeaveReason_LEAVE_REASON_HANG_UP)
		m.acknowledge(s, requestID, nil, true)
		return nil
	}
	if ended := m.memberships[id]; isLive && !ended.isEnding && leave.MayRejoin {
		m.recordExpiry(ended)
	} else {
		m.retainPredecessors(ended)
	}
	m.addEffect(&Commit{Room: r, Body: newLeaveEvent(s.userID, s.deviceID, leave.PublicKey, pb.LeaveReason_LEAVE_REASON_HANG_UP), session: s, requestID: requestID})
	return nil
}

// admitUnjoinedLeave limits the rate of leaves for memberships that never joined. They are the only write that a
// device can cause outside its account's request rate.
func (m *Machine) admitUnjoinedLeave(s *session) error {
	sender, maxCount := "user "+s.userID, MaxUnjoinedLeaveCount
	if linkID := event.GetGuestLinkID(s.userID); linkID != "" { // A link gives any number of user IDs.
		sender, maxCount = "guest link "+linkID, maxLinkUnjoinedLeaveCount
	}
	if m.unjoinedLeaveCounts[sender] >= maxCount {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, m.unjoinedLeavesResetAt.Sub(m.now),
			"%s has sent %d leaves of memberships that never joined", sender, maxCount)
	}
	m.unjoinedLeaveCounts[sender]++
	return nil
}

func newLeaveEvent(userID, deviceID string, publicKey []byte, reason pb.LeaveReason) *pb.Event {
	return &pb.Event{Sender: userID, Content: &pb.Event_CallLeave{CallLeave: &pb.CallLeave{DeviceId: deviceID, PublicKey: publicKey, Reason: reason}}}
}

// findLeave and isJoined may be called on a nil room.

func (r *Room) findLeave(id event.MembershipID) (reason pb.LeaveReason, eventID event.ID) {
	if r != nil {
		reason, eventID = r.state.FindLeave(id)
	}
	return reason, eventID
}

func (r *Room) isJoined(userID string) bool {
	if r == nil {
		return false
	}
	relation, _ := r.state.GetMember(userID)
	return relation == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
}

package call

import (
	"bytes"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P4 lets no ban wait for the rest of a backlog, which may undo it. So the membership gets its leave at once, but the
// removal is provisional: it has an Expiry, which lets the device rejoin unless an exit from the room has followed its
// first join. The device is told nothing until the backlog is complete or has timed out.

// isRemovalProvisional reports whether only an intermediate state of a backlog removes ended from the room.
func (m *Machine) isRemovalProvisional(ended *membership) bool {
	return ended.room.state.GetExclusion(ended.entry) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM &&
		ended.lateRemovalReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && m.findReportedLeave(ended) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED &&
		ended.room.deferRefusal()
}

// parkRemovedSession resumes the membership of removed on behalf of s, whose last Join was previous. The answer follows the backlog.
func (m *Machine) parkRemovedSession(s *session, previous *Join, removed *membership) {
	message := &pb.Join{RoomId: removed.room.ID, PublicKey: removed.entry.Content.PublicKey, IsResume: true}
	s.join = &Join{session: s, requestID: previous.requestID, sentAgeMs: previous.sentAgeMs, Request: admission.NewRequest(message, s.userID, s.deviceID)}
	s.join.Time = removed.requestTime
	m.parkJoin(s.join)
}

// getProvenReason returns the reason for the departure proof of a local leave. That of a provisional removal must not forbid a rejoin.
func (m *Machine) getProvenReason(r *Room, change roster.Change) pb.LeaveReason {
	if entry := change.Entry; change.LeaveReason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		deviceKey := admission.ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId)
		if bytes.Equal(m.host.FindExpiry(deviceKey[:]).GetMembershipId(), entry.ID[:]) {
			return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
		}
	}
	return change.LeaveReason
}

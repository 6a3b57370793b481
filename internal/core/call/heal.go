package call

import (
	"bytes"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P4 lets no ban wait for the rest of a heal, which may undo it. So the membership gets its leave at once, but the
// removal is provisional: it has an Expiry, which lets the device rejoin unless an exit from the room has followed its
// first join. The device is told nothing until the heal is over.

// isRemovalProvisional reports whether only a state of a heal removes ended from the room.
func (m *Machine) isRemovalProvisional(ended *membership) bool {
	state := ended.room.state
	return state.GetExclusion(ended.entry) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM &&
		ended.lateRemovalReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && m.findReportedLeave(ended) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED &&
		state.DeferDecision()
}

// parkRemovedSession resumes the membership of removed on behalf of s, whose last Join was previous. The answer follows the heal.
func (m *Machine) parkRemovedSession(s *session, previous *Join, removed *membership) {
	message := &pb.Join{RoomId: removed.room.ID, PublicKey: removed.entry.Content.PublicKey, IsResume: true}
	s.join = &Join{session: s, requestID: previous.requestID, sentAgeMs: previous.sentAgeMs, message: message, id: removed.entry.ID, decidedAt: removed.decidedAt}
	m.parkJoin(s.join)
}

// mayUndoRemoval reports whether the membership of j has a provisional removal, and the room admits its user.
func (m *Machine) mayUndoRemoval(r *Room, j *Join) bool {
	return bytes.Equal(m.findExpiry(j).GetMembershipId(), j.id[:]) && r.state.MayJoin(j.session.userID)
}

// getProvenReason returns the reason for the departure proof of a local leave. That of a provisional removal must not forbid a rejoin.
func (m *Machine) getProvenReason(r *Room, change roster.Change) pb.LeaveReason {
	if entry := change.Entry; change.LeaveReason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		deviceKey := ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId)
		if bytes.Equal(m.host.FindExpiry(deviceKey[:]).GetMembershipId(), entry.ID[:]) {
			return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
		}
	}
	return change.LeaveReason
}

// deferRefusal reports whether reason may come from a state of a heal or a restore, so that j must wait for its end. r may be nil.
func (m *Machine) deferRefusal(r *Room, j *Join, reason pb.LeaveReason) bool {
	return r != nil && event.IsByModerator(reason) && reason != pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED && (r.state.DeferDecision() || m.awaitsControlParents(r, j))
}

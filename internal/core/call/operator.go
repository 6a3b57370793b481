package call

import (
	"github.com/rollcall/rollcall/internal/core/admission"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// OperatorControl executes the removals of the server's operator.
type OperatorControl struct{ *Machine }

// MayRecoverMembers reports whether a mirror or a peer may still return a membership that the disk has lost. RemoveMembers would miss it.
func (m OperatorControl) MayRecoverMembers() bool {
	return m.recovery.MayRecoverLostEvents(m.now) && !m.isLogIntact()
}

// RemoveMembers ends the live memberships, the expired ones and the pending joins of one local device in r. An empty deviceID selects
// all devices of userID, and an empty userID all local users. writeEpoch may be nil. It returns the number of live ones.
func (m OperatorControl) RemoveMembers(r *Room, userID, deviceID string, writeEpoch *pb.WriteValue) (endedCount int) {
	const reason = pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED
	target, rowKey := admission.Target{UserID: userID}, admission.ComputeOperatorKey(r.ID)
	if deviceID != "" {
		target.DeviceMarker = admission.ComputeDeviceKey(r.ID, userID, deviceID).GetPrefix()
	}
	m.addEffect(StoreRemoval{target.ComputeKey(r.ID), &pb.LastRemoval{Reason: reason, RemovalElapsedUs: int64(m.getElapsedTime()), WriteEpoch: writeEpoch}})
	m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{admission.AddOperatorRemoval(m.host.FindExpiry(rowKey[:]), r.ID, target, m.host.GetWallTime())}}})
	for entry := range r.own.ListEntries() {
		if member := m.memberships[entry.ID]; !member.isEnding && (userID == "" || entry.UserID == userID) && (deviceID == "" || entry.Content.DeviceId == deviceID) {
			m.endMembership(member, reason)
			endedCount++
		}
	}
	return endedCount
}

package call

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// OperatorControl executes the removals of the server's operator.
type OperatorControl struct{ *Machine }

// RemoveMembers ends the live memberships, the expired ones and the pending joins of one local device in r. An empty deviceID selects
// all devices of userID, and an empty userID all local users. writeEpoch may be nil. It returns the number of live ones.
func (m OperatorControl) RemoveMembers(r *Room, userID, deviceID string, writeEpoch *pb.WriteValue) (endedCount int, _ error) {
	const reason = pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED
	if m.recovery.MayRecoverLostEvents(m.now) {
		return 0, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server may still recover memberships that its disk has lost")
	}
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
	return endedCount, nil
}

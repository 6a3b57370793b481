package client

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordDeparture remembers that a member was removed, in case a server loses that leave with its disk.
func (c *Call) recordDeparture(removed Member, reason pb.LeaveReason, proof uint64) {
	// A resume reports only the members of the home server, since it cannot record the leave of another server's
	// member.
	isLocal := event.GetServerName(removed.UserID) == c.membership.serverName
	if isLocal && reason != pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW {
		c.membership.departedPrefixes = appendDeparture(c.membership.departedPrefixes, removed.ID.GetPrefix())
		c.membership.departureProofs = appendDeparture(c.membership.departureProofs, proof)
	}
	if isRecordedLeave(reason, isLocal) {
		c.leftPrefixes = appendDeparture(c.leftPrefixes, removed.ID.GetPrefix())
	}
}

// appendDeparture appends value, and keeps the last limits.MaxDepartureCount values. It overwrites no
// element, so earlier results stay valid.
func appendDeparture(values []uint64, value uint64) []uint64 {
	return append(values[max(len(values)+1-limits.MaxDepartureCount, 0):], value)
}

// isRecordedLeave reports whether a removal proves that the member's home server committed its leave.
// State resolution can undo a moderator's removal that has not reached that server.
func isRecordedLeave(reason pb.LeaveReason, isLocal bool) bool {
	switch reason {
	case pb.LeaveReason_LEAVE_REASON_HANG_UP, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED,
		pb.LeaveReason_LEAVE_REASON_REPLACED, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED:
		return true
	case pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, pb.LeaveReason_LEAVE_REASON_CALL_ENDED:
		return isLocal
	}
	return false
}

// omitLeavers deletes, from two parallel slices, the members whose leaves the device saw. A server that
// lost such a leave with its disk may list the member again.
func (c *Call) omitLeavers(entries []keyring.Member, members []*pb.Member) ([]keyring.Member, []*pb.Member) {
	for index := len(entries) - 1; index >= 0; index-- {
		if slices.Contains(c.leftPrefixes, entries[index].ID.GetPrefix()) {
			entries, members = slices.Delete(entries, index, index+1), slices.Delete(members, index, index+1)
		}
	}
	return entries, members
}

// recordConfirmations keeps the times from which a resume counts its unconfirmed_ms and its lease_age_ms.
func (m *membership) recordConfirmations(update keyring.Update, keepAliveAt clock.Time) {
	m.leaseStartedAt = max(m.leaseStartedAt, keepAliveAt)
	if len(update.Confirmations) > 0 {
		m.confirmedAt = max(m.confirmedAt, update.WrittenAt)
	}
}

// forgetDeparture stops reporting id as departed, because the member was added again. A snapshot can omit a member
// only because the server has not yet restored its join from a mirror.
func (m *membership) forgetDeparture(id MembershipID) {
	if index := slices.Index(m.departedPrefixes, id.GetPrefix()); index >= 0 {
		m.departedPrefixes = slices.Concat(m.departedPrefixes[:index], m.departedPrefixes[index+1:])
		m.departureProofs = slices.Concat(m.departureProofs[:index], m.departureProofs[index+1:])
	}
}

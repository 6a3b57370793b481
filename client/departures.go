package client

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordDeparture keeps a removal, in case a server loses it with its disk.
func (c *Call) recordDeparture(removed Member, reason pb.LeaveReason) {
	// Other servers answer for their own members.
	isLocal := event.GetServerName(removed.UserID) == c.membership.serverName
	if isLocal {
		c.membership.departedPrefixes = appendDeparture(c.membership.departedPrefixes, removed.ID)
	}
	if isRecordedLeave(reason, isLocal) {
		c.leftPrefixes = appendDeparture(c.leftPrefixes, removed.ID)
	}
}

// appendDeparture keeps the last limits.MaxDepartureCount prefixes. It overwrites no element.
func appendDeparture(prefixes []uint64, id MembershipID) []uint64 {
	return append(prefixes[max(len(prefixes)+1-limits.MaxDepartureCount, 0):], id.GetPrefix())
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

// forgetDeparture runs when a member is added. A snapshot may have lacked it only because a mirror
// had yet to return its join.
func (m *membership) forgetDeparture(id MembershipID) {
	if index := slices.Index(m.departedPrefixes, id.GetPrefix()); index >= 0 {
		m.departedPrefixes = slices.Concat(m.departedPrefixes[:index], m.departedPrefixes[index+1:])
	}
}

package client

import (
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordDeparture keeps a removal for the next resume, in case the home server loses it with its disk.
// A device that hung up never resumes, and other servers answer for their own members.
func (m *membership) recordDeparture(removed keyring.Member, reason pb.LeaveReason) {
	if reason == pb.LeaveReason_LEAVE_REASON_HANG_UP {
		return
	}
	if own, _ := m.ring.GetMemberByID(m.id); own.Origin == removed.Origin {
		excessCount := max(len(m.departedPrefixes)+1-limits.MaxDepartureCount, 0)
		m.departedPrefixes = append(m.departedPrefixes[excessCount:], removed.ID.GetPrefix())
	}
}

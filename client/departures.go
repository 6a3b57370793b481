package client

import (
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
)

// recordDeparture keeps a removal for the next resume, in case the home server loses it with its disk.
// Other servers answer for their own members.
func (m *membership) recordDeparture(removed keyring.Member) {
	if own, _ := m.ring.GetMemberByID(m.id); own.Origin == removed.Origin {
		excessCount := max(len(m.departedPrefixes)+1-limits.MaxDepartureCount, 0)
		m.departedPrefixes = append(m.departedPrefixes[excessCount:], removed.ID.GetPrefix())
	}
}

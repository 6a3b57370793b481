package client

import (
	"slices"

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

// forgetDeparture runs when a member is added. A snapshot may have lacked it only because a mirror
// had yet to return its join.
func (m *membership) forgetDeparture(id MembershipID) {
	if index := slices.Index(m.departedPrefixes, id.GetPrefix()); index >= 0 {
		m.departedPrefixes = slices.Concat(m.departedPrefixes[:index], m.departedPrefixes[index+1:])
	}
}

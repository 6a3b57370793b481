package keyring

import "github.com/rollcall/rollcall/internal/platform/clock"

// Resume must be called before the delta that continues the roster on a new connection. The ring then repeats its
// unconfirmed keys, which the previous connection may have lost. It requests none, because the server has kept
// them.
func (r *Ring) Resume(now clock.Time) {
	r.resumedAt = now
	r.oweToAllOrigins(owedBoth)
	// A request that was lost with the connection must not delay the next one.
	for slot := range r.members {
		source := &r.members[slot]
		source.requestCount, source.requestableAt = 0, min(source.requestableAt, now.Add(requestSpacing))
	}
}

// moveMember assigns a member to another origin. Each generation keeps its confirmedAt, which from now on only the
// new origin's confirmations can extend (P4).
func (r *Ring) moveMember(moved *member, entry Member) {
	previous := &r.origins[moved.originIndex]
	previous.memberCount--
	for held := range r.listGenerations {
		if held.isHeldBy(moved) {
			previous.holderCounts[held.generationSlot]--
		}
	}
	r.linkOrigin(moved, entry.Origin)
}

// exchangeMissedKeys resends and requests the keys that may have been lost while a member changed its origin. It
// skips a member whose origin has never been confirmed, because that member has no connection.
func (r *Ring) exchangeMissedKeys(now clock.Time, moved *member) {
	if moved.slot != r.ownSlot && r.origins[moved.originIndex].confirmedAt != 0 {
		r.oweToMember(moved)
		r.requestUnconfirmedKeys(now, moved)
	}
}

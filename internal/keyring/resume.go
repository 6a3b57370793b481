package keyring

import "github.com/rollcall/rollcall/internal/platform/clock"

// Resume precedes the delta that continues the roster on a new connection. The ring repeats its unconfirmed
// keys, which the previous connection may have lost. It requests none: the server has kept them.
func (r *Ring) Resume(now clock.Time) {
	r.resumedAt = now
	r.oweToAllOrigins(owedBoth)
	// A request that was lost with the connection must not delay the next one.
	for slot := range r.members {
		source := &r.members[slot]
		source.requestCount, source.requestableAt = 0, min(source.requestableAt, now.Add(requestSpacing))
	}
}

// moveMember files a member under another origin. P4: each generation keeps its confirmedAt, which only
// the new origin's confirmations can extend.
func (r *Ring) moveMember(moved *member, entry Member) {
	previous := &r.origins[moved.originIndex]
	previous.memberCount--
	for held := range r.listGenerations {
		if held.isHeldBy(moved) {
			previous.holderCounts[held.lane]--
		}
	}
	r.linkOrigin(moved, entry.Origin)
}

// exchangeMissedKeys follows the delta that moved a member. One whose origin is never confirmed has no connection.
func (r *Ring) exchangeMissedKeys(now clock.Time, moved *member) {
	if moved.slot != r.ownSlot && r.origins[moved.originIndex].confirmedAt != 0 {
		r.oweToMember(moved)
		r.requestUnconfirmedKeys(now, moved)
	}
}

package replication

import "github.com/rollcall/rollcall/internal/platform/clock"

// HideLapsedEntries hides the entries with prefixes until a later renewal covers them. It reports false, and does nothing, unless
// the origin's renewals have stopped: a leader that renews knows better than the node that has named them.
func (o *Origin) HideLapsedEntries(prefixes []uint64, now clock.Time) bool {
	if o.Peer.detachedAt == 0 {
		return false
	}
	o.Entries.HideLapsed(prefixes, now)
	return true
}

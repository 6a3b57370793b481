package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/roster"
)

// parentWait has the shown entries that the room's state excludes while the graph lacks one of their control parents, which may
// admit their users again (P3, P6). P4: they are unconfirmed meanwhile, and a removal is dated from Entry.ExcludedAt.
// See journal/decisions/roster/lost-joins.md.
type parentWait []*roster.Entry

// deferExclusion reports whether entry, which the state of r excludes, stays in the roster.
func (w *parentWait) deferExclusion(r *Room, entry *roster.Entry) bool {
	// A device states the parents of its entry, so its own server grants it no delay.
	if entry.Origin == r.Own.Entries || !awaitsParents(r, entry) {
		return false
	}
	if entry.ExcludedAt == 0 {
		entry.ExcludedAt, *w = r.table.Now, append(*w, entry)
		r.markTimed()
	}
	return true
}

func awaitsParents(r *Room, entry *roster.Entry) bool {
	isOverdue := entry.ExcludedAt != 0 && r.table.Now.Sub(entry.ExcludedAt) >= roomsync.AnswerTimeout
	return entry.IsShown() && !isOverdue && !r.GetState().HasAllEvents(entry.ControlParents)
}

// advance lets the state decide on the entries that await no parent any longer. It reports whether others remain.
func (w *parentWait) advance(r *Room) bool {
	if !slices.ContainsFunc(*w, func(entry *roster.Entry) bool { return !awaitsParents(r, entry) }) {
		return len(*w) > 0
	}
	r.applyExclusions()
	*w = slices.DeleteFunc(*w, func(entry *roster.Entry) bool {
		isDecided := !awaitsParents(r, entry)
		if isDecided && entry.IsShown() {
			entry.ExcludedAt = 0
		}
		return isDecided
	})
	r.Roster.HideExcluded() // It confirms those that stay.
	return len(*w) > 0
}

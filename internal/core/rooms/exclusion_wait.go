package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// exclusionWait has the shown entries of other servers whose exclusion is not final. Each stays for roomsync.AnswerTimeout, in which its
// leave, a binding removal or the event that admits it again can arrive (P3, P6). P4: it is unconfirmed meanwhile, and its removal is
// dated from Entry.ExcludedAt. See journal/decisions/roster/binding-removals.md.
type exclusionWait []*roster.Entry

// deferExclusion reports whether entry, which the state of r excludes, stays in the roster.
func (w *exclusionWait) deferExclusion(r *Room, entry *roster.Entry) bool {
	if entry.ExcludedAt == 0 && entry.IsShown() {
		entry.ExcludedAt, *w = r.table.Now, append(*w, entry)
		r.markTimed()
	}
	return awaitsDecision(r, entry)
}

func awaitsDecision(r *Room, entry *roster.Entry) bool {
	isOverdue := entry.ExcludedAt != 0 && r.table.Now.Sub(entry.ExcludedAt) >= roomsync.AnswerTimeout
	return entry.IsShown() && !isOverdue && (!r.GetState().HasAllEvents(entry.ControlParents) || mayAwaitBindingRemoval(r, entry))
}

// mayAwaitBindingRemoval is false for a ban or kick that is not attached, which can take any time, or that this server has written: its
// binding removal is in the same batch, or does not exist.
func mayAwaitBindingRemoval(r *Room, entry *roster.Entry) bool {
	state := r.GetState()
	if state.GetVersion() < event.RoomVersion3 || r.Control.HasWaitingExclusion(entry.UserID) {
		return false
	}
	return state.GetMembership(entry.UserID) < pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE || event.GetServerName(state.GetMemberEvent(entry.UserID).Sender) != r.table.ServerName
}

// advance hides the overdue entries, and confirms those that the state admits again. It reports whether others remain.
func (w *exclusionWait) advance(r *Room) bool {
	isDecided := func(entry *roster.Entry) bool {
		return !awaitsDecision(r, entry) || !exclusionRules{r}.isExcluded(entry)
	}
	if !slices.ContainsFunc(*w, isDecided) {
		return len(*w) > 0
	}
	r.applyExclusions()
	*w = slices.DeleteFunc(*w, func(entry *roster.Entry) bool {
		if !isDecided(entry) {
			return false
		}
		if entry.IsShown() {
			entry.ExcludedAt = 0
		}
		return true
	})
	r.Roster.HideExcluded() // It confirms those that stay.
	return len(*w) > 0
}

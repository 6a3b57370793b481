package rooms

import (
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// closings keeps the entries that a closing of the call has excluded out of the roster once the call is open again (P3). So their home
// server ends them even if it learns of both events at once, and no other server shows them meanwhile.
type closings struct {
	// unattached has the new closings until the graph has attached them.
	unattached []*event.Event
	// uncoveredAt has each other server with a marked entry, and the last time at which no renewal covered it.
	uncoveredAt map[*replication.Origin]clock.Time
}

// observeEvent must be called after dateRemoval, and before a new control event is added to the graph.
func (c *closings) observeEvent(added *event.Event) {
	if event.IsClosing(added.Body) {
		c.unattached = append(c.unattached, added)
	}
}

// markEntries follows each update of the graph. It sets roster.Entry.Closing.
func (c *closings) markEntries(r *Room) {
	state, hasMarked := r.GetState(), false
	c.unattached = slices.DeleteFunc(c.unattached, func(closing *event.Event) bool {
		if !roomgraph.IsAccepted(state, closing.ID) {
			return state.Has(closing.ID)
		}
		for _, o := range r.Origins {
			for entry := range o.Entries.ListEntries() {
				if !isClosedBy(r, closing.Body, entry) || mayFollowClosing(r, entry, closing) {
					continue
				}
				if entry.Closing, hasMarked = closing.Body, true; o != r.Own {
					c.startTimeout(r, o)
				}
			}
		}
		return true
	})
	if hasMarked {
		r.applyExclusions()
	}
}

func (c *closings) startTimeout(r *Room, o *replication.Origin) {
	if c.uncoveredAt == nil {
		c.uncoveredAt = make(map[*replication.Origin]clock.Time)
	}
	c.uncoveredAt[o] = r.table.Now
	r.markTimed()
}

// mayFollowClosing reports whether the join of entry is later than closing, or may be so by a missing event. Only its home server has its date.
func mayFollowClosing(r *Room, entry *roster.Entry, closing *event.Event) bool {
	state, closedAt := r.GetState(), elapsed.Time(closing.Signed.RemovalElapsedUs)
	return !state.HasAllEvents(entry.ControlParents) || state.PrecedesEntry(closing.ID, entry.ControlParents) ||
		entry.Origin == r.Own.Entries && closedAt != 0 && call.IsRequestedAfter(r.table.Calls, entry.ID, closedAt)
}

// isClosedBy accepts a nil closing. It uses the present levels, so a former moderator ends no membership.
func isClosedBy(r *Room, closing *pb.Event, entry *roster.Entry) bool {
	return closing != nil && r.GetSettings().GetUserLevel(entry.UserID) < closing.GetRoomSetting().GetLevel() && r.GetState().Authorize(closing) == nil
}

// expireMarks shows the entries that their home server has gone on renewing for limits.RosterFreshness, so that the rosters agree.
// It reports whether marks remain.
func (c *closings) expireMarks(r *Room) bool {
	maps.DeleteFunc(c.uncoveredAt, func(o *replication.Origin, uncoveredAt clock.Time) bool {
		if !o.Entries.IsCovered() {
			c.uncoveredAt[o] = r.table.Now
			return o.Entries.CountEntries() == 0
		}
		if r.table.Now.Sub(uncoveredAt) < limits.RosterFreshness {
			return false
		}
		for entry := range o.Entries.ListEntries() {
			entry.Closing = nil
		}
		r.table.admitEligible(o)
		r.MarkDirty()
		return true
	})
	return len(c.uncoveredAt) > 0
}

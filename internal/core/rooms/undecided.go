package rooms

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A new leader inherits the roster of its own edge, and another edge may have applied later batches. So a live entry of another
// server that the inheritance does not show is undecided: no device loses that member (P6), and none gains it (P3), until its
// server has answered. See journal/decisions/failures/undecided-entries.md.

// entryDecider maintains call.Room.UndecidedEntries.
type entryDecider struct{ *Room }

// markUndecidedEntries follows the inheritance of the roster.
func (r entryDecider) markUndecidedEntries() {
	for _, remote := range r.ListRemoteOrigins() {
		if remote.Entries.CountShown() == remote.Entries.CountEntries() {
			continue
		}
		for entry := range remote.Entries.ListEntries() {
			if !entry.IsShown() {
				r.Call.UndecidedEntries = append(r.Call.UndecidedEntries, entry)
			}
		}
	}
	r.StartSync(roomsync.UndecidedEntries)
}

// decideEntries returns a removal for each undecided entry that is now known to be outside the roster.
func (r entryDecider) decideEntries() (removals []roster.Change) {
	r.Call.UndecidedEntries = slices.DeleteFunc(r.Call.UndecidedEntries, func(entry *roster.Entry) bool {
		if entry.IsShown() {
			return true
		}
		reason := r.findOmissionReason(entry)
		if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			removals = append(removals, roster.Change{Entry: entry, LeaveReason: reason})
		}
		return reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	})
	return removals
}

// findOmissionReason returns UNSPECIFIED if a hidden entry stays undecided.
func (r entryDecider) findOmissionReason(entry *roster.Entry) pb.LeaveReason {
	if entry.Origin.Find(entry.ID) != entry {
		return cmp.Or(entry.GetHiddenReason(), pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
	}
	if reason := r.GetExclusion(entry); reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return reason
	}
	if !r.sync.IsPending(roomsync.UndecidedEntries) || !r.awaitsDecision(entry) {
		return pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// awaitsDecision reports whether a renewal that shows entry may still arrive. The timeout of a linked peer covers the setup of a link.
func (r entryDecider) awaitsDecision(entry *roster.Entry) bool {
	serverName := entry.Origin.Source.Name
	return !entry.IsWithheld() && !entry.Origin.IsCovered() && !r.IsRevoked(serverName) && !r.table.Outages.IsSilent(serverName, true, r.table.Now)
}

package rooms

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A starting server shows no absent member of another server, since no renewal covers it. Its devices may have that member from
// before the start, and a snapshot without it would remove it (P6). So the edges get it as an unproven entry, which no device
// gains (P3), until its device has resumed or roomsync.FetchTimeout has passed since the start.

// entryRetainer maintains call.Room.RetainedEntries.
type entryRetainer struct{ *Room }

// retainAbsentEntries precedes the room's first publication.
func (r entryRetainer) retainAbsentEntries() {
	// A new leader has inherited the shown entries. P2: such a member may be long silent, which only the allowance of the start permits.
	startedAt := r.table.Recovery.GetStartTime()
	if r.table.GetPublishedRoom != nil || r.table.Now.Sub(startedAt) >= roomsync.FetchTimeout || r.Own.Entries.CountEntries() == 0 {
		return
	}
	for _, remote := range r.ListRemoteOrigins() {
		if !remote.Entries.HasHiddenAbsentEntry() {
			continue
		}
		for entry := range remote.Entries.ListEntries() {
			if !entry.IsShown() && remote.Entries.IsAbsent(entry) && r.findRemovalReason(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				r.Call.RetainedEntries = append(r.Call.RetainedEntries, entry)
			}
		}
	}
	if len(r.Call.RetainedEntries) > 0 {
		r.sync.Start(roomsync.RetainedEntries, startedAt)
		r.markTimed()
	}
}

// releaseEntries returns a removal for each retained entry that ends without being shown.
func (r entryRetainer) releaseEntries() (removals []roster.Change) {
	r.Call.RetainedEntries = slices.DeleteFunc(r.Call.RetainedEntries, func(entry *roster.Entry) bool {
		if entry.IsShown() {
			return true
		}
		reason := r.findRemovalReason(entry)
		if !r.sync.IsPending(roomsync.RetainedEntries) {
			reason = cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
		}
		if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			removals = append(removals, roster.Change{Entry: entry, LeaveReason: reason})
		}
		return reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	})
	return removals
}

// findRemovalReason returns UNSPECIFIED unless a hidden entry has left or is excluded.
func (r entryRetainer) findRemovalReason(entry *roster.Entry) pb.LeaveReason {
	if entry.Origin.Find(entry.ID) != entry || entry.IsWithheld() {
		return cmp.Or(entry.GetHiddenReason(), pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
	}
	return r.GetExclusion(entry)
}

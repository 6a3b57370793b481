package rooms

import (
	"cmp"
	"iter"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Nothing awaits the adoption of a deferred room for which preload.Room.IsLocal holds. The edges confirm it, no peer has a part in
// it, and its roster is its prepared entries for as long as their leases run. So a stream lists those entries, and the first
// publication reports only what differs. Every other deferred room is urgent.

// urgentRooms is the room ID of a BusyError that lasts until no urgent room is deferred, and each adopted room is published.
const urgentRooms = "urgent"

// localRooms is the part of DeferredRooms that tells local rooms from urgent ones.
type localRooms struct {
	// urgentCount is the deferred rooms that are not local.
	urgentCount int
	// hasCheckedLeases is set by MarkLeasesChecked.
	hasCheckedLeases bool
	// isEveryRoomUrgent is set once something has waited for the local rooms too.
	isEveryRoomUrgent bool
}

// GetUrgentShare is the part of GetRemainingShare whose adoption anything awaits.
func (d *DeferredRooms) GetUrgentShare() float64 {
	if d.isEveryRoomUrgent || d.isInGracePeriod() {
		return d.GetRemainingShare()
	}
	return float64(d.urgentCount) / float64(max(d.initialCount, 1))
}

// isInGracePeriod reports whether a member of a local room may be absent, after a stall.
func (d *DeferredRooms) isInGracePeriod() bool {
	return d.table.Now < d.table.Recovery.GetGraceEndTime()
}

// MarkLeasesChecked reports that each room with a lease that is nearly due has been adopted, and that the owner will keep it so.
func (d *DeferredRooms) MarkLeasesChecked() {
	if d.hasCheckedLeases {
		return
	}
	d.hasCheckedLeases, d.hasUnpublishedRoom = true, true // The next finalisation resumes the requests.
	for _, deferred := range d.rooms.ByID {
		if deferred.IsLocal() {
			d.table.Listings.setCallSize(deferred.Hash, len(deferred.Stored.LiveEntries))
		}
	}
}

// RequireOnlyLocal precedes a request that depends on the rosters of all rooms, and takes those of deferred rooms from ListRosters.
// Its error is a *BusyError.
func (d *DeferredRooms) RequireOnlyLocal() error {
	switch {
	case d.Count() == 0 || d.isInGracePeriod():
		return d.RequireNone()
	case d.urgentCount > 0 || !d.hasCheckedLeases || d.hasUnpublishedRoom:
		return NewBusyError(urgentRooms)
	}
	return nil
}

// ListRosters yields the members of each selected room that is deferred. RequireSelected must have succeeded in this iteration.
// The caller gets the changes from those rosters on.
func (d *DeferredRooms) ListRosters(selection Selection) iter.Seq2[string, []roster.Entry] {
	return func(yield func(string, []roster.Entry) bool) {
		for roomID, deferred := range ListSelected(selection, d.rooms.ByID) {
			if deferred.WasListed = true; !yield(roomID, deferred.Prepared.Origins[0].Entries) {
				return
			}
			d.table.RecordStep()
		}
	}
}

// continueListing follows the addRoom of deferred.
func continueListing(r *Room, deferred *preload.Room) {
	if deferred.IsLocal() {
		r.listedCallSize = -1 // MarkLeasesChecked may have stated another.
	}
	if deferred.WasListed {
		r.earlyListedEntries = deferred.Prepared.Origins[0].Entries
		for index := range r.earlyListedEntries {
			r.earlyListedEntries[index].MarkListed()
		}
	}
}

// takeEarlyRemovals precedes the changes of a publication. It returns a removal for each result of ListRosters that the roster has not shown.
func takeEarlyRemovals(r *Room) (removals []roster.Change) {
	for index := range r.earlyListedEntries {
		if entry := &r.earlyListedEntries[index]; !entry.IsShown() {
			removals = append(removals, roster.Change{Entry: entry, IsListingChange: true, LeaveReason: cmp.Or(entry.GetHiddenReason(), pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)})
		}
	}
	r.earlyListedEntries = nil
	return removals
}

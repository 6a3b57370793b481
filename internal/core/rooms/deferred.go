package rooms

import (
	"errors"
	"slices"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// allRooms is the room ID of a BusyError that lasts until no room is deferred.
const allRooms = ""

// DeferredRooms has the rooms that were active when the previous run ended, and that this run has yet to adopt. Nothing writes
// to their rows. After a failover the server serves meanwhile, so that a takeover costs only what it touches; see journal/decisions/failures/takeover.md.
type DeferredRooms struct {
	table        *Table
	rooms        preload.Rooms
	initialCount int
	localRooms
	// unregistered has the deferred rooms, and those whose adoption has started a load that still runs.
	unregistered map[store.RoomHash]*preload.Room
	// roomsByUser is enabled unless unregistered is empty. Nothing writes to those rooms, so its results stay valid for them.
	roomsByUser preload.UserRoomCache
	// scannedRoomsByUser is nil, or replaces it while the store's user index is incomplete.
	scannedRoomsByUser map[string][]store.RoomHash
	// hasUnpublishedRoom is set from an adoption until the next finalisation.
	hasUnpublishedRoom bool
	// unpublishedCount is the adoptions since the last finalisation.
	unpublishedCount int
	// awaitedRoomIDs has the rooms whose queues the next finalisation resumes.
	awaitedRoomIDs []string
}

// SetRooms takes ownership of the maps of rooms.
func (d *DeferredRooms) SetRooms(rooms preload.Rooms) {
	d.rooms, d.unregistered, d.initialCount = rooms, rooms.ByHash, len(rooms.ByID)
	for _, deferred := range rooms.ByID {
		if !deferred.IsLocal() {
			d.urgentCount++
		}
	}
	if len(d.unregistered) > 0 {
		d.roomsByUser.Enable()
	}
}

// List is that of preload.Rooms.
func (d *DeferredRooms) List() []preload.Room { return d.rooms.List() }

// Count returns the number of deferred rooms.
func (d *DeferredRooms) Count() int { return len(d.rooms.ByID) }

// GetRemainingShare returns the fraction of the rooms of SetRooms that are still deferred.
func (d *DeferredRooms) GetRemainingShare() float64 {
	return float64(d.Count()) / float64(max(d.initialCount, 1))
}

// CountUnpublished returns the adoptions since the last MarkPublished.
func (d *DeferredRooms) CountUnpublished() int { return d.unpublishedCount }

// Has reports whether a room is deferred.
func (d *DeferredRooms) Has(roomID string) bool { return d.rooms.ByID[roomID] != nil }

// HasWatermarks reports whether a room is deferred and preloaded, and has as many events in each stream as watermarks.
func (d *DeferredRooms) HasWatermarks(roomID string, watermarks map[string][]stream.Watermark) bool {
	deferred, unmatchedCount := d.rooms.ByID[roomID], 0
	if deferred == nil || deferred.Graph == nil {
		return false
	}
	for _, originMarks := range watermarks {
		unmatchedCount += len(originMarks)
	}
	for _, position := range deferred.Stored.Positions {
		if stream.FindWatermark(watermarks[position.Stream.Origin], position.Stream).Complete != position.Complete {
			return false
		}
		unmatchedCount--
	}
	return unmatchedCount == 0
}

// RequireNone precedes a request that depends on the memberships or the rosters of all rooms. Its error is a *BusyError.
func (d *DeferredRooms) RequireNone() error {
	if d.Count() > 0 || d.hasUnpublishedRoom {
		d.isEveryRoomUrgent = true
		return NewBusyError(allRooms)
	}
	return nil
}

// maxInlineAdoptionCount bounds the rooms that one call of RequireSelected adopts.
const maxInlineAdoptionCount = 64

// RequireSelected precedes a read of the selected rosters. It adopts the rooms that ListRosters cannot yield if they are few, and is
// otherwise RequireOnlyLocal.
func (d *DeferredRooms) RequireSelected(selection Selection) error {
	var roomIDs []string
	for roomID, deferred := range ListSelected(selection, d.rooms.ByID) {
		if deferred.IsLocal() && d.hasCheckedLeases && !d.isInGracePeriod() {
			continue
		}
		if roomIDs = append(roomIDs, roomID); len(roomIDs) > maxInlineAdoptionCount {
			return d.RequireOnlyLocal()
		}
	}
	for _, roomID := range roomIDs {
		d.Adopt(roomID)
	}
	for _, dirty := range d.table.Replication.ListDirtyRooms() {
		if r := d.table.Loaded[dirty.ID]; d.hasUnpublishedRoom && !r.IsPublished && selection.Includes(r.ID) {
			return d.awaitFinalization(r)
		}
	}
	return nil
}

// awaitFinalization returns a *BusyError that lasts until the next finalisation.
func (d *DeferredRooms) awaitFinalization(r *Room) error {
	d.awaitedRoomIDs = append(d.awaitedRoomIDs, r.ID)
	r.MarkDirty()
	d.table.Pipeline.Wake()
	return NewBusyError(r.ID)
}

// MarkPublished follows each finalisation of a server that is serving.
func (d *DeferredRooms) MarkPublished() {
	if d.unpublishedCount = 0; d.hasUnpublishedRoom {
		if d.hasUnpublishedRoom = false; d.Count() == 0 {
			d.rooms = preload.Rooms{}
			d.awaitedRoomIDs = append(d.awaitedRoomIDs, allRooms)
		}
		if d.urgentCount == 0 && d.table.waiting[urgentRooms] != nil {
			d.awaitedRoomIDs = slices.Insert(d.awaitedRoomIDs, 0, urgentRooms) // Another queue may adopt a room.
		}
	}
	roomIDs := d.awaitedRoomIDs
	d.awaitedRoomIDs = nil
	for _, roomID := range roomIDs {
		d.table.ResumeWaiting(roomID)
		d.table.Pipeline.Wake()
	}
}

// Classify implements call.DeferredRooms.
func (d *DeferredRooms) Classify(roomID string, position *pb.BatchPosition) call.RoomStatus {
	switch deferred := d.rooms.ByID[roomID]; {
	case deferred != nil && d.rooms.IsUnchangedSince(deferred, convertPosition(position)):
		return call.RoomUnchanged
	case deferred != nil || d.table.Loads[roomID] || d.table.Loaded[roomID] != nil:
		return call.RoomStale
	}
	return call.RoomUnloaded
}

// maxChangedRoomCount bounds the time of AdoptChanged to about 0.6 s. A large server changes that many rooms in a second, and the
// background would adopt them only behind the peers' summaries and the resumes.
const maxChangedRoomCount = 2048

// AdoptChanged adopts the rooms that would be stale for an edge at position, so that its first batch confirms every room. If they
// are many, it leaves them to the background.
func (d *DeferredRooms) AdoptChanged(position *pb.BatchPosition) {
	var roomIDs []string
	for roomID, deferred := range d.rooms.ByID {
		if !d.rooms.IsUnchangedSince(deferred, convertPosition(position)) {
			if roomIDs = append(roomIDs, roomID); len(roomIDs) > maxChangedRoomCount {
				d.isEveryRoomUrgent = true
				return
			}
		}
	}
	for _, roomID := range roomIDs {
		d.Adopt(roomID)
		d.table.RecordStep()
	}
}

func convertPosition(position *pb.BatchPosition) store.BatchPosition {
	return store.BatchPosition{RunID: position.GetRunId(), Number: position.GetNumber()}
}

// FindEntry implements call.DeferredRooms.
func (d *DeferredRooms) FindEntry(roomID string, id event.MembershipID) (eventID event.ID, isFound bool) {
	return d.rooms.ByID[roomID].FindEntry(id)
}

// CountRemoteEntries implements call.DeferredRooms.
func (d *DeferredRooms) CountRemoteEntries(roomID string) int {
	return d.rooms.ByID[roomID].CountRemoteEntries(d.table.ServerName)
}

// Adopt registers a deferred room, or starts its load in the background. It ignores any other room.
func (d *DeferredRooms) Adopt(roomID string) {
	if deferred := d.rooms.ByID[roomID]; deferred != nil && deferred.Graph != nil {
		d.AdoptLoaded(deferred, nil)
	} else if deferred != nil {
		reader := d.table.Store.NewRoomReader()
		defer reader.Close()
		control, stored, err := d.table.Graphs.LoadInline(reader, roomID)
		d.AdoptLoaded(&preload.Room{ID: roomID, Graph: control, Stored: stored}, err)
	}
}

// PrepareLoaded does the part of AdoptLoaded that needs no iteration.
func (d *DeferredRooms) PrepareLoaded(loaded *preload.Room) {
	if loaded.Graph != nil {
		preload.PrepareEntries(loaded, d.table.ServerName, ReviewPreloaded)
	}
}

// AdoptLoaded is Adopt with a result of graph.Pool.LoadInline, which it discards if the room is no longer deferred.
func (d *DeferredRooms) AdoptLoaded(loaded *preload.Room, loadErr error) {
	roomID, control := loaded.ID, loaded.Graph
	t, deferred := d.table, d.rooms.ByID[roomID]
	if deferred == nil {
		if control != nil {
			control.Discard()
		}
		return
	}
	if delete(d.rooms.ByID, roomID); !deferred.IsLocal() {
		d.urgentCount--
	}
	if !errors.Is(loadErr, graph.ErrNeedsJob) {
		d.markRegistered(deferred.Hash)
	}
	d.hasUnpublishedRoom, d.unpublishedCount = true, d.unpublishedCount+1
	switch {
	case control != nil:
		if loaded != deferred && loaded.Prepared != nil {
			prepareMemberships(t, loaded.Prepared)
		}
		adopted := t.addRoom(roomID, loaded.Stored, control, loaded.Prepared)
		continueListing(adopted, deferred)
		adopted.continueEarlierRun()
		if t.waiting[roomID] != nil {
			t.ResumeWaiting(roomID)
		}
	case errors.Is(loadErr, graph.ErrNeedsJob):
		t.StartLoad(roomID, true)
		t.Calls.ReportRoom(roomID, call.RoomStale)
	default:
		t.CheckStore(loadErr)
		t.Calls.ReportRoom(roomID, call.RoomUnloaded)
		t.ResumeWaiting(roomID)
	}
}

// continueEarlierRun follows the AddRoom of a room that was active when the previous run ended.
func (r *Room) continueEarlierRun() {
	r.sync.MarkPartOfStart()
	r.MarkNeedsPush()
	if r.table.Recovery.HasReplayed() {
		r.FinishRecovery()
	}
}

// FinishRecovery follows both the load of such a room and the replay of the mirrors. It continues the roster from the previous
// leader's.
func (r *Room) FinishRecovery() {
	r.lacksOwnRenewal = true
	r.table.Replication.AskFormerServers(r.Room)
	r.table.Replication.ResumeBootstrappingPeers(r.Room)
	if r.table.GetPublishedRoom == nil || len(r.ListRemoteOrigins()) == 0 {
		return
	}
	r.table.Replication.InheritRoom(r.Room, r.table.GetPublishedRoom(r.ID))
	r.inheritedAt = r.table.Now
	entryDecider{r}.markUndecidedEntries()
}

// AwaitsRenewal reports whether evidenceAt precedes the inheritance of r, and the peer still has time to replace it. That needs an
// exchange of summaries, which cannot end before the adoption.
func AwaitsRenewal(r *Room, evidenceAt clock.Time) bool {
	return evidenceAt < r.inheritedAt && (r.table.Now.Sub(r.inheritedAt) < roomsync.AnswerTimeout || r.sync.FollowsOutage(r.table.Now))
}

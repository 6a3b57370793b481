// Package preload keeps the active rooms read and resolved on a follower, so that a new leader need not load them (P8).
//
// A preloaded room is a result of graph.Pool.Preload, to which each later write to the room's rows has been applied. A write that
// cannot be applied discards it. So it never differs from what a load would return, and a room without a graph costs only time.
package preload

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	pollInterval = 100 * time.Millisecond
	// reloadDelay is how long after its discarding a room is loaded again, so that a series of such writes costs one load.
	reloadDelay = 5 * time.Second
	// recentChangeAge exceeds the usual lag of an edge.
	recentChangeAge = time.Second
)

// Room is an active room.
type Room struct {
	// Graph and Stored are a result of graph.Pool.LoadInline. Graph is nil if the room has to be loaded.
	Graph  *graph.Graph
	Stored store.Room
	// Prepared is nil, or derives from Graph and Stored. joinRecords then has the record of each of its memberships, or nil.
	Prepared    *Prepared
	joinRecords []*pb.JoinRecord
	ID          string
	Hash        store.RoomHash
	// WasListed belongs to the run that takes the room.
	WasListed bool
	isLocal   bool
	// changedAt is when the Loader saw the write of changedIn, or zero. isRecent is set only by Rooms.List.
	changedAt clock.Time
	isRecent  bool
	// changedIn is the last write that the Loader has seen.
	changedIn store.BatchPosition
	// remoteEntryCount caches the result of CountRemoteEntries if hasRemoteEntryCount is set.
	remoteEntryCount    int
	hasRemoteEntryCount bool
}

// CountRemoteEntries returns the number of live entries whose origin is not serverName. It must follow Loader.Stop.
func (r *Room) CountRemoteEntries(serverName string) int {
	if r.Prepared != nil {
		return len(r.Stored.LiveEntries) - len(r.Prepared.Origins[0].Entries)
	}
	if !r.hasRemoteEntryCount {
		r.hasRemoteEntryCount = true
		for _, entry := range r.Stored.LiveEntries {
			if entry.Body.Origin != serverName {
				r.remoteEntryCount++
			}
		}
	}
	return r.remoteEntryCount
}

// IsLocal reports whether the room is prepared, admits every entry, and has no event or user of another server.
func (r *Room) IsLocal() bool { return r.isLocal }

// FindEntry returns the event of a live membership, if the room is preloaded.
func (r *Room) FindEntry(id event.MembershipID) (eventID event.ID, isFound bool) {
	if r.Prepared != nil {
		entries := r.Prepared.Origins[0].Entries
		index := sort.Search(len(entries), func(index int) bool { return bytes.Compare(entries[index].ID[:], id[:]) >= 0 })
		if index < len(entries) && entries[index].ID == id {
			return entries[index].EventID, true
		}
	}
	index, isFound := r.Stored.FindLiveEntry(id)
	if !isFound {
		return eventID, false
	}
	return r.Stored.LiveEntries[index].ID, true
}

// Rooms is what a run begins with.
type Rooms struct {
	// Pool is nil, or has the graphs of ByID. The run must take it over or close it.
	Pool *graph.Pool
	// ByID has every active room. It is nil if they are unknown. ByHash has the same rooms.
	ByID        map[string]*Room
	ByHash      map[store.RoomHash]*Room
	JoinRecords store.JoinRecords
	// oldest is store.RoomChanges.Oldest.
	oldest store.BatchPosition
	// changedAt is the greatest Room.changedAt.
	changedAt clock.Time
}

// ListRooms returns the active rooms of a store, without graphs.
func ListRooms(source *store.Store) (Rooms, error) {
	roomIDs, listErr := source.ListActiveRooms()
	reader := source.NewRoomReader()
	defer reader.Close()
	records, readErr := reader.ReadJoinRecords()
	if err := cmp.Or(listErr, readErr); err != nil {
		return Rooms{}, err
	}
	rooms := Rooms{ByID: make(map[string]*Room, len(roomIDs)), ByHash: make(map[store.RoomHash]*Room, len(roomIDs)), JoinRecords: records}
	for _, roomID := range roomIDs {
		room := &Room{ID: roomID, Hash: store.HashRoomID(roomID)}
		rooms.ByID[roomID], rooms.ByHash[room.Hash] = room, room
	}
	return rooms, nil
}

// IsUnchangedSince reports whether the store is known to have no write to room from a batch after position.
func (r Rooms) IsUnchangedSince(room *Room, position store.BatchPosition) bool {
	isCovered := position.RunID != 0 && position.RunID == r.oldest.RunID && position.Number >= r.oldest.Number
	return isCovered && (room.changedIn.RunID != position.RunID || room.changedIn.Number <= position.Number)
}

// List returns a copy of each room for SortByUrgency, with its ID, Graph and live entries. Nothing changes those entries after Loader.Stop.
func (r Rooms) List() []Room {
	rooms := make([]Room, 0, len(r.ByID))
	for _, listed := range r.ByID {
		copied := Room{ID: listed.ID, Hash: listed.Hash, Graph: listed.Graph, Stored: store.Room{LiveEntries: listed.Stored.LiveEntries}, isLocal: listed.isLocal}
		copied.isRecent = listed.changedAt != 0 && r.changedAt.Sub(listed.changedAt) < recentChangeAge
		if listed.changedIn.RunID == r.oldest.RunID {
			copied.changedIn = listed.changedIn
		}
		rooms = append(rooms, copied)
	}
	return rooms
}

// SortByUrgency orders a result of List. The recently changed rooms come first, since an edge may lack their last writes, and the local
// ones last. Within each class the most recently changed come first, and the others are in the order of their
// rows, in which they share blocks.
func SortByUrgency(rooms []Room) {
	getClass := func(room *Room) int {
		switch {
		case room.isRecent:
			return 0
		case !room.isLocal:
			return 1
		}
		return 2
	}
	slices.SortFunc(rooms, func(a, b Room) int {
		return cmp.Or(cmp.Compare(getClass(&a), getClass(&b)), cmp.Compare(b.changedIn.Number, a.changedIn.Number), slices.Compare(a.Hash[:], b.Hash[:]))
	})
}

// Loader follows the writes to a node's database, from Start to Stop.
type Loader struct {
	store *store.Store
	clock clock.Clock
	watch *store.RoomWatch
	// cancel ends the goroutine that owns the fields below until it closes done.
	cancel context.CancelFunc
	done   chan struct{}

	rooms Rooms
	// loadTimes has the rooms that are due for a load.
	loadTimes map[*Room]clock.Time
	preparer  preparer
}

// Start takes the ServerName, Store, Clock and Tuning of options. The Store must not be a leader's view.
func Start(options graph.Options, review ReviewFunc) *Loader {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Loader{store: options.Store, clock: options.Clock, watch: options.Store.WatchRooms(), cancel: cancel, done: make(chan struct{}), rooms: Rooms{Pool: graph.NewPool(options)}}
	l.preparer = preparer{serverName: options.ServerName, review: review}
	go func() {
		defer close(l.done)
		for ; ctx.Err() == nil; _ = l.clock.Sleep(ctx, pollInterval) {
			l.applyChanges()
			l.loadRooms(ctx)
			l.prepareRooms(ctx)
		}
	}()
	return l
}

// Stop returns the rooms that are current after every write that has returned. It must precede the store's Close.
func (l *Loader) Stop() Rooms {
	l.cancel()
	<-l.done
	if l.rooms.ByID != nil {
		l.applyChanges()
	}
	l.watch.Close()
	return l.rooms
}

func (l *Loader) applyChanges() {
	changes, now := l.watch.TakeChanges(), l.clock.Now()
	if changes.IsUnknown || l.rooms.ByID == nil {
		l.restart(now)
		return
	}
	l.rooms.oldest = changes.Oldest
	for roomID, isActive := range changes.IsActiveByID {
		switch room := l.rooms.ByID[roomID]; {
		case isActive && room == nil:
			// Retention may have changed it while it was not active.
			l.addRoom(&Room{ID: roomID, Hash: store.HashRoomID(roomID), changedIn: changes.Latest}, now)
		case !isActive && room != nil:
			l.preparer.discardPrepared(l.rooms, room)
			room.discardGraph()
			delete(l.rooms.ByID, roomID)
			delete(l.rooms.ByHash, room.Hash)
			delete(l.loadTimes, room)
		}
	}
	for hash, change := range changes.Rooms {
		if room := l.rooms.ByHash[hash]; room != nil {
			if room.changedIn != changes.Latest {
				room.changedIn = change.Position
			}
			room.changedAt, l.rooms.changedAt = now, now
			l.preparer.discardPrepared(l.rooms, room)
			room.applyChange(change)
			l.preparer.scheduleRoom(room, now)
			if _, isDue := l.loadTimes[room]; room.Graph == nil && !isDue {
				l.loadTimes[room] = now.Add(reloadDelay)
			}
		}
	}
	for id := range changes.ListJoinRecordIDs() {
		if room := l.preparer.roomsByMembership[id]; room != nil {
			l.preparer.discardPrepared(l.rooms, room)
			l.preparer.scheduleRoom(room, now)
		}
	}
	l.rooms.JoinRecords.ApplyChanges(changes)
}

// restart leaves ByID nil if the store fails, which the leader's own read then reports.
func (l *Loader) restart(now clock.Time) {
	for _, room := range l.rooms.ByID {
		room.discardGraph()
	}
	listed, _ := ListRooms(l.store)
	listed.Pool = l.rooms.Pool
	l.rooms, l.loadTimes = listed, map[*Room]clock.Time{}
	l.preparer.dueTimes, l.preparer.roomsByMembership = map[*Room]clock.Time{}, map[event.MembershipID]*Room{}
	for _, room := range listed.ByID {
		l.addRoom(room, now)
	}
}

func (l *Loader) addRoom(room *Room, loadAt clock.Time) {
	l.rooms.ByID[room.ID], l.rooms.ByHash[room.Hash], l.loadTimes[room] = room, room, loadAt
}

func (r *Room) applyChange(change *store.RoomChange) {
	if r.Graph == nil {
		return
	}
	switch events, isApplied := change.Apply(&r.Stored); {
	case !isApplied:
		r.discardGraph()
	case len(events) > 0 && !graph.Extend(r.Graph, events):
		r.Graph, r.Stored = nil, store.Room{}
	}
}

func (r *Room) discardGraph() {
	if r.Graph != nil {
		r.Graph.Discard()
	}
	r.Graph, r.Stored = nil, store.Room{}
}

// loadRooms leaves a room that fails, or is too large, to the leader until its next write. It returns after about a second, so that few writes wait.
func (l *Loader) loadRooms(ctx context.Context) {
	var due []*Room
	startedAt := l.clock.Now()
	for room, loadAt := range l.loadTimes {
		if startedAt >= loadAt {
			due = append(due, room)
		}
	}
	// Rooms in the order of their rows share blocks.
	slices.SortFunc(due, func(a, b *Room) int { return slices.Compare(a.Hash[:], b.Hash[:]) })
	reader := l.store.NewRoomReader()
	defer reader.Close()
	for _, room := range due {
		if ctx.Err() != nil || l.clock.Now().Sub(startedAt) > time.Second {
			return
		}
		delete(l.loadTimes, room)
		if control, stored, _ := l.rooms.Pool.Preload(reader, room.ID); control != nil {
			room.Graph, room.Stored = control, stored
			l.preparer.scheduleRoom(room, startedAt)
		}
	}
}

// prepareRooms returns after about a second too.
func (l *Loader) prepareRooms(ctx context.Context) {
	startedAt := l.clock.Now()
	for room, dueAt := range l.preparer.dueTimes {
		if startedAt < dueAt {
			continue
		}
		if ctx.Err() != nil || l.clock.Now().Sub(startedAt) > time.Second {
			return
		}
		l.preparer.prepareRoom(l.rooms, room)
	}
}

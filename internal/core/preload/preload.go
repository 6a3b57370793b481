// Package preload keeps the active rooms read and resolved on a follower, so that a new leader need not load them (P8).
//
// A preloaded room is a result of graph.Pool.LoadInline, which any write to the room's rows discards. So it never differs from
// what a load would return, and a room that is missing costs only time.
package preload

import (
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// pollInterval without any write is the sign of a lost leader. Every room is then loaded during the election.
	pollInterval = 200 * time.Millisecond
	// reloadDelay is otherwise how long a room must be unchanged, so that a call that fills is not loaded for each join.
	reloadDelay = 10 * time.Second
)

// Room is a result of graph.Pool.LoadInline.
type Room struct {
	Graph  *graph.Graph
	Stored store.Room
}

// Rooms is what a Loader hands to a new leader.
type Rooms struct {
	// Pool has the graphs of ByID. The leader must take it over or close it.
	Pool *graph.Pool
	ByID map[string]Room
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
	// activeIDs has every active room, and changedAt those of them that are due for a load.
	activeIDs map[store.RoomHash]string
	changedAt map[store.RoomHash]clock.Time
}

// Start takes the ServerName, Store, Clock and Tuning of options. The Store must not be a leader's view.
func Start(options graph.Options) *Loader {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Loader{
		store: options.Store, clock: options.Clock, watch: options.Store.WatchRooms(), cancel: cancel, done: make(chan struct{}),
		rooms:     Rooms{Pool: graph.NewPool(options), ByID: map[string]Room{}},
		activeIDs: map[store.RoomHash]string{}, changedAt: map[store.RoomHash]clock.Time{},
	}
	go func() {
		defer close(l.done)
		for l.clock.Sleep(ctx, pollInterval) == nil {
			hasChanged := l.discardChangedRooms()
			l.loadRooms(ctx, hasChanged)
		}
	}()
	return l
}

// Stop returns the rooms that are current after every write that has returned. It must precede the store's Close.
func (l *Loader) Stop() Rooms {
	l.cancel()
	<-l.done
	l.discardChangedRooms()
	l.watch.Close()
	return l.rooms
}

func (l *Loader) discardChangedRooms() (hasChanged bool) {
	changes, now := l.watch.TakeChanges(), l.clock.Now()
	if changes.IsUnknown {
		clear(changes.IsActiveByID) // An import may have undone them.
		for _, roomID := range l.activeIDs {
			changes.IsActiveByID[roomID] = false
		}
		roomIDs, _ := l.store.ListActiveRooms() // The leader's own load reports a failure.
		for _, roomID := range roomIDs {
			changes.IsActiveByID[roomID] = true
		}
	}
	for roomID, isActive := range changes.IsActiveByID {
		hash := store.HashRoomID(roomID)
		l.discardRoom(roomID)
		if isActive {
			l.activeIDs[hash], l.changedAt[hash] = roomID, now
		} else {
			delete(l.activeIDs, hash)
			delete(l.changedAt, hash)
		}
	}
	for hash := range changes.Rooms {
		if roomID, isActive := l.activeIDs[hash]; isActive {
			l.discardRoom(roomID)
			l.changedAt[hash] = now
		}
	}
	return len(changes.Rooms)+len(changes.IsActiveByID) > 0
}

func (l *Loader) discardRoom(roomID string) {
	if discarded, isLoaded := l.rooms.ByID[roomID]; isLoaded {
		discarded.Graph.Discard()
		delete(l.rooms.ByID, roomID)
	}
}

// loadRooms leaves a room that fails, or is too large, to the leader.
func (l *Loader) loadRooms(ctx context.Context, isDelayed bool) {
	var due []store.RoomHash
	now := l.clock.Now()
	for hash, changedAt := range l.changedAt {
		if !isDelayed || now.Sub(changedAt) >= reloadDelay {
			due = append(due, hash)
		}
	}
	// Rooms in the order of their rows share blocks.
	slices.SortFunc(due, func(a, b store.RoomHash) int { return slices.Compare(a[:], b[:]) })
	reader := l.store.NewRoomReader()
	defer reader.Close()
	for _, hash := range due {
		if ctx.Err() != nil {
			return
		}
		delete(l.changedAt, hash)
		roomID := l.activeIDs[hash]
		control, stored, _ := l.rooms.Pool.LoadInline(reader, roomID)
		if control != nil {
			l.rooms.ByID[roomID] = Room{control, stored}
		}
	}
}

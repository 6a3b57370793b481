package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// RoomGuard tells whether a result of ReadRoom is still current. It is safe for concurrent use.
type RoomGuard struct {
	store      *Store
	room       RoomHash
	hasChanged atomic.Bool
}

// roomGuards has the open guards of a Store. Its zero value has none.
type roomGuards struct {
	mutex  sync.Mutex
	byRoom map[RoomHash][]*RoomGuard
}

// GuardRoom must precede the NewRoomReader of the read. The caller must call Close.
func GuardRoom(s *Store, room RoomHash) *RoomGuard {
	guard := &RoomGuard{store: s, room: room}
	s.guards.mutex.Lock()
	defer s.guards.mutex.Unlock()
	if s.guards.byRoom == nil {
		s.guards.byRoom = make(map[RoomHash][]*RoomGuard)
	}
	s.guards.byRoom[room] = append(s.guards.byRoom[room], guard)
	return guard
}

// IsCurrent is false if the read may lack a write to the room's rows by an earlier Apply or DeferApply.
func (g *RoomGuard) IsCurrent() bool {
	g.store.deferred.finishApply(g.store)
	return !g.hasChanged.Load()
}

// Close ends the guard.
func (g *RoomGuard) Close() {
	guards := &g.store.guards
	guards.mutex.Lock()
	defer guards.mutex.Unlock()
	if guards.byRoom[g.room] = slices.DeleteFunc(guards.byRoom[g.room], func(open *RoomGuard) bool { return open == g }); len(guards.byRoom[g.room]) == 0 {
		delete(guards.byRoom, g.room)
	}
}

// recordBatch follows the insertion of a batch, so a guard that it misses precedes a read that has the batch.
func (g *roomGuards) recordBatch(encoded []byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.byRoom) == 0 {
		return
	}
	markChanged := func(guards []*RoomGuard) {
		for _, guard := range guards {
			guard.hasChanged.Store(true)
		}
	}
	_ = visitWrites(encoded, func(kind pebble.InternalKeyKind, key, _ []byte) { // The database has decoded it before.
		if kind == pebble.InternalKeyKindRangeDelete { // It is rare, and its cost here is one more load.
			for _, guards := range g.byRoom {
				markChanged(guards)
			}
		} else if len(key) > len(RoomHash{}) && strings.IndexByte(loadedRoomPrefixes, key[0]) >= 0 {
			markChanged(g.byRoom[RoomHash(key[1:])])
		}
	})
}

package store

import (
	"bytes"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// loadedRoomPrefixes has the first byte of each key that ReadRoom reads. The room's hash follows it.
const loadedRoomPrefixes = string(prefixEvent) + string(prefixPosition) + string(prefixDeletion) + string(prefixLive) +
	string(prefixSnapshot) + string(prefixProof) + string(prefixBacklog)

// RoomChanges says which earlier results of ReadRoom and ListActiveRooms may be out of date.
type RoomChanges struct {
	// IsUnknown is set if any result may be.
	IsUnknown bool
	Rooms     map[RoomHash]struct{}
	// IsActiveByID has the last argument of SetRoomActive for each room.
	IsActiveByID map[string]bool
}

// RoomWatch collects the RoomChanges of the writes to a database. It records a write once that is visible, so the TakeChanges
// after a write covers every read that missed any part of it. It is safe for concurrent use.
type RoomWatch struct {
	store *Store
	// mutex guards changes.
	mutex   sync.Mutex
	changes RoomChanges
}

// WatchRooms replaces the previous watch of s, which must not be the result of NewOverlay. The first RoomChanges has IsUnknown.
func (s *Store) WatchRooms() *RoomWatch {
	w := &RoomWatch{store: s}
	w.TakeChanges()
	w.markUnknown()
	s.watch.Store(w)
	return w
}

// Close ends the recording.
func (w *RoomWatch) Close() { w.store.watch.CompareAndSwap(w, nil) }

// TakeChanges returns the changes since the previous call.
func (w *RoomWatch) TakeChanges() (taken RoomChanges) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	taken, w.changes = w.changes, RoomChanges{Rooms: map[RoomHash]struct{}{}, IsActiveByID: map[string]bool{}}
	return taken
}

// markUnknown and recordBatch do nothing on a nil RoomWatch.
func (w *RoomWatch) markUnknown() {
	if w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.changes.IsUnknown = true
	}
}

func (w *RoomWatch) recordBatch(encoded []byte) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = visitWrites(encoded, w.changes.addWrite) // The database has decoded it before.
}

// addWrite takes the end of a deleted range as value.
func (c *RoomChanges) addWrite(kind pebble.InternalKeyKind, key, value []byte) {
	const roomKeySize = 1 + len(RoomHash{})
	isRange := kind == pebble.InternalKeyKindRangeDelete
	isRoomKey := len(key) >= roomKeySize && strings.IndexByte(loadedRoomPrefixes, key[0]) >= 0
	switch {
	case isRoomKey && (!isRange || bytes.HasPrefix(value, key[:roomKeySize])):
		c.Rooms[RoomHash(key[1:])] = struct{}{}
	case isRange:
		isCovered := func(prefix rune) bool { return rune(key[0]) <= prefix && prefix <= rune(value[0]) }
		c.IsUnknown = c.IsUnknown || strings.ContainsFunc(loadedRoomPrefixes+string(prefixActive), isCovered)
	case key[0] == prefixActive:
		c.IsActiveByID[string(key[1:])] = kind == pebble.InternalKeyKindSet
	}
}

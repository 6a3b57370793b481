package store

import (
	"bytes"

	"github.com/rollcall/rollcall/internal/event"
)

// A room's backlog names stored control events that are not attached, so that a load need not attach them.

func encodeBacklogKey(room RoomHash, id event.ID) []byte {
	return append(encodeRoomKey(prefixBacklog, room), id[:]...)
}

// SetBacklogged adds an event to the backlog of room, or removes it.
func (b *Batch) SetBacklogged(room RoomHash, id event.ID, isBacklogged bool) {
	b.setFlag(encodeBacklogKey(room, id), isBacklogged)
}

// ClearBacklog removes every event from the backlog of room.
func (b *Batch) ClearBacklog(room RoomHash) {
	end := append(encodeRoomKey(prefixBacklog, room), bytes.Repeat([]byte{0xff}, len(event.ID{})+1)...)
	_ = b.batch.DeleteRange(encodeRoomKey(prefixBacklog, room), end, nil)
}

// IsBacklogged reports whether the backlog of room has an event.
func (s *Store) IsBacklogged(room RoomHash, id event.ID) (bool, error) {
	return s.hasRow(encodeBacklogKey(room, id))
}

// HasBacklog reports whether the backlog of room has any event.
func (s *Store) HasBacklog(room RoomHash) (hasBacklog bool, err error) {
	prefix := encodeRoomKey(prefixBacklog, room)
	err = s.scanRows(prefix, prefix, func(_, _ []byte) (bool, error) { hasBacklog = true; return false, nil })
	return hasBacklog, err
}

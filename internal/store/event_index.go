package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

const (
	// prefixIndexed is followed by IndexEntry.Number. The value is an IndexHeader, and then the key of the event's row, or of its
	// row with prefixControl.
	prefixIndexed = '\x7f'
	// unattachedPrefix is followed by a room's hash, and the ID of a control event whose attachment the core has yet to observe.
	unattachedPrefix = "v/unattached/"
)

// IndexEntry is one row of the index of events by arrival. It holds no part of an event's content.
type IndexEntry struct {
	Number uint64
	IndexHeader
	// eventKey is empty in an entry that only marks a position.
	eventKey []byte
}

// IndexHeader is the fixed part of an IndexEntry.
type IndexHeader struct {
	// RunID tells the entries apart that have one number before and after a restore.
	RunID        uint64
	WrittenAt    elapsed.Time
	IsOverridden bool
}

const indexHeaderSize = 8 + 8 + 1

// SetCallEvent makes the entry name an event of a call.
func (e *IndexEntry) SetCallEvent(room RoomHash, stored *event.Event) {
	e.eventKey = encodeEventKey(room, stored)
}

// SetDeletedEvents makes the entry name a call event of room that no store has.
func (e *IndexEntry) SetDeletedEvents(room RoomHash) {
	e.eventKey = EventKey{}.encode(room)
}

// SetControlEvent makes the entry name a control event.
func (e *IndexEntry) SetControlEvent(room RoomHash, id event.ID) {
	e.eventKey = append(encodeRoomKey(prefixControl, room), id[:]...)
}

// GetRoom reports false for an entry without an event.
func (e *IndexEntry) GetRoom() (room RoomHash, hasEvent bool) {
	if len(e.eventKey) == 0 {
		return room, false
	}
	return RoomHash(e.eventKey[1:]), true
}

// ReadEvent returns the event of an entry that has one. It is nil with isDeleted for a deleted call event, and nil without it for a
// control event that a crash has lost. That gets another entry when it is stored.
func (e *IndexEntry) ReadEvent(s *Store) (_ *event.Event, isDeleted bool, _ error) {
	if room, _ := e.GetRoom(); e.eventKey[0] == prefixControl {
		stored, err := s.FindControlEvent(room, event.ID(e.eventKey[1+len(room):]))
		return stored, false, err
	}
	value, err := s.getRow(e.eventKey)
	if value == nil {
		return nil, err == nil, err
	}
	stored, err := decodeEvent(value)
	return stored, false, err
}

func encodeIndexKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefixIndexed), number)
}

// PutIndexEntry stores entry under its number.
func PutIndexEntry(b *Batch, entry *IndexEntry) {
	b.buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b.buffer[:0], entry.RunID), uint64(entry.WrittenAt))
	if b.buffer = append(b.buffer, 0); entry.IsOverridden {
		b.buffer[indexHeaderSize-1] = 1
	}
	b.buffer = append(b.buffer, entry.eventKey...)
	b.putRow(encodeIndexKey(entry.Number), b.buffer)
}

// ScanIndex visits the entries from the number first on, until visit returns false.
func ScanIndex(s *Store, first uint64, visit func(IndexEntry) bool) error {
	return s.scanRows([]byte{prefixIndexed}, encodeIndexKey(first), func(key, value []byte) (bool, error) {
		if len(value) < indexHeaderSize {
			return false, fmt.Errorf("an entry of the event index has only %d bytes", len(value))
		}
		header := IndexHeader{RunID: binary.BigEndian.Uint64(value), WrittenAt: elapsed.Time(binary.BigEndian.Uint64(value[8:])), IsOverridden: value[indexHeaderSize-1] == 1}
		return visit(IndexEntry{Number: binary.BigEndian.Uint64(key[1:]), IndexHeader: header, eventKey: bytes.Clone(value[indexHeaderSize:])}), nil
	})
}

// FindLastIndexNumber returns 0 if the index is empty.
func FindLastIndexNumber(s *Store) (uint64, error) {
	key, err := s.findLastKey([]byte{prefixIndexed}, []byte{prefixIndexed + 1})
	if key == nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(key[1:]), err
}

// TrimIndex deletes the entries from before writtenBefore, except the last of them, at which a cursor may stand.
func TrimIndex(s *Store, writtenBefore elapsed.Time) error {
	var first, last uint64
	err := s.RunRead(func() error {
		return ScanIndex(s, 0, func(entry IndexEntry) bool {
			if entry.WrittenAt < writtenBefore {
				if last = entry.Number; first == 0 {
					first = last
				}
			}
			return entry.WrittenAt < writtenBefore
		})
	})
	if err != nil || first == last {
		return err
	}
	batch := s.NewBatch()
	_ = batch.batch.DeleteRange(encodeIndexKey(first), encodeIndexKey(last), nil)
	return s.applyAndSync(batch)
}

// SetUnattached records whether the core has yet to observe the attachment of a stored control event.
func SetUnattached(b *Batch, room RoomHash, id event.ID, isUnattached bool) {
	b.setFlag(slices.Concat([]byte(unattachedPrefix), room[:], id[:]), isUnattached)
}

// ListUnattached returns the events of a room that SetUnattached has marked.
func ListUnattached(s *Store, room RoomHash) (ids []event.ID, err error) {
	prefix := append([]byte(unattachedPrefix), room[:]...)
	err = s.scanRows(prefix, prefix, func(key, _ []byte) (bool, error) {
		ids = append(ids, event.ID(key[len(prefix):]))
		return true, nil
	})
	return ids, err
}

// ListUnattachedRooms returns the rooms for which ListUnattached has a result.
func ListUnattachedRooms(s *Store) (map[RoomHash]bool, error) {
	rooms, prefix := map[RoomHash]bool{}, []byte(unattachedPrefix)
	return rooms, s.scanRows(prefix, prefix, func(key, _ []byte) (bool, error) {
		rooms[RoomHash(key[len(prefix):])] = true
		return true, nil
	})
}

package store

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// loadedRoomPrefixes has the first byte of each key that ReadRoom reads. The room's hash follows it.
const loadedRoomPrefixes = string(prefixEvent) + string(prefixPosition) + string(prefixDeletion) + string(prefixLive) +
	string(prefixSnapshot) + string(prefixProof) + string(prefixBacklog) + string(prefixReader) + string(prefixGuestLink) + string(prefixGrant)

// maxWatchedSize bounds the rows in one RoomChanges, which beyond it has IsUnknown.
const maxWatchedSize = 256 << 20

// RoomChanges brings earlier results of ReadRoom, ListActiveRooms and ReadJoinRecords up to date. Applying a change that a
// result has already is harmless, provided that the later ones follow.
type RoomChanges struct {
	// IsUnknown is set if any result must be read again.
	IsUnknown bool
	Rooms     map[RoomHash]*RoomChange
	// IsActiveByID has the last argument of SetRoomActive for each room.
	IsActiveByID map[string]bool
	// joinRecords has nil for a deleted record.
	joinRecords map[event.MembershipID][]byte
	// Oldest is the first position of the latest run since which the watch has missed no write, or zero.
	Oldest BatchPosition
	// Latest is the position of the last write.
	Latest BatchPosition
	size   int
}

// RoomChange is the writes to the rows of one room.
type RoomChange struct {
	// Position is that of the last write.
	Position BatchPosition
	// needsLoad is set by a write that Apply cannot repeat.
	needsLoad bool
	rows      []pendingRow
}

// RoomWatch collects the RoomChanges of the writes to a database. It records a write once that is visible, so the TakeChanges
// after a write covers every read that missed any part of it. It is safe for concurrent use.
type RoomWatch struct {
	store *Store
	// mutex guards the fields below.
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
	taken, w.changes = w.changes, RoomChanges{Rooms: map[RoomHash]*RoomChange{}, IsActiveByID: map[string]bool{}, joinRecords: map[event.MembershipID][]byte{}, Oldest: w.changes.Oldest, Latest: w.changes.Latest}
	return taken
}

// markUnknown and recordBatch do nothing on a nil RoomWatch.
func (w *RoomWatch) markUnknown() {
	if w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.changes = RoomChanges{IsUnknown: true}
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

// ListJoinRecordIDs yields the memberships whose records have changed.
func (c RoomChanges) ListJoinRecordIDs() iter.Seq[event.MembershipID] {
	return maps.Keys(c.joinRecords)
}

// addWrite takes the end of a deleted range as value.
func (c *RoomChanges) addWrite(kind pebble.InternalKeyKind, key, value []byte) {
	const roomKeySize = 1 + len(RoomHash{})
	isRange, isSet := kind == pebble.InternalKeyKindRangeDelete, kind == pebble.InternalKeyKindSet
	isRoomKey := len(key) >= roomKeySize && strings.IndexByte(loadedRoomPrefixes, key[0]) >= 0
	keepValue := func() []byte {
		if c.size += len(key) + len(value); !isSet {
			return nil
		}
		return append([]byte{}, value...)
	}
	switch {
	case c.IsUnknown:
	case c.size > maxWatchedSize:
		*c = RoomChanges{IsUnknown: true}
	case isRoomKey && (!isRange || bytes.HasPrefix(value, key[:roomKeySize])):
		change := c.Rooms[RoomHash(key[1:])]
		if change == nil {
			change = &RoomChange{}
			c.Rooms[RoomHash(key[1:])] = change
		}
		change.Position = c.Latest
		switch isControl := bytes.HasPrefix(key[roomKeySize:], []byte{byte(event.ClassControl)}); {
		case key[0] == prefixSnapshot, key[0] == prefixEvent && !isControl && !isRange:
			// A snapshot only saves time, and no load reads call events.
		case key[0] == prefixGuestLink || key[0] == prefixGrant:
			change.rows = append(change.rows, pendingRow{key: bytes.Clone(key[:roomKeySize])})
			c.size += roomKeySize
		case (key[0] == prefixLive || key[0] == prefixReader) && !isRange, isSet && (key[0] == prefixEvent || key[0] == prefixPosition):
			change.rows = append(change.rows, pendingRow{key: bytes.Clone(key), value: keepValue()})
		default:
			change.needsLoad = true
		}
	case isRange:
		isCovered := func(prefix rune) bool { return rune(key[0]) <= prefix && prefix <= rune(value[0]) }
		if strings.ContainsFunc(loadedRoomPrefixes+string(prefixActive)+string(prefixJoinRecord), isCovered) {
			*c = RoomChanges{IsUnknown: true}
		}
	case key[0] == prefixActive:
		c.IsActiveByID[string(key[1:])] = isSet
	case key[0] == prefixJoinRecord:
		c.joinRecords[event.MembershipID(key[1:])] = keepValue()
	case string(key) == batchPositionKey:
		if c.Latest = decodeBatchPosition(value); c.Oldest.RunID != c.Latest.RunID {
			c.Oldest = c.Latest
		}
	}
}

// Apply updates all of stored but its graph, and returns the new control events. It reports false, and leaves stored
// unusable, if the room must be read again.
func (c *RoomChange) Apply(stored *Room) (controlEvents []*event.Event, isApplied bool) {
	if c.needsLoad {
		return nil, false
	}
	for _, row := range c.rows {
		var err error
		switch suffix := row.key[1+len(RoomHash{}):]; row.key[0] {
		case prefixPosition:
			err = stored.applyPosition(suffix, row.value)
		case prefixReader:
			stored.applyReadLimit(string(suffix), row.value)
		case prefixGuestLink:
			stored.HasNoGuestLinks = false
		case prefixGrant:
			stored.HasNoGrants = false
		case prefixLive:
			err = stored.applyLiveEntry(event.MembershipID(suffix), row.value)
		default:
			var decoded *event.Event
			if decoded, err = decodeEvent(row.value); err == nil && !slices.ContainsFunc(controlEvents, func(known *event.Event) bool { return known.ID == decoded.ID }) {
				controlEvents = append(controlEvents, decoded)
			}
		}
		if err != nil {
			return nil, false
		}
	}
	return controlEvents, true
}

func (r *Room) applyPosition(streamKey, value []byte) error {
	position, err := decodePosition(streamKey, value)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(r.Positions, func(known *stream.Position) bool { return known.Stream == position.Stream }); index >= 0 {
		position.Deletion, r.Positions[index] = r.Positions[index].Deletion, position
	} else {
		r.Positions = append(r.Positions, position)
	}
	return nil
}

// applyReadLimit keeps OpenReaders sorted. value is nil for a deletion.
func (r *Room) applyReadLimit(serverName string, value []byte) {
	index, isPresent := slices.BinarySearch(r.OpenReaders, serverName)
	if isOpen := value != nil && len(value) == 0; isOpen && !isPresent {
		r.OpenReaders = slices.Insert(r.OpenReaders, index, serverName)
	} else if !isOpen && isPresent {
		r.OpenReaders = slices.Delete(r.OpenReaders, index, index+1)
	}
}

// FindLiveEntry returns the index in LiveEntries that a membership has, or would have.
func (r *Room) FindLiveEntry(id event.MembershipID) (index int, isPresent bool) {
	return slices.BinarySearchFunc(r.LiveEntries, id, func(entry *event.Event, id event.MembershipID) int {
		return bytes.Compare(entry.MembershipID[:], id[:])
	})
}

// applyLiveEntry keeps LiveEntries in the order of their rows. value is nil for a deletion.
func (r *Room) applyLiveEntry(id event.MembershipID, value []byte) error {
	index, isPresent := r.FindLiveEntry(id)
	if isPresent {
		r.LiveEntries = slices.Delete(r.LiveEntries, index, index+1)
	}
	if value == nil {
		return nil
	}
	entry, err := decodeEvent(value)
	if err == nil {
		entry.Signed, r.LiveEntries = nil, slices.Insert(r.LiveEntries, index, entry)
	}
	return err
}

// JoinRecords has records by membership ID. It omits damaged ones.
type JoinRecords map[event.MembershipID]*pb.JoinRecord

// ReadJoinRecords returns the record of every live membership, far faster than FindJoinRecord would.
func (r RoomReader) ReadJoinRecords() (JoinRecords, error) {
	records, prefix := JoinRecords{}, []byte{prefixJoinRecord}
	return records, r.view.scanRows(prefix, prefix, func(key, value []byte) (bool, error) {
		records.applyRow(event.MembershipID(key[1:]), value)
		return true, nil
	})
}

// ApplyChanges brings a result of ReadJoinRecords up to date.
func (r JoinRecords) ApplyChanges(changes RoomChanges) {
	for id, value := range changes.joinRecords {
		r.applyRow(id, value)
	}
}

// applyRow takes nil for a deletion.
func (r JoinRecords) applyRow(id event.MembershipID, value []byte) {
	if r[id] = new(pb.JoinRecord); value == nil || proto.Unmarshal(value, r[id]) != nil {
		delete(r, id)
	}
}

// Take removes and returns a record, or returns nil.
func (r JoinRecords) Take(id event.MembershipID) *pb.JoinRecord {
	record := r[id]
	delete(r, id)
	return record
}

package store

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const needsCompactionKey = "v/log-needs-compaction"

// EventKey locates a stored event in its room.
type EventKey struct {
	Stream    event.Stream
	Sequence  uint64
	ID        event.ID
	SubjectID string
	// HasArrival is set if the event may have a row of PutArrival.
	HasArrival bool
}

// GetEventKey returns the EventKey of stored.
func GetEventKey(stored *event.Event) EventKey {
	return EventKey{Stream: stored.Stream, Sequence: stored.Body.Sequence, ID: stored.ID, SubjectID: event.GetSubject(stored.Body), HasArrival: !stored.Body.IsDateConfirmed}
}

func encodeSequenceKey(room RoomHash, named event.Stream, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeStreamKey(prefixEvent, room, named), sequence)
}

func (k EventKey) encode(room RoomHash) []byte {
	return append(encodeSequenceKey(room, k.Stream, k.Sequence), k.ID[:len(k.ID)/2]...)
}

// DeleteEvent deletes a call event, and adds it to the next purge.
func (b *Batch) DeleteEvent(room RoomHash, key EventKey) {
	eventKey := key.encode(room)
	b.deleteRow(eventKey)
	b.purge.addKey(eventKey)
	for _, userID := range listCallUsers(key.SubjectID) {
		indexKey := encodeUserEventKey(HashUserID(userID), eventKey[1:])
		b.deleteRow(indexKey)
		b.purge.addKey(indexKey)
	}
	if key.HasArrival {
		b.DeleteArrival(key.ID)
		b.purge.addKey(encodeArrivalKey(key.ID))
	}
}

// ScanEventRange visits the events of a call stream in scanned.
func (s *Store) ScanEventRange(room RoomHash, named event.Stream, scanned stream.Range, visit func(*event.Event)) error {
	return s.scanRows(encodeStreamKey(prefixEvent, room, named), encodeSequenceKey(room, named, scanned.First), func(key, value []byte) (bool, error) {
		if binary.BigEndian.Uint64(key[len(key)-eventKeySuffixSize:]) > scanned.Last {
			return false, nil
		}
		stored, err := decodeEvent(value)
		if err == nil {
			visit(stored)
		}
		return true, err
	})
}

// DeleteLiveEntry deletes a membership's live entry, and leaves no tombstone.
func (b *Batch) DeleteLiveEntry(room RoomHash, id event.MembershipID) {
	b.deleteRow(encodeMembershipKey(prefixLive, room, id))
	b.PurgeMembership(room, id, nil)
}

// DeleteTombstones deletes a membership's Leave, its LocalTombstone, and the Expiry that was restored from its leave.
func (b *Batch) DeleteTombstones(room RoomHash, id event.MembershipID) {
	b.deleteRow(encodeMembershipKey(prefixLeave, room, id))
	b.deleteRow(append([]byte{prefixTombstone}, id[:]...))
	b.DeleteExpiry(id[:])
}

// DeleteExpiry deletes the row of PutExpiry.
func (b *Batch) DeleteExpiry(deviceKey []byte) {
	b.deleteRow(append([]byte{prefixExpiry}, deviceKey...))
}

// PutDeletion stores a position and its Deletion.
func (b *Batch) PutDeletion(roomID string, position *stream.Position) {
	room := HashRoomID(roomID)
	b.PutPosition(room, position)
	b.putMessage(encodeStreamKey(prefixDeletion, room, position.Stream), position.Deletion.Encode(roomID))
}

// ScanDeletions visits the Deletion of every stream.
func (s *Store) ScanDeletions(visit func(roomID string, deletion *stream.Deletion)) error {
	return s.scanDeletions([]byte{prefixDeletion}, visit)
}

func (s *Store) scanDeletions(prefix []byte, visit func(roomID string, deletion *stream.Deletion)) error {
	return s.scanRows(prefix, prefix, func(_, value []byte) (bool, error) {
		encoded := &pb.StreamDeletion{}
		if err := proto.Unmarshal(value, encoded); err != nil {
			return false, err
		}
		deletion, err := stream.DecodeDeletion(encoded)
		if err == nil {
			visit(encoded.RoomId, deletion)
		}
		return true, err
	})
}

// FindNextRoom returns the least hash of a stored room that is greater than after, which may be empty, or nil.
func (s *Store) FindNextRoom(after []byte) (next *RoomHash, err error) {
	start := append([]byte{prefixPosition}, after...)
	if len(after) > 0 {
		start = append(start, 0xff) // A stream's class follows the hash.
	}
	err = s.scanRows([]byte{prefixPosition}, start, func(key, _ []byte) (bool, error) {
		next = new(RoomHash(key[1:]))
		return false, nil
	})
	return next, err
}

// PutErasure replaces the erasure with the same origin and user.
func (b *Batch) PutErasure(erasure *pb.Erasure) {
	b.putMessage(append(encodeUserKey(prefixErasure, erasure.Origin), erasure.UserHash...), erasure)
}

// FindErasure returns the erasure of a user of origin, or nil.
func (s *Store) FindErasure(origin string, userHash []byte) (*pb.Erasure, error) {
	return findMessage(s, append(encodeUserKey(prefixErasure, origin), userHash...), &pb.Erasure{})
}

// ListErasures returns every erasure, finished ones included.
func (s *Store) ListErasures() ([]*pb.Erasure, error) {
	return listMessages(s, []byte{prefixErasure}, &pb.Erasure{})
}

// SetLogNeedsCompaction records whether the server's own log has deleted events.
func (b *Batch) SetLogNeedsCompaction(isNeeded bool) { b.setFlag([]byte(needsCompactionKey), isNeeded) }

// RunRead delays Close until read has returned, for a reader that does not own the store.
func (s *Store) RunRead(read func() error) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	return read()
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrRoomTooLarge means that a room exceeds the sizeLimit of ReadRoom.
var ErrRoomTooLarge = errors.New("the room exceeds sizeLimit")

// Room is what a server loads to hold a room in memory. Its size does not depend on call history.
type Room struct {
	// Positions is empty for an unknown room.
	Positions     []*stream.Position
	ControlEvents []*event.Event
	// LiveEntries have no Signed.
	LiveEntries []*event.Event
	// OpenReaders has the servers whose read limit is open, sorted.
	OpenReaders []string
	// GraphSnapshot is the result of ReadGraphSnapshot.
	GraphSnapshot []byte
	// HasProofLinks is set if ListProofLinks has a result.
	HasProofLinks bool
	// HasBacklog is the result of Store.HasBacklog.
	HasBacklog bool
	// HasNoGuestLinks and HasNoGrants are set only if GuestRows.ListLinks and ListCurrentGrants, respectively, have no result.
	HasNoGuestLinks, HasNoGrants bool
}

// storedPosition is the value of a position row, in big-endian order.
type storedPosition struct {
	Complete, Highest uint64
	TipCreatedAtMs    int64
	Tip               event.ID
	Digest            stream.Digest
	Hashed            uint64
}

// A store that was migrated to format 3 can have short position rows, without Hashed and with another kind of digest.
const (
	positionDigestOffset = 3*8 + len(event.ID{})
	shortPositionSize    = positionDigestOffset + len(stream.Digest{})
	positionSize         = shortPositionSize + 8
)

// PutPosition stores a room's progress in one stream.
func (b *Batch) PutPosition(room RoomHash, position *stream.Position) {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, positionSize), position.Complete)
	value = binary.BigEndian.AppendUint64(value, position.Highest)
	value = binary.BigEndian.AppendUint64(value, uint64(position.TipCreatedAtMs))
	value = append(append(value, position.Tip[:]...), position.Digest[:]...)
	b.putRow(encodeStreamKey(prefixPosition, room, position.Stream), binary.BigEndian.AppendUint64(value, position.Hashed))
}

func decodePosition(streamKey, value []byte) (*stream.Position, error) {
	if len(value) == shortPositionSize {
		// The position has a stale digest, which the engine computes from the events.
		value = slices.Concat(value[:positionDigestOffset], make([]byte, positionSize-positionDigestOffset))
	}
	var stored storedPosition
	if _, err := binary.Decode(value, binary.BigEndian, &stored); err != nil {
		return nil, err
	}
	originEnd := len(streamKey) - len(event.Incarnation{}) - 1
	if originEnd < 1 {
		return nil, fmt.Errorf("stream key has only %d bytes", len(streamKey))
	}
	return &stream.Position{
		Stream:   event.Stream{Class: event.Class(streamKey[0]), Origin: string(streamKey[1:originEnd]), Incarnation: event.Incarnation(streamKey[originEnd+1:])},
		Complete: stored.Complete, Applied: stored.Complete, Highest: stored.Highest,
		Tip: stored.Tip, TipCreatedAtMs: stored.TipCreatedAtMs, Digest: stored.Digest, Hashed: stored.Hashed,
	}, nil
}

// RoomReader keeps its iterators from one room to the next, so that rooms in ascending order of their hashes need few seeks.
// It may miss writes that follow NewRoomReader. It is not safe for concurrent use, and must be closed before its store.
type RoomReader struct{ view *Store }

// NewRoomReader returns a RoomReader that has read nothing.
func (s *Store) NewRoomReader() RoomReader {
	s.deferred.finishApply(s)
	return RoomReader{&Store{db: s.db, failure: s.failure, overlay: s.overlay, iterators: map[byte]*rowIterator{}}}
}

// Close releases the iterators.
func (r RoomReader) Close() {
	for _, iterator := range r.view.iterators {
		_ = iterator.Close() // An iterator that has failed is not kept.
	}
}

// ReadRoom returns a room whose control events, live entries and proof links have at most sizeLimit bytes.
func (r RoomReader) ReadRoom(room RoomHash, sizeLimit int) (Room, error) {
	s := r.view
	stored, err := s.readPositionsAndEntries(room, &sizeLimit)
	if err != nil || len(stored.Positions) == 0 {
		return Room{}, err
	}
	stored.ControlEvents, err = s.readEvents(encodeControlPrefix(room), &sizeLimit)
	if err != nil {
		return Room{}, err
	}
	stored.HasProofLinks, err = s.hasProofLinks(room, sizeLimit)
	if err != nil {
		return Room{}, err
	}
	readerPrefix := encodeRoomKey(prefixReader, room)
	err = s.scanRows(readerPrefix, readerPrefix, func(key, value []byte) (bool, error) {
		stored.applyReadLimit(string(key[len(readerPrefix):]), append([]byte{}, value...))
		return true, nil
	})
	if err != nil {
		return Room{}, err
	}
	stored.HasBacklog, err = s.HasBacklog(room)
	if err != nil {
		return Room{}, err
	}
	for prefix, isEmpty := range map[byte]*bool{prefixGuestLink: &stored.HasNoGuestLinks, prefixGrant: &stored.HasNoGrants} {
		key := encodeRoomKey(prefix, room)
		*isEmpty = true
		if err := s.scanRows(key, key, func(_, _ []byte) (bool, error) { *isEmpty = false; return false, nil }); err != nil {
			return Room{}, err
		}
	}
	stored.GraphSnapshot, err = s.ReadGraphSnapshot(room)
	if err != nil {
		return Room{}, err
	}
	return stored, nil
}

// ReadRoomWithoutGraph returns the Positions and LiveEntries of a room of any size.
func (s *Store) ReadRoomWithoutGraph(room RoomHash) (Room, error) {
	return s.readPositionsAndEntries(room, new(math.MaxInt))
}

func (s *Store) readPositionsAndEntries(room RoomHash, remainingSize *int) (Room, error) {
	positions, err := s.ListPositions(room)
	stored := Room{Positions: positions}
	if err != nil || len(stored.Positions) == 0 {
		return Room{}, err
	}
	stored.LiveEntries, err = s.readEvents(encodeRoomKey(prefixLive, room), remainingSize)
	return stored, err
}

// ListPositions returns a room's progress in each of its streams.
func (s *Store) ListPositions(room RoomHash) (positions []*stream.Position, err error) {
	prefix := encodeRoomKey(prefixPosition, room)
	err = s.scanRows(prefix, prefix, func(key, value []byte) (bool, error) {
		position, err := decodePosition(key[len(prefix):], value)
		positions = append(positions, position)
		return true, err
	})
	if err != nil || len(positions) == 0 {
		return nil, err
	}
	return positions, s.scanDeletions(encodeRoomKey(prefixDeletion, room), func(_ string, deletion *stream.Deletion) {
		if index := slices.IndexFunc(positions, func(position *stream.Position) bool { return position.Stream == deletion.Stream }); index >= 0 {
			positions[index].Deletion = deletion
		}
	})
}

func encodeMembershipKey(prefix byte, room RoomHash, id event.MembershipID) []byte {
	return appendMembershipKey(make([]byte, 0, membershipKeySize), prefix, room, id)
}

const membershipKeySize = 1 + len(RoomHash{}) + len(event.MembershipID{})

func appendMembershipKey(buffer []byte, prefix byte, room RoomHash, id event.MembershipID) []byte {
	return append(append(append(buffer, prefix), room[:]...), id[:]...)
}

// PutLiveEntry makes a join or an update the content of its membership.
func (b *Batch) PutLiveEntry(room RoomHash, entry *event.Event) {
	b.putSignedEvent(encodeMembershipKey(prefixLive, room, entry.MembershipID), entry)
}

// ReadLiveEntry returns the event that PutLiveEntry stored for a live membership.
func (s *Store) ReadLiveEntry(room RoomHash, id event.MembershipID) (*event.Event, error) {
	value, err := s.getRow(encodeMembershipKey(prefixLive, room, id))
	if err != nil {
		return nil, err
	}
	return decodeEvent(value)
}

// Leave is the tombstone that keeps a membership from returning.
type Leave struct {
	Reason  pb.LeaveReason
	EventID event.ID
}

// PutLeave replaces a membership's live entry with a tombstone.
func (b *Batch) PutLeave(room RoomHash, leave *event.Event) {
	b.deleteRow(encodeMembershipKey(prefixLive, room, leave.MembershipID))
	b.putRow(encodeMembershipKey(prefixLeave, room, leave.MembershipID), append([]byte{byte(leave.Body.GetCallLeave().Reason)}, leave.ID[:]...))
}

// FindLeave returns a membership's tombstone, or nil.
func (s *Store) FindLeave(room RoomHash, id event.MembershipID) (*Leave, error) {
	return findLeave(s, room, id)
}

func findLeave(rows rowReader, room RoomHash, id event.MembershipID) (*Leave, error) {
	value, err := rows.getRow(encodeMembershipKey(prefixLeave, room, id))
	if err != nil {
		return nil, err
	}
	return decodeLeave(id, value)
}

// decodeLeave returns nil for a nil value.
func decodeLeave(id event.MembershipID, value []byte) (*Leave, error) {
	if value == nil {
		return nil, nil
	}
	if len(value) != 1+len(event.ID{}) {
		return nil, fmt.Errorf("tombstone of membership %s has %d bytes", id, len(value))
	}
	return &Leave{Reason: pb.LeaveReason(value[0]), EventID: event.ID(value[1:])}, nil
}

// SetRoomActive records whether a room is loaded at the next start.
func (b *Batch) SetRoomActive(roomID string, isActive bool) {
	b.setFlag(append([]byte{prefixActive}, roomID...), isActive)
}

// ListActiveRooms returns the IDs of the rooms to load at a start. They are in the order of their rows,
// so that the load reads each block once.
func (s *Store) ListActiveRooms() (roomIDs []string, err error) {
	roomIDs, err = s.listKeySuffixes(string(prefixActive))
	hashes := make(map[string][]byte)
	for _, roomID := range roomIDs {
		hash := HashRoomID(roomID)
		hashes[roomID] = hash[:]
	}
	slices.SortFunc(roomIDs, func(a, b string) int { return slices.Compare(hashes[a], hashes[b]) })
	return roomIDs, err
}

func (b *Batch) setFlag(key []byte, isSet bool) {
	if isSet {
		b.putRow(key, nil)
	} else {
		b.deleteRow(key)
	}
}

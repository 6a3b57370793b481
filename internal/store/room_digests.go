package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// resyncKeyPrefix, followed by a server's name, marks a peer that may have events which this server has lost.
const resyncKeyPrefix = "v/resync/"

// RoomDigest summarises the positions of one stored room.
type RoomDigest struct {
	Room RoomHash
	// Digest is equal on two servers if they have each stream up to the same sequence number.
	Digest [sha256.Size]byte
	// Origins has the servers with an event in the room.
	Origins []string
}

// ListRoomDigests returns the rooms from the hash first on, until it has read rowLimit positions. next is the hash
// to continue at, or nil after the last room.
func (s *Store) ListRoomDigests(first []byte, rowLimit int) (rooms []RoomDigest, next []byte, err error) {
	const streamOffset = 1 + len(RoomHash{})
	prefix := []byte{prefixPosition}
	err = s.scanRows(prefix, slices.Concat(prefix, first), func(key, value []byte) (bool, error) {
		room := RoomHash(key[1:streamOffset])
		if len(rooms) == 0 || rooms[len(rooms)-1].Room != room {
			if rowLimit <= 0 {
				next = room[:]
				return false, nil
			}
			rooms = append(rooms, RoomDigest{Room: room})
		}
		rowLimit--
		position, err := decodePosition(key[streamOffset:], value)
		if last := &rooms[len(rooms)-1]; err == nil && position.Complete > 0 {
			last.Digest = sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(last.Digest[:], key[streamOffset:]), position.Complete))
			if !slices.Contains(last.Origins, position.Stream.Origin) {
				last.Origins = append(last.Origins, position.Stream.Origin)
			}
		}
		return true, err
	})
	return rooms, next, err
}

// FindRoomID returns the ID of a room, or "" if the store has none of its events.
func (s *Store) FindRoomID(room RoomHash) (string, error) {
	events, _, err := s.ListEvents(room, nil, 1, 1)
	if len(events) == 0 || err != nil {
		return "", err
	}
	return events[0].RoomID, nil
}

// FindRoomID is that of Store.
func (r RoomReader) FindRoomID(room RoomHash) (string, error) { return r.view.FindRoomID(room) }

// SetNeedsResync records whether a peer may have events that this server has lost.
func (b *Batch) SetNeedsResync(serverName string, needsResync bool) {
	b.setFlag([]byte(resyncKeyPrefix+serverName), needsResync)
}

// ListResyncPeers returns the servers that SetNeedsResync has marked.
func (s *Store) ListResyncPeers() ([]string, error) { return s.listKeySuffixes(resyncKeyPrefix) }

package store

import (
	"bytes"
	"encoding/binary"
)

// A graph snapshot is derived data that shortens the next load of a room. It is written in chunks, over any
// number of batches. The lowest generation is the one that is read, so the previous snapshot stays in use
// until the last chunk of the next deletes it. A row without a generation is a whole snapshot, and sorts first.

// generationSize is the size of the generation in a key, which the chunk's index follows.
const generationSize = 8

// SnapshotCursor is the position of the next chunk of a snapshot.
type SnapshotCursor struct {
	room       RoomHash
	generation uint64
	chunkIndex uint32
}

// StartGraphSnapshot returns a cursor whose generation follows that of every applied chunk of room.
func (s *Store) StartGraphSnapshot(room RoomHash) (SnapshotCursor, error) {
	prefix, cursor := encodeRoomKey(prefixSnapshot, room), SnapshotCursor{room: room}
	lastKey, err := s.findLastKey(prefix, append(bytes.Clone(prefix), 0xff))
	if len(lastKey) >= len(prefix)+generationSize {
		cursor.generation = binary.BigEndian.Uint64(lastKey[len(prefix):]) + 1
	}
	return cursor, err
}

// AppendGraphSnapshot stores chunk and advances cursor. With isLast, it also deletes the earlier generations.
func (b *Batch) AppendGraphSnapshot(cursor *SnapshotCursor, chunk []byte, isLast bool) {
	key := binary.BigEndian.AppendUint64(encodeRoomKey(prefixSnapshot, cursor.room), cursor.generation)
	b.putRow(binary.BigEndian.AppendUint32(key, cursor.chunkIndex), chunk)
	cursor.chunkIndex++
	if isLast {
		_ = b.batch.DeleteRange(encodeRoomKey(prefixSnapshot, cursor.room), key, nil)
	}
}

// ReadGraphSnapshot returns the last complete snapshot of room. Without one, the result is nil or the start of one.
func (s *Store) ReadGraphSnapshot(room RoomHash) ([]byte, error) {
	prefix := encodeRoomKey(prefixSnapshot, room)
	var chunks [][]byte
	var firstGeneration string
	err := s.scanRows(prefix, prefix, func(key, value []byte) (bool, error) {
		generation := string(key[len(prefix):min(len(key), len(prefix)+generationSize)])
		if len(chunks) > 0 && generation != firstGeneration {
			return false, nil
		}
		chunks, firstGeneration = append(chunks, bytes.Clone(value)), generation
		return true, nil
	})
	if err != nil || len(chunks) == 0 {
		return nil, err
	}
	return bytes.Join(chunks, nil), nil
}

package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// These rows are a map of bounded size. Each change takes the next slot of a ring, and evicts that slot's previous change.
const (
	writeValuePrefix = "v/write/value/" // digest: value, index of the change
	writeSlotPrefix  = "v/write/slot/"  // slot: digest
	writeCountKey    = "v/write/count"
	writeSlotCount   = 1 << 17
)

// RaiseWriteValue sets the value of digest to at least value in batch, and returns its previous one, which is 0 if it is
// absent. The batch of the previous call must have been applied. It calls getBatch only for a change.
func (s *Store) RaiseWriteValue(getBatch func() *Batch, digest [sha256.Size]byte, value uint64) (previous uint64, err error) {
	key := append([]byte(writeValuePrefix), digest[:]...)
	previous, _, err = s.readNumberPair(key)
	if err != nil || value <= previous {
		return previous, err
	}
	index, _, countErr := s.readNumberPair([]byte(writeCountKey))
	slotKey := binary.BigEndian.AppendUint32([]byte(writeSlotPrefix), uint32(index%writeSlotCount))
	evictedDigest, slotErr := s.getRow(slotKey)
	evictedKey := append([]byte(writeValuePrefix), evictedDigest...)
	_, evictedIndex, evictedErr := s.readNumberPair(evictedKey)
	if err := errors.Join(countErr, slotErr, evictedErr); err != nil {
		return 0, err
	}
	batch := getBatch()
	if evictedIndex+writeSlotCount == index {
		batch.deleteRow(evictedKey)
	}
	batch.putRow(key, binary.AppendUvarint(binary.AppendUvarint(nil, value), index))
	batch.putRow(slotKey, digest[:])
	batch.putRow([]byte(writeCountKey), binary.AppendUvarint(nil, index+1))
	return previous, nil
}

// ReadWriteValue returns the value of digest, which is 0 if it is absent.
func (s *Store) ReadWriteValue(digest []byte) (uint64, error) {
	value, _, err := s.readNumberPair(append([]byte(writeValuePrefix), digest...))
	return value, err
}

// FindWriteValue is ReadWriteValue if a Pin has digest, and otherwise returns 0.
func (c *RowCache) FindWriteValue(digest []byte) uint64 {
	value, _ := binary.Uvarint(c.findRow(append([]byte(writeValuePrefix), digest...)).value)
	return value
}

// readNumberPair decodes a row of up to two varints. An absent one is 0.
func (s *Store) readNumberPair(key []byte) (first, second uint64, err error) {
	row, err := s.getRow(key)
	first, size := binary.Uvarint(row)
	second, _ = binary.Uvarint(row[max(size, 0):])
	return first, second, err
}

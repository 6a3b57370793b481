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
	return writeValueRows{store: s, getBatch: getBatch, known: make(map[string][]byte)}.raiseValue(digest, value)
}

// writeValueRows reads its own writes before their batch is applied.
type writeValueRows struct {
	store    *Store
	getBatch func() *Batch
	// known has nil for an absent row.
	known map[string][]byte
}

func (w writeValueRows) getRow(key []byte) ([]byte, error) {
	if value, isKnown := w.known[string(key)]; isKnown {
		return value, nil
	}
	return w.store.getRow(key)
}

func (w writeValueRows) putRow(key, value []byte) {
	w.known[string(key)] = value
	w.getBatch().putRow(key, value)
}

func encodeWriteSlotKey(index uint64) []byte {
	return binary.BigEndian.AppendUint32([]byte(writeSlotPrefix), uint32(index%writeSlotCount))
}

func (w writeValueRows) raiseValue(digest [sha256.Size]byte, value uint64) (previous uint64, err error) {
	key := append([]byte(writeValuePrefix), digest[:]...)
	previous, _, err = readNumberPair(w, key)
	if err != nil || value <= previous {
		return previous, err
	}
	index, _, countErr := readNumberPair(w, []byte(writeCountKey))
	slotKey := encodeWriteSlotKey(index)
	evictedDigest, slotErr := w.getRow(slotKey)
	evictedKey := append([]byte(writeValuePrefix), evictedDigest...)
	_, evictedIndex, evictedErr := readNumberPair(w, evictedKey)
	if err := errors.Join(countErr, slotErr, evictedErr); err != nil {
		return 0, err
	}
	if evictedIndex+writeSlotCount == index {
		w.known[string(evictedKey)] = nil
		w.getBatch().deleteRow(evictedKey)
	}
	w.putRow(key, binary.AppendUvarint(binary.AppendUvarint(nil, value), index))
	w.putRow(slotKey, digest[:])
	w.putRow([]byte(writeCountKey), binary.AppendUvarint(nil, index+1))
	return previous, nil
}

// ReadWriteValue returns the value of digest, which is 0 if it is absent.
func (s *Store) ReadWriteValue(digest []byte) (uint64, error) {
	value, _, err := readNumberPair(s, append([]byte(writeValuePrefix), digest...))
	return value, err
}

// FindWriteValue is ReadWriteValue if a Pin has digest, and otherwise returns 0.
func (c *RowCache) FindWriteValue(digest []byte) uint64 {
	value, _ := binary.Uvarint(c.findRow(append([]byte(writeValuePrefix), digest...)).value)
	return value
}

// readNumberPair decodes a row of up to two varints. An absent one is 0.
func readNumberPair(rows rowReader, key []byte) (first, second uint64, err error) {
	row, err := rows.getRow(key)
	first, size := binary.Uvarint(row)
	second, _ = binary.Uvarint(row[max(size, 0):])
	return first, second, err
}

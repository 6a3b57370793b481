package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// The rows of a node of a server that has several. Those with the prefix 'N' belong to this node alone. Every
// key from sharedStart to sharedEnd has the same value on all nodes that have applied the same entries.
const (
	nodeStateKey    = "N/state"
	nodeEntryPrefix = "N/entry/" // index: an entry of the replicated log
	nodeCopyKey     = "N/copy"
	groupStateKey   = "v/group"

	sharedStart, sharedEnd = "a", "\xff"
)

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(nodeEntryPrefix), index)
}

// PutNodeState stores what a node knows of itself.
func (b *Batch) PutNodeState(state []byte) { b.putRow([]byte(nodeStateKey), state) }

// ReadNodeState returns the value of PutNodeState, or nil.
func (s *Store) ReadNodeState() ([]byte, error) { return s.getRow([]byte(nodeStateKey)) }

// PutGroupState stores how far the shared rows follow the log. An Export includes it.
func (b *Batch) PutGroupState(state []byte) { b.putRow([]byte(groupStateKey), state) }

// ReadGroupState returns the value of PutGroupState, or nil.
func (s *Store) ReadGroupState() ([]byte, error) { return s.getRow([]byte(groupStateKey)) }

// PutLogEntry stores an entry of the replicated log.
func (b *Batch) PutLogEntry(index uint64, entry []byte) { b.putRow(encodeEntryKey(index), entry) }

// DeleteLogEntries deletes the entries from firstIndex up to but excluding endIndex.
func (b *Batch) DeleteLogEntries(firstIndex, endIndex uint64) {
	_ = b.batch.DeleteRange(encodeEntryKey(firstIndex), encodeEntryKey(endIndex), nil)
}

// ScanLogEntries visits the entries from firstIndex up to but excluding endIndex, until visit returns false.
func (s *Store) ScanLogEntries(firstIndex, endIndex uint64, visit func(entry []byte) (bool, error)) error {
	return s.scanRange(encodeEntryKey(firstIndex), encodeEntryKey(endIndex), func(_, value []byte) (bool, error) { return visit(value) })
}

// DeleteNodeState makes the store that of a server with one node.
func (b *Batch) DeleteNodeState() {
	b.deleteRow([]byte(nodeStateKey))
	b.deleteRow([]byte(nodeCopyKey))
	b.deleteRow([]byte(groupStateKey))
	b.DeleteLogEntries(0, math.MaxUint64)
}

// AddEntry adds the writes of an entry from Overlay.TakeEntries.
func (b *Batch) AddEntry(entry []byte) error {
	var decoded pebble.Batch
	if err := decoded.SetRepr(entry); err != nil {
		return fmt.Errorf("decode a log entry: %w", err)
	}
	return b.batch.Apply(&decoded, nil)
}

// IsBlank reports whether Open made the database in an empty directory, and nothing has been stored since.
func (s *Store) IsBlank() (bool, error) {
	isBlank, err := s.NeedsRestore()
	if err != nil || !isBlank {
		return false, err
	}
	err = s.scanRange([]byte(sharedStart), []byte(sharedEnd), func(key, _ []byte) (bool, error) {
		isBlank = string(key) == formatVersionKey || string(key) == needsRestoreKey
		return isBlank, nil
	})
	return isBlank, err
}

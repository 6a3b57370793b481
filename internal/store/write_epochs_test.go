package store

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWriteValueIsEvictedOnlyWithItsLatestSlot(t *testing.T) {
	s, err := Open(Options{Directory: "store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	raiseValue := func(name byte, value, expected uint64) {
		t.Helper()
		batch := s.NewBatch()
		previous, err := s.RaiseWriteValue(func() *Batch { return batch }, [32]byte{name}, value)
		if err := errors.Join(err, s.Apply(batch)); err != nil || previous != expected {
			t.Fatalf("%c had the value %d, expected %d; error: %v", name, previous, expected, err)
		}
	}
	raiseValue('a', 1, 0)
	raiseValue('b', 1, 0)
	raiseValue('b', 3, 1)
	raiseValue('b', 2, 3)
	batch := s.NewBatch()
	batch.putRow([]byte(writeCountKey), binary.AppendUvarint(nil, writeSlotCount))
	if err := s.Apply(batch); err != nil {
		t.Fatal(err)
	}
	raiseValue('c', 1, 0)
	raiseValue('d', 1, 0)
	raiseValue('a', 0, 0)
	raiseValue('b', 0, 3)
	raiseValue('e', 1, 0)
	raiseValue('b', 0, 0)
	raiseValue('c', 0, 1)
}

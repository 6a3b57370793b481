package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestGraphSnapshotIsReplacedOnlyByACompleteOne(t *testing.T) {
	s, room := openTestStore(t, vfs.NewMem()), RoomHash{1}
	batch := s.NewBatch()
	batch.putRow(encodeRoomKey(prefixSnapshot, room), []byte("single row"))
	batch.putRow(encodeRoomKey(prefixSnapshot, RoomHash{2}), []byte("another room"))
	requireNoError(t, s.Apply(batch))
	for _, step := range []struct {
		chunks     []string
		isComplete bool
		expected   string
	}{
		{[]string{"a", "b", "c"}, false, "single row"},
		{[]string{"d", "e"}, true, "de"},
		{[]string{"f", "g", "h"}, false, "de"},
		{[]string{"i"}, true, "i"},
	} {
		cursor, err := s.StartGraphSnapshot(room)
		requireNoError(t, err)
		for index, chunk := range step.chunks {
			batch := s.NewBatch()
			batch.AppendGraphSnapshot(&cursor, []byte(chunk), step.isComplete && index == len(step.chunks)-1)
			requireNoError(t, s.Apply(batch))
		}
		actual, err := s.ReadGraphSnapshot(room)
		if requireNoError(t, err); string(actual) != step.expected {
			t.Errorf("the snapshot is %q after the chunks %q, expected %q", actual, step.chunks, step.expected)
		}
	}
}

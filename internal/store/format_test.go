package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

func TestShortPositionRowsOpenWithStaleDigests(t *testing.T) {
	fileSystem, room := vfs.NewMem(), HashRoomID("room")
	expected := stream.Position{Stream: event.Stream{Origin: "a"}, Complete: 3, Applied: 3, Highest: 4, TipCreatedAtMs: 5, Tip: event.ID{6}}
	row := slices.Concat([]byte{7: 3, 15: 4, 23: 5}, expected.Tip[:], bytes.Repeat([]byte{7}, 32))
	s := openTestStore(t, fileSystem)
	requireNoError(t, s.db.Set(encodeStreamKey(prefixPosition, room, expected.Stream), row, nil))
	requireNoError(t, s.Close())

	s = openTestStore(t, fileSystem)
	reader := s.NewRoomReader()
	defer reader.Close()
	stored, err := reader.ReadRoom(room, 1<<20)
	if requireNoError(t, err); len(stored.Positions) != 1 || *stored.Positions[0] != expected {
		t.Errorf("positions are %+v, expected %+v", stored.Positions, expected)
	}
}

func TestEarlierFormatsAreRefusedAndUnchanged(t *testing.T) {
	for _, version := range []string{"1", "2"} {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		requireNoError(t, s.db.Set([]byte(formatVersionKey), []byte(version), nil))
		expected := readAllRows(t, s.db)
		requireNoError(t, s.Close())

		_, err := Open(Options{Directory: testDirectory, FS: fileSystem})
		if !errors.Is(err, ErrUnsupportedFormat) || !strings.Contains(err.Error(), "format version "+version) {
			t.Errorf("Open returned %v, expected ErrUnsupportedFormat for format version %s", err, version)
		}
		db, err := pebble.Open(s.options.Directory, &pebble.Options{FS: fileSystem, ReadOnly: true})
		requireNoError(t, err)
		if actual := readAllRows(t, db); !maps.Equal(actual, expected) {
			t.Errorf("format version %s: the rows are %q, expected %q", version, actual, expected)
		}
		requireNoError(t, db.Close())
	}
}

func readAllRows(t *testing.T, db *pebble.DB) map[string]string {
	iterator, err := db.NewIter(nil)
	requireNoError(t, err)
	rows := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		rows[string(iterator.Key())] = string(iterator.Value())
	}
	requireNoError(t, iterator.Close())
	return rows
}

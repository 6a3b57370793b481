package store

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

func TestFormat1PositionsOpenWithStaleDigests(t *testing.T) {
	fileSystem, room := vfs.NewMem(), HashRoomID("room")
	expected := stream.Position{Stream: event.Stream{Origin: "a"}, Complete: 3, Applied: 3, Highest: 4, TipCreatedAtMs: 5, Tip: event.ID{6}}
	row := slices.Concat([]byte{7: 3, 15: 4, 23: 5}, expected.Tip[:], bytes.Repeat([]byte{7}, 32))
	s := openTestStore(t, fileSystem)
	requireNoError(t, s.db.Set([]byte(formatVersionKey), []byte("1"), nil))
	requireNoError(t, s.db.Set(encodeStreamKey(prefixPosition, room, expected.Stream), row, nil))
	requireNoError(t, s.Close())

	s = openTestStore(t, fileSystem)
	stored, err := s.ReadRoom(room, 1<<20)
	if requireNoError(t, err); len(stored.Positions) != 1 || *stored.Positions[0] != expected {
		t.Errorf("positions are %+v, expected %+v", stored.Positions, expected)
	}
	if version, _, _ := s.readMetadata(formatVersionKey); string(version) != strconv.Itoa(FormatVersion) {
		t.Errorf("format version is %s, expected %d", version, FormatVersion)
	}
	requireNeedsRestore(t, s, true)
}

func TestOwnLogOfFormat1IsCompleteUnlessItNeedsARestore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		s := openTestStore(t, fileSystem)
		if isRestored {
			requireNoError(t, s.FinishRestore())
		}
		requireNoError(t, s.db.Set([]byte(formatVersionKey), []byte("1"), nil))
		requireNoError(t, s.Close())

		logs, err := openTestStore(t, fileSystem).ListLogs()
		if requireNoError(t, err); logs[OwnLog].IsComplete != isRestored {
			t.Errorf("with isRestored %t, IsComplete is %t", isRestored, !isRestored)
		}
	}
}

// A build of format 2 refuses only a greater version. An incomplete own log is evidence of a disk loss.
func TestFormat2ChangesOnlyItsVersion(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for _, isLogComplete := range []bool{false, true} {
			fileSystem := vfs.NewCrashableMem()
			s := openTestStore(t, fileSystem)
			if isRestored {
				requireNoError(t, s.FinishRestore())
			}
			b := s.NewBatch()
			b.SetLogComplete(OwnLog, isLogComplete)
			b.putRow([]byte(formatVersionKey), []byte("2"))
			requireNoError(t, s.applyAndSync(b))
			expected := readAllRows(t, s.db)
			expected[formatVersionKey] = "3"
			requireNoError(t, s.Close())

			openTestStore(t, fileSystem)
			crashed, err := pebble.Open(s.options.Directory, &pebble.Options{FS: fileSystem.CrashClone(vfs.CrashCloneCfg{}), ReadOnly: true})
			requireNoError(t, err)
			if actual := readAllRows(t, crashed); !maps.Equal(actual, expected) {
				t.Errorf("isRestored %t, isLogComplete %t: the synced rows are %q, expected %q", isRestored, isLogComplete, actual, expected)
			}
			requireNoError(t, crashed.Close())
		}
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

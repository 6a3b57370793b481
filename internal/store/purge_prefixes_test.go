package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func hasTableWithValue(t *testing.T, s *Store, value []byte) bool {
	t.Helper()
	disk := s.options.FS
	names, err := disk.List(s.options.Directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		file, err := disk.Open(disk.PathJoin(s.options.Directory, name))
		if err != nil {
			t.Fatal(err)
		}
		content, err := io.ReadAll(file)
		if err = errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		if bytes.Contains(content, value) {
			return true
		}
	}
	return false
}

// In a large store a prefix has tables of its own, which the compaction of another prefix does not rewrite.
func TestPurgeRewritesTheTablesOfEveryRowOfAStay(t *testing.T) {
	for _, prefix := range []string{
		nodeEntryPrefix, string(CommittedOrphans), string(UncommittedOrphans), string(FetchedRecords), string(ReturnedRecords), string(QuarantinedRecords),
		arrivalPrefix, string(prefixEvent), string(prefixUserEvent), string(prefixLive), string(prefixLeave),
		string(logRecordPrefix), string(prefixJoinRecord), string(prefixTombstone), string(prefixExpiry),
	} {
		t.Run(prefix, func(t *testing.T) {
			s, key, value := openTestStore(t, vfs.NewMem()), []byte(prefix+"key"), []byte(rand.Text())
			err := errors.Join(s.db.Set(key, value, nil), s.db.Flush(), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			if !hasTableWithValue(t, s, value) {
				t.Fatalf("no table has the value before its deletion; the error is %v", err)
			}
			if err = errors.Join(err, s.db.Delete(key, nil), s.db.Flush(), s.rewriteFiles(t.Context(), clock.NewRuntime(), listPurgedRanges())); err != nil {
				t.Fatal(err)
			}
			if hasTableWithValue(t, s, value) {
				t.Error("a table has the deleted value after the purge")
			}
		})
	}
}

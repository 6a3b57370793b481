package store

import (
	"crypto/rand"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestCompactRangeReachesARowThatOtherCompactionsMoveDown(t *testing.T) {
	var db *pebble.DB
	compactKey := func(key string) error { return db.Compact(t.Context(), []byte(key), []byte(key+"\x00"), false) }
	// Compact has fixed its deepest level when it flushes the tombstone. The table of "a" and "b" then moves two levels down.
	var isArmed atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && isArmed.Swap(false) {
			return errors.Join(compactKey("b"), compactKey("b"))
		}
		return nil
	}))
	options := &pebble.Options{FS: disk, LBaseMaxBytes: 1, DisableAutomaticCompactions: true}
	options.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	db, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	// A large row in the last level makes the tree deep.
	filler := make([]byte, 1<<20)
	rand.Read(filler)
	err = errors.Join(db.Set([]byte("z"), filler, nil), compactKey("z"),
		db.Set([]byte("a"), nil, nil), db.Set([]byte("b"), nil, nil), compactKey("b"), db.Delete([]byte("a"), nil))
	isArmed.Store(true)
	if err := errors.Join(err, compactRange(t.Context(), db, keyRange{[]byte("a"), []byte("a\x00")})); err != nil {
		t.Fatal(err)
	}
	levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte("a"), []byte("a\x00")))
	if err != nil || isArmed.Load() {
		t.Fatalf("SSTables returned %v, and isArmed is %t", err, isArmed.Load())
	}
	for level, tables := range levels {
		if len(tables) > 0 {
			t.Errorf("level %d still has the deleted key", level)
		}
	}
}

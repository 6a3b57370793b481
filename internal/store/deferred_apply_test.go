package store

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

func TestDeferredBatchPrecedesEveryOperation(t *testing.T) {
	key := []byte("v/key")
	scanValue := func(s *Store) (found []byte, _ error) {
		err := s.scanRows(key, key, func(_, value []byte) (bool, error) { found = slices.Clone(value); return false, nil })
		return found, err
	}
	reads := map[string]func(*Store) ([]byte, error){
		"get":  func(s *Store) ([]byte, error) { return s.getRow(key) },
		"scan": scanValue,
		"gets": func(s *Store) ([]byte, error) {
			values, err := getRows(s, [][]byte{[]byte("v/k"), key})
			return slices.Concat(values...), err
		},
		"reader": func(s *Store) ([]byte, error) {
			reader := s.NewRoomReader()
			defer reader.Close()
			return scanValue(reader.view)
		},
	}
	rapid.Check(t, func(t *rapid.T) {
		requireSuccess := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		disk := vfs.NewCrashableMem()
		s, err := Open(Options{Directory: "/store", FS: disk})
		requireSuccess(err)
		defer s.Close()
		var syncs sync.WaitGroup
		defer syncs.Wait()
		var expected string
		for step := range rapid.IntRange(1, 20).Draw(t, "step_count") {
			batch := s.NewBatch()
			expected = fmt.Sprint(step)
			batch.putRow(key, []byte(expected))
			requireSuccess(rapid.SampledFrom([]func(*Store, *Batch) error{DeferApply, (*Store).Apply}).Draw(t, "apply")(s, batch))
			if rapid.Bool().Draw(t, "is_syncing") {
				syncs.Go(func() { _ = s.Sync() }) // The last Sync reports a failure.
			}
			if name := rapid.SampledFrom(append(slices.Sorted(maps.Keys(reads)), "", "")).Draw(t, "read"); name != "" {
				if actual, err := reads[name](s); string(actual) != expected {
					t.Fatalf("the read %q returned %q and the error %v, expected %q", name, actual, err, expected)
				}
			}
		}
		requireSuccess(s.Sync())
		recovered, err := Open(Options{Directory: "/store", FS: disk.CrashClone(vfs.CrashCloneCfg{})})
		requireSuccess(err)
		defer recovered.Close()
		if actual, err := recovered.getRow(key); string(actual) != expected {
			t.Fatalf("after a crash the store has %q and the error %v, expected %q", actual, err, expected)
		}
	})
}

package runner

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// silentLogger drops Pebble's informational lines.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func TestCopyOfALiveDatabaseHasEverySyncedWrite(t *testing.T) {
	directory := t.TempDir()
	openDatabase := func(name string) *pebble.DB {
		// A small memtable rotates and recycles logs, flushes and compacts during the copies.
		db, err := pebble.Open(filepath.Join(directory, name), &pebble.Options{MemTableSize: 256 << 10, Logger: silentLogger{pebble.DefaultLogger}})
		if err != nil {
			t.Fatalf("open %s: %v", name, err)
		}
		return db
	}
	live := openDatabase("live")
	defer live.Close()
	const writeCount = 600
	var syncedCount atomic.Int64
	done := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < writeCount && err == nil; index++ {
			err = live.Set(fmt.Appendf(nil, "%06d", index), make([]byte, 4000), pebble.Sync)
			syncedCount.Add(1)
		}
		done <- err
	}()

	for expectedCount := int64(0); expectedCount < writeCount && len(done) == 0; {
		expectedCount = syncedCount.Load()
		if err := copyLiveDatabase(filepath.Join(directory, "live"), filepath.Join(directory, "copy")); err != nil {
			t.Error(err)
			break
		}
		copied := openDatabase("copy")
		iterator, err := copied.NewIter(nil)
		if err != nil {
			t.Fatal(err)
		}
		var prefixCount int64
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if string(iterator.Key()) != fmt.Sprintf("%06d", prefixCount) {
				t.Errorf("the copy has write %s but not write %d", iterator.Key(), prefixCount)
				break
			}
			prefixCount++
		}
		if prefixCount < expectedCount {
			t.Errorf("the copy has %d writes, expected at least %d", prefixCount, expectedCount)
		}
		iterator.Close()
		copied.Close()
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}

package retention

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/store"
)

func TestRequestDuringALogCompactionStartsAnother(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: "/store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	requestCompaction := func() error {
		batch := opened.NewBatch()
		batch.SetLogNeedsCompaction(true)
		return opened.Apply(batch)
	}
	errInterrupted := errors.New("interrupted")
	// The second compaction coincides with a late replay of deleted events.
	results, callCount := []func() error{func() error { return errInterrupted }, requestCompaction}, 0
	worker := &Worker{Store: opened, CompactLog: func(context.Context, [][]byte, func([]byte) ([]byte, error)) error {
		if callCount++; callCount <= len(results) {
			return results[callCount-1]()
		}
		return nil
	}}
	err = requestCompaction()
	for range 5 {
		if cycleError := worker.compactLog(t.Context()); !errors.Is(cycleError, errInterrupted) {
			err = errors.Join(err, cycleError)
		}
	}
	if callCount != 3 || err != nil {
		t.Errorf("5 cycles ran %d compactions with the error %v, expected 3", callCount, err)
	}
}

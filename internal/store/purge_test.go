package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Each write of a purge fails in turn, which leaves the disk as a crash at that point would.
func TestPurgeThatFailsAtAnyWriteEndsAndLosesNoSyncedRow(t *testing.T) {
	const recordSize = 1 << 10
	for failingIndex, hasFailed := int64(1), true; hasFailed; failingIndex++ {
		synctest.Test(t, func(t *testing.T) {
			var isArmed atomic.Bool
			var operationCount atomic.Int64
			disk := vfs.NewCrashableMem()
			s := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				needsSpace := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemove
				if isArmed.Load() && needsSpace && operationCount.Add(1) >= failingIndex {
					return syscall.ENOSPC
				}
				return nil
			})))
			ctx, cancel := context.WithTimeout(t.Context(), 10*PurgePollInterval)
			defer cancel()
			result := make(chan error, 1)
			go func() { result <- s.RunPurges(ctx, clock.NewRuntime(), nil) }()
			var segment LogSegment
			syncedCount := uint64(0)
			for round := range 3 {
				batch := s.NewBatch()
				batch.RequestPurge()
				if errors.Join(appendTestRecord(s, &segment, recordSize), s.Apply(batch), s.Sync()) == nil {
					syncedCount = segment.RecordCount
				}
				isArmed.Store(round > 0)
				time.Sleep(2 * PurgePollInterval)
			}
			err := <-result
			hasFailed = err != nil || s.GetError() != nil
			if request, _ := s.FindPurgeRequest(); !hasFailed && (request != nil || failingIndex < 10) {
				t.Fatalf("operation %d: no write failed, and the request %q is left", failingIndex, request)
			}
			crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(failingIndex), 0))})
			if count := verifyTestRecords(t, openTestStore(t, crashed), recordSize).RecordCount; count < syncedCount {
				t.Fatalf("operation %d: %d records survived, expected %d", failingIndex, count, syncedCount)
			}
		})
	}
}

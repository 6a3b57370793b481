package store

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// boundedDisk fails each write once the files of testDirectory have reached capacity bytes.
type boundedDisk struct {
	vfs.FS
	capacity atomic.Int64
}

func newBoundedDisk() *boundedDisk {
	disk := &boundedDisk{}
	disk.capacity.Store(1 << 30)
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && disk.measureUsedSize() >= disk.capacity.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	return disk
}

func (d *boundedDisk) measureUsedSize() (size int64) {
	names, _ := d.List(testDirectory)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(testDirectory, name)); err == nil {
			size += info.Size()
		}
	}
	return size
}

func (d *boundedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, d.capacity.Load()-d.measureUsedSize()))}, nil
}

func TestPurgeWaitsForDiskSpace(t *testing.T) {
	const recordSize, recordCount = 1 << 18, 64
	for _, freeSize := range []int64{64 << 10, 9 << 20} {
		synctest.Test(t, func(t *testing.T) {
			disk := newBoundedDisk()
			s := openTestStore(t, disk)
			var segment LogSegment
			for range recordCount - 1 {
				requireNoError(t, appendTestRecord(s, &segment, recordSize))
			}
			requireNoError(t, s.rewriteFiles(t.Context(), clock.NewRuntime(), listPurgedRanges()))
			// A table with the first and the last record overlaps all others, so the purge rewrites them at once.
			requireNoError(t, errors.Join(appendTestRecord(s, &LogSegment{}, recordSize), appendTestRecord(s, &segment, recordSize)))
			batch := s.NewBatch()
			batch.RequestPurge()
			requireNoError(t, errors.Join(s.Apply(batch), s.Sync()))
			time.Sleep(time.Second)
			disk.capacity.Store(disk.measureUsedSize() + freeSize)
			ctx, cancel := context.WithCancel(t.Context())
			result := make(chan error, 1)
			go func() { result <- s.RunPurges(ctx, clock.NewRuntime(), nil) }()
			defer func() { cancel(); requireNoError(t, <-result) }()

			time.Sleep(15 * time.Minute)
			requireNoError(t, s.Sync())
			if request, _ := s.FindPurgeRequest(); request == nil || s.CheckPurge() == nil {
				t.Fatalf("%d bytes free: the pending request is %q and CheckPurge returned %v, expected a postponed purge", freeSize, request, s.CheckPurge())
			}
			disk.capacity.Add(64 << 20)
			time.Sleep(5 * PurgePollInterval)
			if request, _ := s.FindPurgeRequest(); request != nil || s.CheckPurge() != nil {
				t.Fatalf("with enough space, the pending request is %q and CheckPurge returned %v", request, s.CheckPurge())
			}
			if count := verifyTestRecords(t, s, recordSize).RecordCount; count != recordCount {
				t.Fatalf("%d records survived, expected %d", count, recordCount)
			}
		})
	}
}

// Another program fills the disk for a moment, so the free size after the attempt is not the one that was too small.
func TestPurgeResumesAfterATransientLackOfSpace(t *testing.T) {
	for name, fullQueryIndex := range map[string]int64{"before the purge": 1, "during a compaction": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := openTestStore(t, newBoundedDisk())
				var segment LogSegment
				requireNoError(t, errors.Join(appendTestRecord(s, &segment, 2*spaceCheckSize), s.rewriteFiles(t.Context(), clock.NewRuntime(), listPurgedRanges())))
				batch := s.NewBatch()
				batch.RequestPurge()
				requireNoError(t, errors.Join(appendTestRecord(s, &LogSegment{}, 2*spaceCheckSize), s.Apply(batch), s.Sync()))
				var queryCount atomic.Int64
				s.purges.space.getFreeSize = func() (uint64, bool) {
					if queryCount.Add(1) == fullQueryIndex {
						return MinFreeSize / 2, true
					}
					return 1 << 30, true
				}
				ctx, cancel := context.WithCancel(t.Context())
				result := make(chan error, 1)
				go func() { result <- s.RunPurges(ctx, clock.NewRuntime(), nil) }()
				defer func() { cancel(); requireNoError(t, <-result) }()

				time.Sleep(3 * PurgePollInterval / 2) // The request starts the first attempt at once.
				if s.CheckPurge() == nil {
					t.Fatal("CheckPurge returned nil after the first attempt, expected a postponed purge")
				}
				time.Sleep(5 * PurgePollInterval)
				if request, _ := s.FindPurgeRequest(); request != nil || s.CheckPurge() != nil {
					t.Fatalf("with enough space, the pending request is %q and CheckPurge returned %v", request, s.CheckPurge())
				}
			})
		})
	}
}

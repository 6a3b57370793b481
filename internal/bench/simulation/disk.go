package simulation

import (
	"bytes"
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// maxDelayedLogSize is the size of a write-ahead log from which its fsyncs take no time. Pebble
// holds a mutex while it rotates a log and waits for that log's fsync, and virtual time stands still
// while a goroutine waits for a mutex. Below this size the smallest memtable is far from full.
const maxDelayedLogSize = 64 << 10

// isRotatingLog reports whether the caller syncs a log for its rotation, or for the close of the database, which holds the same
// mutex. One large batch causes a rotation below maxDelayedLogSize too.
func isRotatingLog() bool {
	var counters [24]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(0, counters[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); strings.HasSuffix(frame.Function, ".rotateWAL") || strings.HasSuffix(frame.Function, ".(*DB).Close") {
			return true
		}
	}
	return false
}

// maxUnsyncedSize is the memtable space, at memTableRowSize more for each row, that the batches since the start of the
// last fsync may take before they can cause a rotation, which then waits for an fsync that is already delayed.
const maxUnsyncedSize, memTableRowSize = 96 << 10, 200

// delayPeriod lasts until the next operation that may rotate the log. That ends each delay in
// progress, and no fsync is delayed at that instant.
type delayPeriod struct {
	startedAt time.Time
	// ctx ends with the period, or with the process.
	ctx    context.Context
	cancel context.CancelFunc
}

func newDelayPeriod(ctx context.Context, startedAt time.Time) *delayPeriod {
	ctx, cancel := context.WithCancel(ctx)
	return &delayPeriod{startedAt, ctx, cancel}
}

// diskConditions is how a server's disk behaves, across restarts.
type diskConditions struct {
	syncDelay, writeCount atomic.Int64
	// writeError, if set, is the result of every write.
	writeError atomic.Pointer[error]
	fault      atomic.Pointer[activeDiskFault]
}

// wrapFileSystem returns files as a process with these ctx and clock sees them, and the BeforeApply of its store.
func (d *diskConditions) wrapFileSystem(ctx context.Context, files *vfs.MemFS, processClock clock.Clock) (_ vfs.FS, beforeApply func(size, rowCount int)) {
	// A purge rotates the log whatever its size, and ends both periods. Large batches do not end that of a DiskFault.
	var faultPeriod, syncPeriod atomic.Pointer[delayPeriod]
	faultPeriod.Store(newDelayPeriod(ctx, time.Time{}))
	syncPeriod.Store(newDelayPeriod(ctx, time.Time{}))
	var unsyncedSize atomic.Int64
	beforeApply = func(size, rowCount int) {
		if unsyncedSize.Add(int64(size+rowCount*memTableRowSize)) > maxUnsyncedSize {
			syncPeriod.Swap(newDelayPeriod(ctx, time.Now())).cancel()
		}
	}
	return reopeningFS{errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpList:
			if bytes.Contains(debug.Stack(), []byte("store.(*Store).replaceLogs")) {
				faultPeriod.Swap(newDelayPeriod(ctx, time.Now())).cancel()
				syncPeriod.Swap(newDelayPeriod(ctx, time.Now())).cancel()
			}
			return nil
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			ofFault, ofSync := faultPeriod.Load(), syncPeriod.Load()
			if ofFault.startedAt.Equal(time.Now()) || !strings.HasSuffix(operation.Path, ".log") {
				break
			}
			unsyncedSize.Store(0)
			if info, err := files.Stat(operation.Path); err == nil && info.Size() < maxDelayedLogSize && !ofSync.startedAt.Equal(time.Now()) && !isRotatingLog() {
				// Once the process is killed, nothing reads these files again.
				_ = processClock.Sleep(ofSync.ctx, time.Duration(d.syncDelay.Load()))
			}
			d.injectSyncFault(ofFault.ctx, processClock, operation)
		case errorfs.OpFileReadAt:
			return d.injectReadFault(ctx, processClock, operation)
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			d.writeCount.Add(1)
		default:
			return nil
		}
		if err := d.writeError.Load(); err != nil {
			return *err
		}
		return nil
	}))}, beforeApply
}

// reopeningFS keeps a recycled write-ahead log subject to faults. The ReuseForWrite of errorfs returns a file without them.
type reopeningFS struct{ vfs.FS }

func (fs reopeningFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}

// cloneSynced returns what a power loss would leave of files.
func cloneSynced(files *vfs.MemFS) *vfs.MemFS { return files.CrashClone(vfs.CrashCloneCfg{}) }

// cloneWritten returns what the death of the process would leave of files.
func cloneWritten(files *vfs.MemFS) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

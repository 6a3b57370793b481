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

// isRotatingLog reports whether the caller syncs a log for its rotation. One large batch causes that below maxDelayedLogSize too.
func isRotatingLog() bool {
	var counters [24]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(0, counters[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); strings.HasSuffix(frame.Function, ".rotateWAL") {
			return true
		}
	}
	return false
}

// purgeStart is when a purge began. It rotates the log whatever its size, so it ends the delay of each fsync in
// progress, and no fsync is delayed at that instant.
type purgeStart struct {
	at time.Time
	// ctx ends with the next purge, or with the process.
	ctx    context.Context
	cancel context.CancelFunc
}

func newPurgeStart(ctx context.Context, at time.Time) *purgeStart {
	ctx, cancel := context.WithCancel(ctx)
	return &purgeStart{at, ctx, cancel}
}

// diskConditions is how a server's disk behaves, across restarts.
type diskConditions struct {
	syncDelay, writeCount atomic.Int64
	// writeError, if set, is the result of every write.
	writeError atomic.Pointer[error]
	fault      atomic.Pointer[activeDiskFault]
}

// wrapFileSystem returns files as a process with these ctx and clock sees them.
func (d *diskConditions) wrapFileSystem(ctx context.Context, files *vfs.MemFS, processClock clock.Clock) vfs.FS {
	var latestPurge atomic.Pointer[purgeStart]
	latestPurge.Store(newPurgeStart(ctx, time.Time{}))
	return reopeningFS{errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpList:
			if bytes.Contains(debug.Stack(), []byte("store.(*Store).replaceLogs")) {
				latestPurge.Swap(newPurgeStart(ctx, time.Now())).cancel()
			}
			return nil
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			purge := latestPurge.Load()
			if purge.at.Equal(time.Now()) {
				break
			}
			if info, err := files.Stat(operation.Path); err == nil && strings.HasSuffix(operation.Path, ".log") && info.Size() < maxDelayedLogSize && !isRotatingLog() {
				// Once the process is killed, nothing reads these files again.
				_ = processClock.Sleep(purge.ctx, time.Duration(d.syncDelay.Load()))
			}
			d.injectSyncFault(purge.ctx, processClock, operation)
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
	}))}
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

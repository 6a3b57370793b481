package simulation

import (
	"context"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// DiskFault is the state of a failing disk. A delay that is longer than the fault makes the disk hang.
type DiskFault struct {
	// SyncDelay applies to write-ahead logs, and ReadDelay to tables. The former needs no maxDelayedLogSize on one of
	// several nodes, whose database has one writer.
	SyncDelay, ReadDelay  time.Duration
	ReadError, WriteError error
}

type activeDiskFault struct {
	DiskFault
	// ctx ends with the fault.
	ctx context.Context
}

// BeginDiskFault applies fault, across restarts, until end is called. The faults of a server must not overlap.
func (s *Server) BeginDiskFault(fault DiskFault) (end func()) {
	s.logger.Info("FAULT disk", "fault", fault)
	ctx, cancel := context.WithCancel(context.Background())
	s.disk.fault.Store(&activeDiskFault{fault, ctx})
	s.SetWriteError(fault.WriteError)
	return func() {
		s.logger.Info("FAULT disk works again")
		s.disk.fault.Store(nil)
		s.SetWriteError(nil)
		cancel()
	}
}

// delayOperation returns after delay, or when the fault or the process of ctx ends.
func (f *activeDiskFault) delayOperation(ctx context.Context, processClock clock.Clock, delay time.Duration) {
	if delay > 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(f.ctx, cancel)()
		_ = processClock.Sleep(ctx, delay) // Either end lets the operation complete.
	}
}

func (d *diskConditions) injectSyncFault(ctx context.Context, processClock clock.Clock, operation errorfs.Op) {
	if fault := d.fault.Load(); fault != nil && strings.HasSuffix(operation.Path, ".log") {
		fault.delayOperation(ctx, processClock, fault.SyncDelay)
	}
}

func (d *diskConditions) injectReadFault(ctx context.Context, processClock clock.Clock, operation errorfs.Op) error {
	fault := d.fault.Load()
	if fault == nil || !strings.HasSuffix(operation.Path, ".sst") {
		return nil
	}
	fault.delayOperation(ctx, processClock, fault.ReadDelay)
	return fault.ReadError
}

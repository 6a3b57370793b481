package engine

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// minSyncInterval makes a busy server's inputs share an fsync and a write to each link, however
	// fast its disk is. journal/server-speed.md has the gain.
	minSyncInterval = 4 * time.Millisecond
	// overloadSyncInterval replaces it while an edge is overloaded, which saves packets and CPU time.
	overloadSyncInterval = 25 * time.Millisecond
	// maxLogRecordSize starts another mirror record, so that each fits in one link message.
	maxLogRecordSize = 1 << 20
	// maxBatchEventCount makes peers wait, and sheds joins, when the disk cannot keep up.
	maxBatchEventCount = 20_000
	// maxCommitDelay sheds joins before the backlog could delay leaves and renewals for long.
	maxCommitDelay = 2 * time.Second
	// maxShedDuration bounds how long one slow commit keeps joins out afterwards.
	maxShedDuration = 6 * time.Second
)

// batch is one group commit. Its writes are synced first, and then its effects run in order.
type batch struct {
	// writes and record are not yet applied to the store, and are applied together.
	writes     *store.Batch
	record     *pb.LogRecord
	recordSize int
	needsSync  bool
	eventCount int
	// effects run on the committer, without the engine's mutex, and must not block.
	effects []func()
	// receipts are called when the batch is mirrored.
	receipts []func(isMirrored bool)
	released chan struct{}
}

func newBatch() *batch { return &batch{released: make(chan struct{})} }

// getWrites returns the store batch to write to.
func (e *Engine) getWrites() *store.Batch {
	if e.batch.writes == nil {
		e.batch.writes = e.options.Store.NewBatch()
	}
	return e.batch.writes
}

// getLogRecord returns the mirror record, to which the caller adds about size bytes.
func (e *Engine) getLogRecord(size int) *pb.LogRecord {
	if e.batch.record == nil {
		e.batch.record = &pb.LogRecord{}
	}
	e.batch.recordSize += size
	return e.batch.record
}

// getStore returns the store for a read, with every write so far visible.
func (e *Engine) getStore() *store.Store {
	e.applyWrites()
	return e.options.Store
}

func (e *Engine) applyWrites() {
	open := e.batch
	if open.writes == nil || e.err != nil {
		return
	}
	if open.record != nil {
		e.mirrorIndex = e.options.Mirror.Append(open.writes, wire.Encode(open.record))
	}
	e.checkStore(e.options.Store.Apply(open.writes))
	open.writes, open.record, open.recordSize, open.needsSync = nil, nil, 0, true
}

// addEffect runs effect once everything that the engine has done so far is durable.
func (e *Engine) addEffect(effect func()) { e.batch.effects = append(e.batch.effects, effect) }

// addReceipt calls acknowledge once everything that the engine has done so far is mirrored.
func (e *Engine) addReceipt(eventID []byte, acknowledge func(*pb.Receipt)) {
	e.batch.receipts = append(e.batch.receipts, func(isMirrored bool) {
		acknowledge(&pb.Receipt{EventId: eventID, IsMirrored: isMirrored})
	})
}

// checkLoad refuses new work while the disk is behind. Leaves and keep-alives do not call it.
func (e *Engine) checkLoad() error {
	if e.batch.eventCount < maxBatchEventCount && e.now >= e.shedUntil && (e.commitStartedAt == 0 || e.now.Sub(e.commitStartedAt) < maxCommitDelay) {
		return nil
	}
	e.options.Metrics.shedJoins.Inc()
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "server %s is overloaded: its disk is behind", e.options.ServerName)
}

func (e *Engine) wakeCommitter() {
	select {
	case e.wakeup <- struct{}{}:
	default:
	}
}

func (e *Engine) runCommitter(ctx context.Context) error {
	pacer := &clock.Pacer{Clock: e.options.Clock, Interval: minSyncInterval}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-e.stopped:
			return e.err
		case <-e.wakeup:
			if pacer.WaitUntilDue(ctx) == nil {
				e.commit(pacer)
			}
		}
	}
}

// commit seals the open batch, syncs it and releases it. Input that arrives meanwhile forms the
// next batch, so batches grow with the load and an idle server adds no delay.
func (e *Engine) commit(pacer *clock.Pacer) {
	var sealed *batch
	var mirrorIndex uint64
	err := e.stage(func() error {
		e.seal()
		sealed, mirrorIndex, e.batch = e.batch, e.mirrorIndex, newBatch()
		if sealed.needsSync {
			e.commitStartedAt = e.now
			pacer.Interval = minSyncInterval
			if e.calls.IsOverloaded() {
				pacer.Interval = overloadSyncInterval
			}
			pacer.RecordRound(e.now)
		}
		return e.err
	})
	if err != nil {
		return
	}
	if sealed.needsSync {
		syncErr := e.options.Store.Sync()
		err = e.stage(func() error {
			duration := e.now.Sub(e.commitStartedAt)
			e.options.Metrics.commitDuration.Observe(duration.Seconds())
			if duration >= maxCommitDelay {
				// Renewals wait for commits, so they are fresh enough for keys only while the disk is idle.
				e.shedUntil = e.now.Add(min(2*duration, maxShedDuration))
			}
			e.commitStartedAt = 0
			e.checkStore(syncErr)
			return e.err
		})
		if err != nil {
			return
		}
		e.options.Mirror.MarkDurable(mirrorIndex)
	} else if err := e.options.Store.Confirm(); err != nil {
		e.Fail(err)
		return
	}
	for _, effect := range sealed.effects {
		effect()
	}
	close(sealed.released)
	if len(sealed.receipts) > 0 {
		e.options.Mirror.NotifyMirrored(mirrorIndex, func(isMirrored bool) {
			for _, acknowledge := range sealed.receipts {
				acknowledge(isMirrored)
			}
		})
	}
}

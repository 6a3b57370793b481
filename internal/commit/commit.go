// Package commit is the group commit of one run of a server.
//
// The core adds writes, mirror records and effects to the open batch. One goroutine has the core finalise that batch, waits
// until the store has made it durable, and only then releases its effects in order. Input that arrives meanwhile forms
// the next batch, so batches grow with the load and an idle server adds no delay. On a leader of several nodes, the
// store's Sync waits for a quorum (package node), and the next batch need not wait for a distant one (overlap.go).
package commit

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// OverloadSyncInterval is the least time between two syncs while an edge is overloaded, which saves packets
	// and CPU time. Otherwise a sync waits only for the previous one; see journal/decisions/speed/join-latency.md.
	OverloadSyncInterval = 25 * time.Millisecond
	// maxLogRecordSize starts another mirror record, so that each fits in one link message.
	maxLogRecordSize = 1 << 20
	// maxReusedSize bounds the buffers that a burst leaves allocated.
	maxReusedSize = 512 << 10
	// MaxEventCount makes peers wait, and sheds joins, when the disk cannot keep up.
	MaxEventCount = 20_000
	// MaxDelay sheds joins before the backlog could delay leaves and renewals for long.
	MaxDelay = 2 * time.Second
	// MaxShedDuration bounds how long one slow commit keeps joins out afterwards.
	MaxShedDuration = 6 * time.Second
)

// Mirror copies the log to other servers.
type Mirror interface {
	// Append adds a record to batch and returns its index.
	Append(batch *store.Batch, payload []byte) uint64
	// MarkDurable reports that the records up to index are on this server's disk.
	MarkDurable(index uint64)
	// NotifyMirrored calls notify once a mirror, or with needsQuorum a write quorum, has the records up to index, or no further one is reachable.
	// missingMirrors is empty if isMirrored is set, or if the server has no peer.
	NotifyMirrored(index uint64, needsQuorum bool, notify func(isMirrored bool, missingMirrors []string))
}

// Options are the dependencies of a Pipeline.
type Options struct {
	Store  *store.Store
	Mirror Mirror
	Clock  clock.Clock
	// ElapsedClock gives each batch of writes and each mirror record its checkpoint.
	ElapsedClock *elapsed.Clock
	// RunID is zero on a server of one node. Otherwise each batch of writes begins with its store.BatchPosition.
	RunID uint64
	// Finalize returns the result of TakeBatch from an iteration of the core, or the error that has stopped the core.
	Finalize func() (*Batch, error)
	// ObserveDuration is given the seconds of each sync.
	ObserveDuration func(seconds float64)
}

// Pipeline commits batches. Run, Wake and GetSyncDuration are safe for concurrent use; the other methods need an iteration of the core.
type Pipeline struct {
	// Signer has events of the open batch. ApplyWrites finishes it.
	Signer  event.Signer
	options Options
	wakeup  chan struct{}
	open    *Batch
	// decisions has further fields of open.record, encoded. encoded is the whole record. Both buffers are reused.
	decisions, encoded []byte
	// startedAt is the clock.Time at which the oldest batch that is being synced was finalized, or zero.
	startedAt atomic.Int64
	// shedUntil is the clock.Time until which a slow commit counts.
	shedUntil atomic.Int64
}

// Batch is one group commit.
type Batch struct {
	number      uint64
	finalizedAt clock.Time
	// writes and record are not yet applied to the store, and are applied together.
	writes     *store.Batch
	record     *pb.LogRecord
	recordSize int
	needsSync  bool
	eventCount int
	// mirrorIndex is the index of the last mirror record of this batch or an earlier one.
	mirrorIndex uint64
	// syncInterval is the least time from this batch's sync to the next.
	syncInterval time.Duration
	effects      []func()
	receipts     []pendingReceipt
	released     chan struct{}
}

type pendingReceipt struct {
	needsQuorum bool
	notify      func(isMirrored bool, missingMirrors []string)
}

// New returns a Pipeline with an empty batch.
func New(options Options) *Pipeline {
	return &Pipeline{options: options, wakeup: make(chan struct{}, 1), open: &Batch{number: 1, released: make(chan struct{})}}
}

// GetWrites returns the store batch to write to.
func (p *Pipeline) GetWrites() *store.Batch {
	if p.open.writes == nil {
		p.open.writes = p.options.Store.NewBatch()
		if p.options.RunID != 0 {
			p.open.writes.PutBatchPosition(p.GetPosition())
		}
	}
	return p.open.writes
}

// GetPosition returns that of the open batch.
func (p *Pipeline) GetPosition() store.BatchPosition {
	return store.BatchPosition{RunID: p.options.RunID, Number: p.open.number}
}

// GetLogRecord returns the mirror record, to which the caller adds about size bytes.
func (p *Pipeline) GetLogRecord(size int) *pb.LogRecord {
	if p.open.record == nil {
		p.open.record = &pb.LogRecord{}
	}
	p.open.recordSize += size
	return p.open.record
}

// AddToLogRecord appends the lists of decisions to those of the mirror record.
func (p *Pipeline) AddToLogRecord(decisions *pb.LogRecord) {
	previousSize := len(p.decisions)
	p.decisions = wire.Append(p.decisions, decisions)
	p.GetLogRecord(len(p.decisions) - previousSize)
}

// IsLogRecordFull reports whether ApplyWrites is due.
func (p *Pipeline) IsLogRecordFull() bool { return p.open.recordSize >= maxLogRecordSize }

// ApplyWrites makes the writes so far visible to reads of the store, atomically with their mirror record.
// Unless the caller reads next, the Sync inserts them, outside the event loop.
func (p *Pipeline) ApplyWrites() error {
	p.Signer.Finish()
	open := p.open
	if open.writes == nil {
		return nil
	}
	checkpoint := p.options.ElapsedClock.NewCheckpoint(p.options.Clock.Now())
	open.writes.PutElapsedCheckpoint(checkpoint)
	if open.record != nil {
		suffix := wire.Encode(&pb.LogRecord{ElapsedCheckpoint: checkpoint.EncodeForRecord()})
		p.encoded, p.decisions = append(wire.Append(p.encoded[:0], open.record), p.decisions...), p.decisions[:0]
		for _, payload := range SplitLogRecord(p.encoded) {
			open.mirrorIndex = p.options.Mirror.Append(open.writes, slices.Concat(payload, suffix))
		}
		if cap(p.encoded) > maxReusedSize {
			p.encoded, p.decisions = nil, nil
		}
	}
	err := store.DeferApply(p.options.Store, open.writes)
	open.writes, open.record, open.recordSize, open.needsSync = nil, nil, 0, true
	return err
}

// GetMirrorIndex returns the index of the last applied mirror record.
func (p *Pipeline) GetMirrorIndex() uint64 { return p.open.mirrorIndex }

// AddEffect runs effect, which must not block, once the open batch is durable. Effects run one at a time, in order.
func (p *Pipeline) AddEffect(effect func()) { p.open.effects = append(p.open.effects, effect) }

// AddReceipt calls acknowledge once the open batch is mirrored, or durable with too few mirrors reachable. needsQuorum is set for
// a write that may end someone's access: every start then hears one of its copies. A join needs only one copy.
func (p *Pipeline) AddReceipt(eventID []byte, needsQuorum bool, acknowledge func(receipt *pb.Receipt, missingMirrors []string)) {
	p.open.receipts = append(p.open.receipts, pendingReceipt{needsQuorum, func(isMirrored bool, missingMirrors []string) {
		acknowledge(&pb.Receipt{EventId: eventID, IsMirrored: isMirrored}, missingMirrors)
	}})
}

// GetReleased returns a channel that is closed after the effects of the open batch.
func (p *Pipeline) GetReleased() <-chan struct{} { return p.open.released }

// RecordEvent counts one event towards IsFull.
func (p *Pipeline) RecordEvent() { p.open.eventCount++ }

// IsFull reports whether the open batch has MaxEventCount events.
func (p *Pipeline) IsFull() bool { return p.open.eventCount >= MaxEventCount }

// GetSyncDuration returns how long the running sync has taken, or zero if there is none.
func (p *Pipeline) GetSyncDuration(now clock.Time) time.Duration {
	if startedAt := clock.Time(p.startedAt.Load()); startedAt != 0 {
		return now.Sub(startedAt)
	}
	return 0
}

// IsBehind reports whether the disk is too slow for new work.
func (p *Pipeline) IsBehind(now clock.Time) bool {
	return p.IsFull() || p.GetSyncDuration(now) >= MaxDelay || now < clock.Time(p.shedUntil.Load())
}

// TakeBatch follows ApplyWrites, and opens the next batch.
func (p *Pipeline) TakeBatch(now clock.Time, isOverloaded bool) *Batch {
	finalized := p.open
	p.open = &Batch{number: finalized.number + 1, mirrorIndex: finalized.mirrorIndex, released: make(chan struct{})}
	if isOverloaded {
		finalized.syncInterval = OverloadSyncInterval
	}
	finalized.finalizedAt = now
	return finalized
}

// Wake has the open batch committed.
func (p *Pipeline) Wake() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// Run commits batches until ctx ends, which is no error, or until Finalize or the store fails.
func (p *Pipeline) Run(ctx context.Context) error {
	if p.options.RunID != 0 {
		return p.runOverlapping(ctx)
	}
	for pacer := (&clock.Pacer{Clock: p.options.Clock}); ; {
		finalized, err := p.finalizeNext(ctx, pacer)
		if finalized == nil {
			return err
		}
		if err := p.finishBatch(finalized, func() error { return p.makeDurable(finalized) }); err != nil {
			return err
		}
	}
}

// finalizeNext returns no batch if ctx ends or Finalize fails.
func (p *Pipeline) finalizeNext(ctx context.Context, pacer *clock.Pacer) (*Batch, error) {
	select {
	case <-ctx.Done():
	case <-p.wakeup:
	}
	if ctx.Err() != nil || pacer.WaitUntilDue(ctx) != nil {
		return nil, nil //nolint:nilerr // The end of ctx is no error.
	}
	p.Signer.ComputePending() // Without an idle core, the event loop would compute them all.
	finalized, err := p.options.Finalize()
	if err != nil {
		return nil, err
	}
	if finalized.needsSync {
		pacer.Interval = finalized.syncInterval
		pacer.RecordRound(finalized.finalizedAt)
	}
	return finalized, nil
}

func (p *Pipeline) makeDurable(finalized *Batch) error {
	if !finalized.needsSync {
		// A deposed leader must not release even a batch without writes.
		return p.options.Store.Confirm()
	}
	return p.options.Store.Sync()
}

// finishBatch releases finalized after awaitDurable, which returns the result of makeDurable.
func (p *Pipeline) finishBatch(finalized *Batch, awaitDurable func() error) error {
	if finalized.needsSync {
		p.startedAt.Store(int64(finalized.finalizedAt))
	}
	if err := awaitDurable(); err != nil {
		return err
	}
	if finalized.needsSync {
		now := p.options.Clock.Now()
		duration := now.Sub(finalized.finalizedAt)
		p.options.ObserveDuration(duration.Seconds())
		if duration >= MaxDelay {
			// Renewals wait for commits, so they are fresh enough for keys only while the disk is idle.
			p.shedUntil.Store(int64(now.Add(min(2*duration, MaxShedDuration))))
		}
		p.startedAt.Store(0)
		p.options.Mirror.MarkDurable(finalized.mirrorIndex)
	}
	p.releaseBatch(finalized)
	return nil
}

func (p *Pipeline) releaseBatch(finalized *Batch) {
	for _, effect := range finalized.effects {
		effect()
	}
	close(finalized.released)
	for _, receipt := range finalized.receipts {
		p.options.Mirror.NotifyMirrored(finalized.mirrorIndex, receipt.needsQuorum, receipt.notify)
	}
}

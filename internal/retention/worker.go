package retention

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	pollInterval = time.Second
	// Each cycle rewrites the log and the store, so cycles run only cyclesPerPeriod times in a retention period,
	// and at least once in maxCycleInterval.
	cyclesPerPeriod  = 16
	maxCycleInterval = 7 * 24 * time.Hour
	// An erasure that could not delete all its membership records is repeated after a delay that doubles up to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 2 * time.Second, time.Hour
	// prologueRecordLength is how many deletions one record of a snapshot has.
	prologueRecordLength = 64
	// nodeWarningInterval is how often a wait for other nodes' purges is logged.
	nodeWarningInterval = 30 * time.Second
)

// Engine is the part of the engine that decides and records deletions.
type Engine interface {
	// DeleteRecords deletes the membership records of batch durably, and returns those that it must keep for now.
	DeleteRecords(ctx context.Context, batch Batch) (kept []*MembershipRecord, err error)
	// CopyEvents durably signs call events of a room again under new sequence numbers, in order. It does nothing if they
	// are another server's, or the room is not ready.
	CopyEvents(ctx context.Context, roomID string, originals []*event.Event) error
	// FindFinalLiftingStamp returns the stamp before which no silence of a room can apply again, or zero.
	FindFinalLiftingStamp(ctx context.Context, roomID string) (stampUs int64, err error)
	// ListPendingErasures returns the erasures that are not done, and fails unless the server is ready. An erasure
	// that has changed since an earlier call is returned as a new pointer.
	ListPendingErasures() ([]*pb.Erasure, error)
	// GetErasureSignal returns a channel that is readable after an erasure has begun.
	GetErasureSignal() <-chan struct{}
	// FinishErasures confirms those of erasures that have not changed since. One with a time in repeatAt is pending again from then.
	FinishErasures(erasures []*pb.Erasure, repeatAt map[*pb.Erasure]elapsed.Time) error
	// TakeOldestArrivalMs returns the earliest confirmed date of the call events that were stored since the last call, or nil.
	TakeOldestArrivalMs() (*int64, error)
	// SetTimeReference has reference confirm the server's later call events.
	SetTimeReference(reference TimeReference)
}

// Worker runs the cycles of one run of a server.
type Worker struct {
	ServerName string
	// Period is zero if events never expire.
	Period time.Duration
	Store  *store.Store
	Engine Engine
	// CompactLog is mirror.Mirror.Compact.
	CompactLog func(ctx context.Context, prologue [][]byte, filter func([]byte) ([]byte, error)) error
	Clock      clock.Clock
	Logger     *slog.Logger
	// ConfirmedClock decides which membership records with a confirmed date have expired, and ElapsedClock which others have.
	ConfirmedClock ConfirmedClock
	ElapsedClock   *elapsed.Clock
	// NewGroupPurgeCheck is node.Leadership.NewPurgeCheck, or nil on a single node.
	NewGroupPurgeCheck func(ctx context.Context) (store.PurgeCheck, error)

	// purged has the erasures that are done on this node, and wait for the others, oldest first. That wait is logged at warnAt.
	purged []purgedErasures
	warnAt clock.Time
	// boundedArrival is the latest arrival for which this run has stored a bound.
	boundedArrival elapsed.Time
	isIndexed      bool
	// unfinished is the result of the last sweep.
	unfinished map[*pb.Erasure]bool
	retryDelay time.Duration
	retryAt    clock.Time
	// earlySweepDelay is the last delay of scheduleEarlySweep, which chose it at earlySweepScheduledAt.
	earlySweepDelay       time.Duration
	earlySweepScheduledAt clock.Time
}

// purgedErasures are those of one cycle, with the check of that cycle's purge.
type purgedErasures struct {
	erasures        []*pb.Erasure
	restrictionEnds map[*pb.Erasure]elapsed.Time
	checkPurge      store.PurgeCheck
}

// Run returns nil when ctx ends. It logs and retries a cycle that fails, because every step can be repeated.
func (w *Worker) Run(ctx context.Context) error {
	for delay := pollInterval; clock.WaitForSignal(ctx, w.Clock, w.Engine.GetErasureSignal(), delay) == nil; {
		err := w.runCycle(ctx)
		if err == nil {
			err = w.finishErasures(ctx)
		}
		_, isRefusal := errors.AsType[*apierror.Error](err)
		if err == nil || isRefusal || ctx.Err() != nil {
			delay = pollInterval
			continue
		}
		delay = min(2*delay, maxRetryDelay)
		w.Logger.Error("deleting expired or erased stays failed", "error", err)
	}
	return nil
}

// runCycle does what is due: a sweep, a compaction of the log and a purge.
func (w *Worker) runCycle(ctx context.Context) error {
	pending, err := w.Engine.ListPendingErasures()
	if err != nil {
		return err
	}
	for _, purged := range w.purged {
		pending = slices.DeleteFunc(pending, func(erasure *pb.Erasure) bool { return slices.Contains(purged.erasures, erasure) })
	}
	now, isBehind, err := w.ConfirmedClock.advance(ctx, w.Clock, w.Store)
	if err != nil {
		return err
	}
	w.Engine.SetTimeReference(w.ConfirmedClock.reference)
	if err := w.boundArrivals(); err != nil {
		return err
	}
	if isBehind && w.Period != 0 {
		w.Logger.Warn("no mirror confirms the wall clock, so stays expire by an earlier time", "confirmed_time", now, "wall_time", w.Clock.WallTime())
	}
	if err := w.continueMigration(ctx, len(pending) > 0); err != nil {
		return err
	}
	s, err := w.planSweep(pending, now)
	if err != nil {
		return err
	}
	isSweepDue := s.expiredBeforeMs != 0 || len(s.erasures) > 0
	if isSweepDue {
		if err := s.run(ctx); err != nil {
			return err
		}
	}
	if err := w.compactLog(ctx); err != nil || !isSweepDue {
		return err
	}
	batch := w.Store.NewBatch()
	if s.expiredBeforeMs != 0 {
		batch.PutSweepTime(s.now)
	}
	// An erasure needs a purge even if this sweep deleted nothing, because an earlier run may have deleted its
	// events and crashed before this point.
	if s.deletedCount > 0 || len(s.erasures) > 0 && len(pending) > len(s.unfinished) {
		batch.RequestScopedPurge()
	}
	if err := errors.Join(w.Store.Apply(batch), w.Store.Sync()); err != nil {
		return err
	}
	if s.deletedCount > 0 {
		w.Logger.Info("deleted expired or erased stays", "stay_count", s.deletedCount)
	}
	if len(s.erasures) == 0 {
		return nil
	}
	checkPurge, err := w.waitForPurge(ctx)
	if err != nil {
		return err
	}
	w.retryDelay = min(max(2*w.retryDelay, minRetryDelay), maxRetryDelay)
	if len(w.unfinished) == 0 {
		w.retryDelay = minRetryDelay
	}
	w.unfinished, w.retryAt = s.unfinished, w.Clock.Now().Add(w.retryDelay)
	if len(w.purged) == 0 {
		w.warnAt = w.Clock.Now().Add(nodeWarningInterval)
	}
	if finished := slices.DeleteFunc(pending, func(erasure *pb.Erasure) bool { return s.unfinished[erasure] }); len(finished) > 0 {
		w.purged = append(w.purged, purgedErasures{finished, s.restrictionEnds, checkPurge})
	}
	return nil
}

// continueMigration indexes the events of an earlier release for up to pollInterval in each cycle, or with isUrgent to the end.
func (w *Worker) continueMigration(ctx context.Context, isUrgent bool) (err error) {
	for deadline := w.Clock.Now().Add(pollInterval); !w.isIndexed && err == nil && (isUrgent || w.Clock.Now() < deadline); {
		w.isIndexed, err = store.ContinueMigration(w.Store)
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// finishErasures confirms those of w.purged whose membership records no node's files can have. It does not wait, so a node that is down
// delays no other deletion.
func (w *Worker) finishErasures(ctx context.Context) error {
	for len(w.purged) > 0 {
		oldest := w.purged[0]
		isDone, addresses, err := oldest.checkPurge(ctx)
		if len(addresses) > 0 && w.Clock.Now() >= w.warnAt {
			w.warnAt = w.Clock.Now().Add(nodeWarningInterval)
			w.Logger.Warn("an erasure is not confirmed, because these nodes have not reported their purge; start, upgrade or remove them", "nodes", addresses)
		}
		if !isDone {
			return err
		}
		w.purged, w.warnAt = w.purged[1:], w.Clock.Now().Add(nodeWarningInterval)
		if err := w.Engine.FinishErasures(oldest.erasures, oldest.restrictionEnds); err != nil {
			return err
		}
	}
	return nil
}

func (w *Worker) planSweep(pending []*pb.Erasure, now time.Time) (*sweep, error) {
	s := &sweep{
		store: w.Store, engine: w.Engine, now: now, elapsedNow: w.ElapsedClock.PeekTimeAt(w.Clock.Now()),
		erasures: map[string]map[UserHash]*pb.Erasure{}, unfinished: map[*pb.Erasure]bool{}, restrictionEnds: map[*pb.Erasure]elapsed.Time{},
	}
	if w.Clock.Now() >= w.retryAt || slices.ContainsFunc(pending, func(erasure *pb.Erasure) bool { return !w.unfinished[erasure] }) {
		for _, erasure := range pending {
			if s.erasures[erasure.Origin] == nil {
				s.erasures[erasure.Origin] = map[UserHash]*pb.Erasure{}
			}
			s.erasures[erasure.Origin][UserHash(erasure.UserHash)] = erasure
		}
	}
	if w.Period == 0 {
		return s, nil
	}
	if err := w.scheduleEarlySweep(now); err != nil {
		return nil, err
	}
	sweptAt, err := w.Store.ReadSweepTime()
	if err == nil && s.now.Sub(sweptAt).Abs() >= w.getCycleInterval() {
		s.expiredBeforeMs = s.now.Add(-w.Period).UnixMilli()
		s.arrivedBefore, err = w.computeArrivedBefore(s.expiredBeforeMs)
		s.maxConfirmedAtMs = max(w.ConfirmedClock.counted.UnixMilli(), w.Clock.WallTime().UnixMilli()) + w.Period.Milliseconds()
	}
	return s, err
}

func (w *Worker) getCycleInterval() time.Duration {
	return min(w.Period/cyclesPerPeriod, maxCycleInterval)
}

// scheduleEarlySweep backdates the stored sweep time if an event has arrived that had expired by then. The delay doubles
// while such events keep arriving, so that a peer cannot cause a sweep in every cycle.
func (w *Worker) scheduleEarlySweep(now time.Time) error {
	oldestMs, err := w.Engine.TakeOldestArrivalMs()
	if oldestMs == nil {
		return err
	}
	sweptAt, err := w.Store.ReadSweepTime()
	if err != nil || *oldestMs >= sweptAt.Add(-w.Period).UnixMilli() {
		return err
	}
	delay := minRetryDelay
	if w.Clock.Now().Sub(w.earlySweepScheduledAt) < 2*maxRetryDelay {
		delay = min(max(2*w.earlySweepDelay, minRetryDelay), maxRetryDelay)
	}
	backdated := now.Add(delay - w.getCycleInterval())
	if !backdated.Before(sweptAt) {
		return nil
	}
	w.earlySweepDelay, w.earlySweepScheduledAt = delay, w.Clock.Now()
	batch := w.Store.NewBatch()
	batch.PutSweepTime(backdated)
	return w.Store.Apply(batch)
}

// waitForPurge returns once this node has served the synced purge requests. The result checks them on every node.
func (w *Worker) waitForPurge(ctx context.Context) (store.PurgeCheck, error) {
	local := w.Store.NewPurgeCheck()
	if w.NewGroupPurgeCheck == nil {
		return local, local.Wait(ctx, w.Clock)
	}
	group, err := w.NewGroupPurgeCheck(ctx)
	if err != nil {
		return nil, err
	}
	return group, local.Wait(ctx, w.Clock)
}

// compactLog removes the deleted events from the mirrored log, if there are any. The new log begins with the
// deleted ranges, so that a replay does not wait for the missing sequence numbers.
func (w *Worker) compactLog(ctx context.Context) error {
	token, err := w.Store.BeginLogCompaction()
	if token == nil || err != nil {
		return err
	}
	filter := logFilter{store: w.Store, serverName: w.ServerName, deletions: map[string][]*stream.Deletion{}}
	var encoded []*pb.StreamDeletion
	err = w.Store.ScanDeletions(func(roomID string, deletion *stream.Deletion) {
		if deletion.Stream.Origin == w.ServerName {
			filter.deletions[roomID], encoded = append(filter.deletions[roomID], deletion), append(encoded, deletion.Encode(roomID))
		}
	})
	var prologue [][]byte
	for chunk := range slices.Chunk(encoded, prologueRecordLength) {
		payload, encodeError := proto.Marshal(&pb.LogRecord{Deletions: chunk})
		prologue, err = append(prologue, commit.SplitLogRecord(payload)...), errors.Join(err, encodeError)
	}
	if err != nil {
		return err
	}
	if err := w.CompactLog(ctx, prologue, filter.filterRecord); err != nil {
		return err
	}
	return w.Store.FinishLogCompaction(token)
}

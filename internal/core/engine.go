// Package core is the state machine of one run of a server: its rooms, rosters, leases and the
// replication of them.
//
// One event loop owns all state (loop.go). Each input (a device message, a peer message, a request or a tick) runs in
// a turn: it steps the state machines, and their effects go into the open batch. Package commit releases a batch's
// effects only when its writes are durable. So nothing is acknowledged, shown or sent before it is durable, and a
// renewal follows the events that it covers. Signature checks, key routing and the jobs of package graph run outside the loop.
//
// When the store fails, memory is ahead of the disk. The engine then releases nothing more and Run
// returns; the server starts a new Engine, exactly as after a crash.
package core

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/resync"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// tickInterval is the resolution of every timer of the engine.
	tickInterval = 100 * time.Millisecond
	// retryDelay is the hint in retryable errors.
	retryDelay = 500 * time.Millisecond
)

// Mirror copies the log to other servers.
type Mirror interface {
	commit.Mirror
	// GetLogStatus reports whether the disk may have lost records of earlier runs.
	GetLogStatus() mirror.LogStatus
	// RecordLoss adds to batch that later runs must report a loss.
	RecordLoss(batch *store.Batch)
	// RecordLostEvent reports an own event that the disk lacked, so that the server can wait for its mirrors.
	RecordLostEvent(createdAt time.Time)
	// ClearLoss adds to batch that no live membership depends on lost records any more.
	ClearLoss(batch *store.Batch)
}

// Limits are the operator's bounds on use.
type Limits = admission.Limits

// Options are the dependencies of an Engine.
type Options struct {
	ServerName  string
	Incarnation event.Incarnation
	// StartedAt is when devices could first reach the server. Their grace period counts from it.
	StartedAt clock.Time
	// MajorityStartedAt is that of recovery.Options.
	MajorityStartedAt clock.Time
	GetSigningKey     func() ed25519.PrivateKey
	Directory         *directory.Holder
	Store             *store.Store
	Mirror            Mirror
	// GetLogDepth is nil, or mirror.Mirror.GetDepth.
	GetLogDepth func() uint64
	// HasOtherNodes is set if another node takes over when this one stalls.
	HasOtherNodes bool
	// InheritedLeases is the previous leader's after a failover, and otherwise nil. The store must then have every event of the earlier runs.
	InheritedLeases *pb.LeaseUpdate
	// GetPublishedRoom, which needs InheritedLeases, returns what the previous leader showed of other servers in a room, or nil.
	GetPublishedRoom func(roomID string) *pb.RoomUpdate
	// Preloaded, unless it is zero, has rooms of Store that need no load.
	Preloaded preload.Rooms
	// RequireLink keeps a link to peer up until release is called. It must not block.
	RequireLink func(peer string) (release func())
	// CheckQuarantine is nil, or returns why the user may not join the room or its call now. It must not block.
	CheckQuarantine func(roomID, userID string) error
	// KeepsVersion2 is set only by tests that need the rooms of release 0.3. The engine then creates version 2 and signs no upgrade.
	KeepsVersion2 bool
	// ListMarkDigests returns the keys of EdgeBatch.resume_probes that can stand for a device.
	ListMarkDigests func(userID, deviceID string) []uint32
	// GraphTuning is nil outside tests and the simulation.
	GraphTuning *graph.Tuning
	Limits      Limits
	Clock       clock.Clock
	// ElapsedClock continues from the checkpoint of Store.
	ElapsedClock *elapsed.Clock
	Logger       *slog.Logger
	Metrics      *Metrics
}

// Engine is one run of a server. Its exported methods are safe for concurrent use.
type Engine struct {
	// Service has the requests of the API.
	*requests.Service
	options Options
	lanes   [laneCount]chan *task
	// stopped is closed when the event loop has ended, and err is then constant.
	stopped      chan struct{}
	pipeline     *commit.Pipeline
	elapsedClock *elapsed.Clock

	// The fields below, and everything reachable from them, belong to the event loop.
	err error
	// now is read once for each turn.
	now      clock.Time
	recovery *recovery.Machine
	// unloadedFetchMarkers has the stored fetch markers of the rooms that are not loaded. It is nil until the first load.
	unloadedFetchMarkers map[string][]*pb.FetchMarker
	// readinessChanged is closed and replaced when requireReady or requireRosters may have stopped failing.
	readinessChanged chan struct{}

	rooms map[string]*room
	// loads has the rooms that are not in rooms yet.
	loads map[string]*roomLoad
	// revokedUnitCounts is what this run has taken beyond each room's hard limit.
	revokedUnitCounts map[store.RoomHash]int
	graphs            *graph.Pool
	// waiting has the queue of each busy room.
	waiting map[string][]func()
	// timedRooms may have work for a later tick.
	timedRooms map[*room]struct{}
	// joiningRooms have a bootstrap that waits for replication.Machine.ConfirmBootstrap.
	joiningRooms map[*room]struct{}

	replication *replication.Machine
	peers       map[string]*peer

	calls         *call.Machine
	edges         map[*call.Edge]*EdgeLink
	requestHooks  requests.Hooks
	accounts      *account.Table
	erasures      *account.Erasures
	resync        *resync.Table
	timeReference retention.TimeReference

	outages        *roomsync.Outages
	storedSilences store.PeerSilences
	// nextSilencesWriteAt is in the future after a slow commit.
	nextSilencesWriteAt clock.Time
	// request is the API request that runRequest is attempting.
	request      roomsync.Request
	nextUnloadAt clock.Time
	// checkpointsRequestedAt is the time of requestCheckpoints, or zero.
	checkpointsRequestedAt, nextCheckpointAt clock.Time
	// retainedRoomCount is the rooms that the last unloading during the replay has left.
	retainedRoomCount int
}

// NewIncarnation draws the identifier of one run.
func NewIncarnation() (incarnation event.Incarnation) {
	rand.Read(incarnation[:])
	return incarnation
}

// New loads the active rooms and gives each local entry an overdue lease. It fails if the store
// cannot be read. The Engine is not ready before MarkRecovered. Run or Close must return before the store is closed.
func New(options Options) (*Engine, error) {
	e := &Engine{
		options:      options,
		elapsedClock: options.ElapsedClock,
		stopped:      make(chan struct{}),
		now:          options.Clock.Now(),
		recovery:     recovery.New(recovery.Options{StartedAt: options.StartedAt, MajorityStartedAt: options.MajorityStartedAt, Inherited: decodeTimeline(options.InheritedLeases)}),
		rooms:        make(map[string]*room),
		timedRooms:   make(map[*room]struct{}),
		joiningRooms: make(map[*room]struct{}),
		peers:        make(map[string]*peer),
		edges:        make(map[*call.Edge]*EdgeLink),

		readinessChanged:  make(chan struct{}),
		revokedUnitCounts: make(map[store.RoomHash]int),
		loads:             make(map[string]*roomLoad),
		waiting:           make(map[string][]func()),
	}
	e.nextCheckpointAt = e.now.Add(maxCheckpointInterval)
	e.pipeline = e.newPipeline()
	e.graphs = e.newGraphPool()
	pendingRemovals, err := options.Store.ListPendingRemovals()
	if err != nil {
		return nil, fmt.Errorf("load pending removals: %w", err)
	}
	e.calls = call.New(call.Options{
		ServerName: options.ServerName, StartedAt: options.StartedAt, Limits: options.Limits, InheritedLeases: options.InheritedLeases,
		PendingRemovals: pendingRemovals, Host: callHost{e}, Recovery: e.recovery, IsProbed: e.isProbed,
	})
	if err := e.loadOutages(); err != nil {
		return nil, err
	}
	e.options.InheritedLeases = nil // It has an element for each membership.
	e.replication = replication.New(replication.Options{
		ServerName: options.ServerName, Incarnation: options.Incarnation, StartedAt: options.StartedAt, TickInterval: tickInterval,
		GetSigningKey: options.GetSigningKey, Directory: options.Directory, GetQueuedSize: e.getQueuedSize,
		ServerStartedAt: e.recovery.GetTimeline().StartedAt,
	})
	rules, err := options.Store.ListAccessRules()
	if err != nil {
		return nil, fmt.Errorf("load access rules: %w", err)
	}
	erasures, err := options.Store.ListErasures()
	if err != nil {
		return nil, fmt.Errorf("load erasures: %w", err)
	}
	e.accounts = account.New(account.Options{
		Host: requestHost{e}, Pipeline: e.pipeline, Clock: options.Clock, RowCache: options.Store.GetRowCache(),
		MaxRoomsPerUser: options.Limits.MaxRoomsPerUser, GetLogDepth: options.GetLogDepth,
		EnforceAccess: func(userID string) { e.calls.RecheckUser(userID); e.calls.DisconnectDeniedDevices(userID) },
	}, rules)
	e.erasures = account.NewErasures(account.ErasureOptions{ServerName: options.ServerName, Directory: options.Directory, Replication: e.replication, Pipeline: e.pipeline}, erasures)
	e.Service, e.requestHooks = requests.New(requests.Options{
		ServerName: options.ServerName, Host: requestHost{e}, Calls: e.calls, Accounts: e.accounts, Erasures: e.erasures, Pipeline: e.pipeline, Clock: options.Clock,
		GetSigningKey: options.GetSigningKey,
	})
	e.startLoop()
	if err := e.loadActiveRooms(); err != nil {
		e.Close()
		return nil, fmt.Errorf("load rooms: %w", err)
	}
	_ = e.stage(func() error { e.startResync(); e.stepRecovery(recovery.Loaded{}); return nil }) // Run reports a failure.
	return e, nil
}

// Run commits batches and runs the timers until ctx ends or the store fails, which is the only
// error. It then fails every waiting request.
func (e *Engine) Run(ctx context.Context) error {
	tickContext, stopTicks := context.WithCancel(ctx)
	var ticker sync.WaitGroup
	ticker.Go(func() {
		for e.options.Clock.Sleep(tickContext, tickInterval) == nil {
			_ = e.update(e.runTimers) // The pipeline reports a failure.
		}
	})
	err := e.pipeline.Run(ctx)
	if err != nil {
		e.Fail(err)
		<-e.stopped
		err = e.err
	}
	stopTicks()
	ticker.Wait()
	e.Close()
	return err
}

// Close stops the engine and its jobs. A second call has no effect.
func (e *Engine) Close() {
	_ = e.stage(func() error { // It may have stopped already.
		e.stop(apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "server %s is shutting down", e.options.ServerName))
		return nil
	})
	<-e.stopped
	e.graphs.Close()
}

// await runs change in a turn, and returns once all that it saw or wrote is durable.
func (e *Engine) await(ctx context.Context, change func() error) error {
	var released <-chan struct{}
	err := e.updateWhenIdle(ctx, readLane, func() error {
		released = e.pipeline.GetReleased()
		return change()
	})
	if err != nil {
		return err
	}
	return e.waitForSignal(ctx, released)
}

func (e *Engine) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	_, err := receive(ctx, e, signal)
	return err
}

// receive reads from channel, unless ctx ends or the engine stops first.
func receive[Value any](ctx context.Context, e *Engine, channel <-chan Value) (value Value, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-e.stopped:
		return value, e.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// NewStorageError returns what callers are told while the store is failing.
func NewStorageError(cause error) error {
	if _, isReportable := errors.AsType[*apierror.Error](cause); isReportable {
		return cause
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_STORAGE_FAILED, time.Second, "the server's storage has failed: %v", cause)
}

// Fail stops the engine because the store failed outside it.
func (e *Engine) Fail(cause error) {
	_ = e.stage(func() error { e.checkStore(cause); return nil }) // It may have stopped already.
}

// checkStore stops the engine if err, from the store, is not nil. The caller may carry on with a
// zero result, since nothing that it does afterwards is written or released.
func (e *Engine) checkStore(err error) {
	if err != nil {
		e.stop(NewStorageError(err))
	}
}

func (e *Engine) stop(cause error) {
	if e.err == nil {
		e.err = cause
	}
}

// runTimers does the work that only the passing of time causes. Leases and renewals are in seal.
func (e *Engine) runTimers() error {
	e.storeDueCheckpoint()
	e.replication.Tick()
	e.advanceSilences()
	e.advanceResync()
	e.executeEffects()
	for _, timed := range slices.Collect(maps.Keys(e.timedRooms)) {
		// The deletion comes first, because a request that one timer resumes can start another with markTimed.
		delete(e.timedRooms, timed)
		if e.runRoomTimers(timed) {
			e.markTimed(timed)
		}
		e.migrateRoom(timed)
	}
	if e.now >= e.nextUnloadAt {
		e.executeEffects()
		e.nextUnloadAt = e.now.Add(idleTimeout / 4)
		e.unloadIdleRooms()
		e.accounts.ClearRoomCounts()
	}
	e.graphs.RunTimers()
	e.calls.Tick()
	e.executeEffects()
	e.advanceRecovery()
	return nil
}

// runRoomTimers reports whether the room still has a timer.
func (e *Engine) runRoomTimers(r *room) bool {
	isBehind := e.advanceRevocations(r) || r.control.HasWork()
	if isBehind {
		r.control.SearchProofs()
		e.applyGraphUpdate(r)
	}
	isSyncing := e.advanceSync(r)
	return e.advanceEntryMarker(r) || isSyncing || isBehind
}

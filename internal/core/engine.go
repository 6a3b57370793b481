// Package core is the state machine of one run of a server: its rooms, rosters, leases and the
// replication of them.
//
// One event loop owns all state (loop.go). Each input (a device message, a peer message, a request or a tick) runs in
// an iteration: it steps the state machines, and their effects go into the open batch. Package commit releases a batch's
// effects only when its writes are durable. So nothing is acknowledged, shown or sent before it is durable, and a
// renewal follows the events that it covers. Signature checks, key routing and the jobs of package graph run outside the loop.
//
// When the store fails, memory is ahead of the disk. The engine then releases nothing more and Run
// returns; the server starts a new Engine, exactly as after a crash.
package core

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/panics"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/resync"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// tickInterval is the resolution of every timer of the engine.
	tickInterval = 100 * time.Millisecond
)

// Mirror copies the log to other servers.
type Mirror interface {
	commit.Mirror
	rooms.LossRecorder
	// IsBehind reports whether the log grows faster than the mirrors acknowledge it. It must not block.
	IsBehind() bool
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
	// IsAwaitingNode, which may be nil, prolongs the first catch-up while another node may return writes that the store lacks.
	// It must be true before StartedAt.
	IsAwaitingNode func(now clock.Time) bool
	GetSigningKey  func() ed25519.PrivateKey
	Directory      *directory.Holder
	Store          *store.Store
	Mirror         Mirror
	// GetLogDepth is nil, or mirror.Mirror.GetDepth.
	GetLogDepth func() (depth uint64, isAcknowledged bool)
	// HasOtherNodes is set if another node takes over when this one stalls.
	HasOtherNodes bool
	// InheritedLeases is the previous leader's after a failover, and otherwise nil. The store must then have every event of the earlier runs.
	InheritedLeases *pb.LeaseUpdate
	// LeaseReplica is nil, or replaces the list in InheritedLeases. The engine then serves before it has adopted its rooms, unless a grace period runs.
	LeaseReplica call.LeaseReplica
	// GetPublishedRoom, which needs InheritedLeases, returns what the previous leader showed of other servers in a room, or nil.
	GetPublishedRoom func(roomID string) *pb.RoomUpdate
	// Preloaded, unless it is zero, has the active rooms of Store.
	Preloaded preload.Rooms
	// RequireLink keeps a link to peer up until release is called. It must not block.
	RequireLink func(peer string) (release func())
	// CheckQuarantine is nil, or returns why the user may not join the room or its call now. It must not block.
	CheckQuarantine func(roomID, userID string) error
	// KeepsVersion2 is set only by tests that need stored rooms of version 2. The engine then creates version 2 and signs no upgrade.
	KeepsVersion2 bool
	// ComputeMarkDigest returns the key of EdgeBatch.resume_probes that stands for a device.
	ComputeMarkDigest func(userID, deviceID string) uint32
	// Panics is that of the process's earlier engines, which have all stopped.
	Panics *panics.Table
	// DescribeRequest is nil, or returns the user ID and the procedure of an API request. procedure is empty for any other ctx.
	DescribeRequest func(ctx context.Context) (userID, procedure string)
	// AdoptionDelay is zero outside the simulation, where it stands for the time that a large server needs to reach a deferred room.
	AdoptionDelay time.Duration
	// BeforeJoin is nil outside the simulation, where it takes the time that a slow event loop needs for a Join.
	BeforeJoin func()
	// BeforeIteration is the same for each iteration.
	BeforeIteration func()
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
	// stopped is closed when the event loop has ended, and loop.Err is then constant.
	stopped chan struct{}
	// takeover runs completeTakeover.
	takeover sync.WaitGroup
	// senders has the *sender of each senderKey whose link is up.
	senders sync.Map
	// isGraceOver is that of the last finalisation. Most resumes of a grace period find their memberships, and read no rows.
	isGraceOver atomic.Bool
	// isCommitting is set by Run.
	isCommitting atomic.Bool
	// replayWindow belongs to the caller of Replay.
	replayWindow replayWindow

	// The fields below, and everything reachable from them, belong to the event loop.
	loop     *loopstate.State
	rooms    *rooms.Table
	recovery *recovery.Machine

	graphs *graph.Pool
	// taskDuration is the time after which a task of several iterations starts no further one.
	taskDuration time.Duration

	replication *replication.Machine
	peers       map[string]*peer
	// nextBacklogCheckAt is when checkRestrictionBacklogs reads the links again.
	nextBacklogCheckAt clock.Time

	calls        *call.Machine
	edges        map[*call.Edge]*EdgeLink
	peerPriority peerPriority
	batchLimit   batchLimit
	resumeCost   resumeCost
	expiredRows  expiredRows
	requestHooks requests.Hooks
	accounts     *account.Table
	erasures     *account.Erasures
	resync       *resync.Table

	outages  *roomsync.Outages
	silences silenceWriter
	// adoptedAt is the last iteration of adoptionLane.
	adoptedAt clock.Time
}

// NewIncarnation draws the identifier of one run.
func NewIncarnation() (incarnation event.Incarnation) {
	rand.Read(incarnation[:])
	return incarnation
}

// New loads the active rooms and gives each local entry an overdue lease. It fails if the store
// cannot be read. The Engine is not ready before MarkRecovered. Run or Close must return before the store is closed.
func New(options Options) (*Engine, error) {
	options.Panics = cmp.Or(options.Panics, &panics.Table{})
	e := &Engine{
		options:  options,
		loop:     loopstate.New(options.Store, options.Clock, options.ElapsedClock),
		stopped:  make(chan struct{}),
		recovery: recovery.New(recovery.Options{StartedAt: options.StartedAt, MajorityStartedAt: options.MajorityStartedAt, Inherited: options.InheritedLeases}),
		peers:    make(map[string]*peer),
		edges:    make(map[*call.Edge]*EdgeLink),
	}
	e.loop.Pipeline = e.newPipeline()
	e.graphs = e.newGraphPool()
	pendingRemovals, err := options.Store.ListPendingRemovals()
	if err != nil {
		return nil, fmt.Errorf("load pending removals: %w", err)
	}
	hasSkippedGrace, err := options.Store.HasSkippedGrace()
	if err != nil {
		return nil, fmt.Errorf("load the state of the grace periods: %w", err)
	}
	active := options.Preloaded
	if e.options.Preloaded.ByID, e.options.Preloaded.JoinRecords = nil, nil; active.ByID == nil {
		if active, err = preload.ListRooms(options.Store); err != nil {
			return nil, fmt.Errorf("list the active rooms: %w", err)
		}
	}
	if e.outages, err = e.silences.loadOutages(e); err != nil {
		return nil, err
	}
	e.replication = replication.New(replication.Options{
		ServerName: options.ServerName, Incarnation: options.Incarnation, StartedAt: options.StartedAt, TickInterval: tickInterval,
		GetSigningKey: options.GetSigningKey, GetWallTime: options.Clock.WallTime, Directory: options.Directory, GetQueuedSize: e.getQueuedSize, GetEventAllowance: e.getEventAllowance,
		IsBehind: func(p *replication.Peer) bool {
			return e.calls.IsOverloaded() || e.rooms.Deferred.Count() > 0 || e.peerPriority.lateAt[p.Name] != 0
		},
		HasKnownLoss:    func() bool { return e.rooms.GetLogStatus() == recovery.LogTruncated },
		ServerStartedAt: e.recovery.GetStartTime(), CreatedAt: options.Clock.Now(),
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
		State:           e.loop,
		MaxRoomsPerUser: options.Limits.MaxRoomsPerUser, GetLogDepth: options.GetLogDepth,
		EnforceAccess: func(userID string) {
			e.calls.RecheckUser(userID)
			e.calls.DisconnectDeniedDevices(userID)
			e.rooms.Listings.NotifyUser(userID, store.RoomHash{})
		},
	}, rules)
	e.erasures = account.NewErasures(account.ErasureOptions{ServerName: options.ServerName, Directory: options.Directory, Replication: e.replication, Pipeline: e.loop.Pipeline, Logger: options.Logger}, erasures)
	e.rooms = rooms.New(rooms.Options{
		State: e.loop, ServerName: options.ServerName, Incarnation: options.Incarnation, GetSigningKey: options.GetSigningKey, Directory: options.Directory,
		Mirror: options.Mirror, GetPublishedRoom: options.GetPublishedRoom, CheckQuarantine: options.CheckQuarantine, KeepsVersion2: options.KeepsVersion2,
		CheckResync: func(r *replication.Room) error { return e.resync.CheckRoom(r) },
		Logger:      options.Logger, Metrics: rooms.Metrics{StoredEvents: options.Metrics.storedEvents, ShedJoins: options.Metrics.shedJoins, RefusedEvents: options.Metrics.refusedEvents},
		Graphs: e.graphs, Prefetcher: preload.NewPrefetcher(options.Store, e.graphs, active), Recovery: e.recovery, Replication: e.replication, Outages: e.outages, Accounts: e.accounts, Erasures: e.erasures,
	}, call.Options{
		ServerName: options.ServerName, StartedAt: options.StartedAt, Limits: options.Limits, InheritedLeases: options.InheritedLeases, LeaseReplica: options.LeaseReplica,
		PendingRemovals: pendingRemovals, HasSkippedGrace: hasSkippedGrace, IsProbed: e.isProbed,
	})
	e.calls = e.rooms.Calls
	if err := loadDerivedTables(e); err != nil {
		return nil, err
	}
	e.options.InheritedLeases = nil // It has an element for each membership.
	e.Service, e.requestHooks = requests.New(e.rooms, requestHost{e})
	e.rooms.Deferred.SetRooms(active)
	isDeferring := options.LeaseReplica != nil && options.GetPublishedRoom != nil && e.loop.Now >= e.recovery.GetGraceEndTime()
	e.startLoop()
	if isDeferring {
		e.takeover.Go(e.completeTakeover)
	} else if err := e.loadActiveRooms(); err != nil {
		e.Close()
		return nil, fmt.Errorf("load rooms: %w", err)
	}
	_ = e.stage(func() error { e.startResync(); e.recovery.MarkLoaded(e.loop.Now); return nil }) // Run reports a failure.
	return e, nil
}

// Run commits batches and runs the timers until ctx ends, the store fails or the event loop panics. The last two are
// errors. It then fails every waiting request.
func (e *Engine) Run(ctx context.Context) error {
	e.isCommitting.Store(true)
	tickContext, stopTicks := context.WithCancel(ctx)
	var ticker sync.WaitGroup
	ticker.Go(func() {
		for clock.WaitForTick(tickContext, e.options.Clock, tickInterval) == nil {
			_ = e.update(e.runTimers) // The pipeline reports a failure.
		}
	})
	err := e.loop.Pipeline.Run(ctx)
	if err != nil {
		e.Fail(err)
		<-e.stopped
		err = e.loop.Err
	}
	stopTicks()
	ticker.Wait()
	e.Close()
	return err
}

// Close stops the engine and its jobs. A second call has no effect.
func (e *Engine) Close() {
	_ = e.stage(func() error { // It may have stopped already.
		e.loop.Stop(apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "server %s is shutting down", e.options.ServerName))
		return nil
	})
	<-e.stopped
	e.takeover.Wait()
	e.graphs.Close()
}

// await runs change in an iteration, and returns once all that it saw or wrote is durable.
func (e *Engine) await(ctx context.Context, change func() error) error {
	var released <-chan struct{}
	err := e.updateWhenIdle(ctx, readLane, func() error {
		released = e.loop.Pipeline.GetReleased()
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
		return value, e.loop.Err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// Fail stops the engine because the store failed outside it.
func (e *Engine) Fail(cause error) {
	_ = e.stage(func() error { e.loop.CheckStore(cause); return nil }) // It may have stopped already.
}

// runTimers does the work that only the passing of time causes. Leases and renewals are in finalizeBatch.
func (e *Engine) runTimers() error {
	e.loop.StoreDueCheckpoint()
	e.replication.Tick()
	e.silences.advanceSilences(e)
	e.advanceResync()
	e.Guests.Tick()
	e.executeEffects()
	e.rooms.RunTimedRooms()
	if e.loop.Now >= e.rooms.NextUnloadAt {
		e.executeEffects()
		e.rooms.NextUnloadAt = e.loop.Now.Add(rooms.IdleTimeout / 4)
		e.rooms.UnloadIdleRooms()
		e.accounts.ClearRoomCounts()
	}
	e.graphs.RunTimers()
	e.calls.Tick()
	e.executeEffects()
	e.advanceRecovery()
	return nil
}

func (e *Engine) newGraphPool() *graph.Pool {
	options := graph.Options{
		ServerName: e.options.ServerName, Store: e.options.Store, Clock: e.options.Clock, KeyOrder: e.options.Directory, Tuning: e.options.GraphTuning,
		Observe: func(control *graph.Graph) { e.rooms.ObserveGraph(control) }, FlushWrites: e.loop.ApplyWrites, Fail: e.loop.CheckStore,
		RunIteration: func(change func()) {
			_ = e.update(func() error { change(); return nil }) // A stopped engine needs no result.
		},
		IsLinked: func(serverName string) bool { return e.peers[serverName] != nil && e.peers[serverName].link != nil },
	}
	if pool := e.options.Preloaded.Pool; pool != nil {
		pool.SetOptions(options)
		return pool
	}
	return graph.NewPool(options)
}

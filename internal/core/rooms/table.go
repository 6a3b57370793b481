// Package rooms has the core's loaded rooms. A [Table] loads and unloads them, and a [Room] signs, applies and publishes
// events. A Room joins the parts that packages graph, replication, call and roomsync keep of one room, and answers their
// queries. Nothing here touches a link or an edge, and every method must be called from the core's event loop.
package rooms

import (
	"crypto/ed25519"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// LossRecorder is the part of the mirrors that knows whether the disk has lost records.
type LossRecorder interface {
	// GetLogStatus reports whether the disk may have lost records of earlier runs.
	GetLogStatus() mirror.LogStatus
	// RecordLoss adds to batch that later runs must report a loss.
	RecordLoss(batch *store.Batch)
	// RecordLostEvent reports an own event that the disk lacked, so that the server can wait for its mirrors.
	RecordLostEvent(createdAt time.Time)
	// ClearLoss adds to batch that no live membership depends on lost records any more.
	ClearLoss(batch *store.Batch)
}

// Options are the dependencies of a Table. core.Options describes those that it has too.
type Options struct {
	*loopstate.State
	ServerName       string
	Incarnation      event.Incarnation
	GetSigningKey    func() ed25519.PrivateKey
	Directory        *directory.Holder
	Mirror           LossRecorder
	GetPublishedRoom func(roomID string) *pb.RoomUpdate
	CheckQuarantine  func(roomID, userID string) error
	// CheckResync fails while a peer may have events of the room that this server has lost.
	CheckResync   func(*replication.Room) error
	KeepsVersion2 bool
	Logger        *slog.Logger
	Metrics       Metrics
	Graphs        *graph.Pool
	Prefetcher    *preload.Prefetcher
	Recovery      *recovery.Machine
	Replication   *replication.Machine
	Outages       *roomsync.Outages
	Accounts      *account.Table
	Erasures      *account.Erasures
}

// Metrics are the counters that a Table increments.
type Metrics struct {
	StoredEvents, ShedJoins prometheus.Counter
	RefusedEvents           *prometheus.CounterVec
}

// Table is the rooms of one run of a server.
type Table struct {
	Options
	derivedTables
	Calls      *call.Machine
	KeyRetirer KeyRetirer
	// unloadedFetchMarkers has the stored fetch markers of the rooms that are not loaded. It is nil until the first load.
	unloadedFetchMarkers map[string][]*pb.FetchMarker
	// ReadinessChanged is closed and replaced when CheckReady or Room.RequireRoster may have stopped failing.
	ReadinessChanged chan struct{}
	Loaded           map[string]*Room
	// Loads has the rooms that are not in Loaded yet.
	Loads map[string]bool
	// Deferred has the active rooms that are in neither.
	Deferred DeferredRooms
	// revokedUnitCounts is what this run has taken beyond each room's hard limit.
	revokedUnitCounts map[store.RoomHash]int
	// waiting has the queue of each busy room.
	waiting map[string][]func()
	// timedRooms may have work for a later tick.
	timedRooms map[*Room]struct{}
	// joiningRooms have a bootstrap that waits for replication.Machine.ConfirmBootstrap.
	joiningRooms  map[*Room]struct{}
	recentEvents  recentEvents
	GuestRecords  GuestRecords
	TimeReference retention.TimeReference
	// Request is the API request that the core is attempting.
	Request      roomsync.Request
	NextUnloadAt clock.Time
	// retainedRoomCount is the rooms that the last unloading during the replay could not unload.
	retainedRoomCount int
}

// New returns a Table without rooms. It is the Host of the call.Machine that it creates from callOptions.
func New(options Options, callOptions call.Options) *Table {
	t := &Table{
		Options:           options,
		ReadinessChanged:  make(chan struct{}),
		Loaded:            make(map[string]*Room),
		Loads:             make(map[string]bool),
		revokedUnitCounts: make(map[store.RoomHash]int),
		waiting:           make(map[string][]func()),
		timedRooms:        make(map[*Room]struct{}),
		joiningRooms:      make(map[*Room]struct{}),
	}
	t.Deferred.table, t.GuestRecords.table = t, t
	callOptions.Host, callOptions.Recovery, callOptions.Deferred = CallHost{t}, options.Recovery, &t.Deferred
	t.Calls, t.KeyRetirer.table = call.New(callOptions), t
	return t
}

// retryDelay is the hint in retryable errors.
const retryDelay = 500 * time.Millisecond

// RunTimedRooms runs the timers of each room that has any.
func (t *Table) RunTimedRooms() {
	t.KeyRetirer.Tick()
	t.GuestRecords.sweepExpired()
	for _, timed := range slices.Collect(maps.Keys(t.timedRooms)) {
		// The deletion comes first, because a request that one timer resumes can start another with markTimed.
		delete(t.timedRooms, timed)
		if timed.runTimers() {
			timed.markTimed()
		}
		timed.Migrate()
		t.KeyRetirer.RetireKeys(timed)
	}
}

// runTimers reports whether the room still has a timer.
func (r *Room) runTimers() bool {
	isBehind := r.advanceRevocations() || r.Control.HasWork()
	if isBehind {
		r.Control.SearchProofs()
		r.ApplyGraphUpdate()
	}
	isSyncing, hasEntryMarker, hasGrantTimer := r.advanceSync(), r.Backlog.advanceEntryMarker(), r.Stage.runTimer()
	return isBehind || isSyncing || hasEntryMarker || hasGrantTimer
}

// AddRoom registers a room that was loaded or is new.
func (t *Table) AddRoom(roomID string, stored store.Room, control *graph.Graph) *Room {
	t.Prefetcher.SetActive(roomID, true)
	return t.addRoom(roomID, stored, control, nil)
}

// addRoom takes ownership of prepared, which is nil or derives from stored and control.
func (t *Table) addRoom(roomID string, stored store.Room, control *graph.Graph, prepared *preload.Prepared) *Room {
	r := &Room{table: t, Hash: store.HashRoomID(roomID), Control: control, openReaders: stored.OpenReaders, usedAt: t.Now}
	r.Backlog.Room, r.Attendees = r, Attendees{room: r, departures: departureLog{room: r, incompleteAt: t.Now}}
	r.Admissions.room, r.Stage.hasNoStoredGrants = r, stored.HasNoGrants
	r.Admissions.hasReviewedLinks = stored.HasNoGuestLinks && t.Recovery.IsServing() // A replay may add some.
	r.sync = roomsync.New(roomFacts{r}, t.Outages, t.Now)
	if !t.Recovery.HasReplayed() {
		r.sync.MarkPartOfStart()
	}
	r.isNew = len(stored.Positions) == 0
	r.leaves.isComplete = r.isNew
	r.Room = t.Replication.AddRoom(roomID, r.Hash[:], roster.New(r.GetExclusion), roomHistory{r}, stored.Positions)
	r.Roster.IsSuspect = r.isSuspect
	r.Call = t.Calls.AddRoom(roomID, r.Roster, r.Own.Entries, roomState{r})
	r.Stage.room, r.Call.ChangeHand, r.Grants = r, r.Stage.changeHand, roomGrants{r}
	t.Loaded[roomID] = r
	control.Open()
	r.resetParticipants()
	if prepared != nil {
		addPreparedEntries(r, prepared)
		stored.LiveEntries = nil
	}
	for _, entry := range stored.LiveEntries {
		r.applyEntry(r.EnsureOrigin(entry.Stream.Origin), entry, false, true)
	}
	r.Backlog.loadFetchMarkers()
	r.ApplyGraphUpdate()
	t.attachments.observeLoad(r)
	r.fetchMissingParents()
	r.Admissions.reviewLinks() // It precedes the request that has loaded the room, which may be a promotion.
	return r
}

func (t *Table) MarkAllDirty() {
	for _, r := range t.Loaded {
		r.MarkDirty()
	}
}

func (t *Table) UnloadIdleRooms() {
	t.recentEvents.dropOldEvents(t.Now)
	for _, r := range t.Loaded {
		if t.isIdle(r) {
			t.UnloadRoom(r)
		}
	}
}

// isIdle reports whether nothing depends on the room being in memory.
func (t *Table) isIdle(r *Room) bool {
	_, isTimed := t.timedRooms[r]
	return t.Recovery.IsServing() && !isTimed && t.Now.Sub(r.usedAt) >= IdleTimeout && r.Roster.Len() == 0 && r.Own.Entries.CountEntries() == 0 &&
		t.Replication.IsIdle(r.Room, IdleTimeout) && r.Control.CanClose()
}

// UnloadRoom drops the pending work of a room that is not idle.
func (t *Table) UnloadRoom(r *Room) {
	t.Replication.RemoveRoom(r.Room)
	t.Calls.RemoveRoom(r.Call)
	IsCreated := r.IsCreated()
	hasCharges := r.Control.Close()
	delete(t.Loaded, r.ID)
	t.Prefetcher.SetActive(r.ID, false)
	delete(t.timedRooms, r)
	// A room with charges is loaded at the next start, which restores them.
	if IsCreated && !hasCharges {
		t.GetWrites().SetRoomActive(r.ID, false)
	}
}

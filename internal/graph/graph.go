package graph

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrBusy means that the request can be repeated at the next Options.Observe of the graph.
var ErrBusy = errors.New("the graph is being resolved")

// Graph is the control graph of one room. Its methods need an iteration.
type Graph struct {
	pool   *Pool
	roomID string
	hash   store.RoomHash
	// token is the lock.
	token chan struct{}

	// Only iterations write these, so iterations read them without the lock.

	// Usage is the units of the stored events, attached or not.
	Usage                          Usage
	isHeld, isTimed, isSweepQueued bool
	isRunning                      [jobKindCount]bool

	// The lock guards the remaining fields.

	pages      *paged.Cache
	current    *dag
	exclusions *exclusionTable
	// rebuild is nil unless current is being replaced.
	rebuild *rebuild
	// snapshot is nil unless one is being written.
	snapshot *snapshotWriter
	update   Update
	// added is the argument of a running Add, which the store may lack.
	added *event.Event
	// isAwaited is set once a request waits for the resolution, which then ends after its present event.
	isAwaited bool
	// isReplaying is set from a replayed event that had to wait until HasPendingReplay is false.
	isReplaying bool
	isClosed    bool
	// err is the first failure of the store or the page file. pageError is set for the latter.
	err       error
	pageError *paged.FileError
}

// Update is what has changed since the last TakeUpdate.
type Update struct {
	// Changes has those of the resolved state, and one of TypeCallRemoval if the exclusions have changed.
	Changes []room.Change
	// AttachedIDs has the events that were attached, as accepted or as rejected.
	AttachedIDs []event.ID
	// IsRebuilt is set if any server may have joined or left. Changes then covers only the local users.
	IsRebuilt bool
	// IsRelayDue is set if BuildRelayPage may have a new page.
	IsRelayDue bool
	// Writes go into the owner's open batch, in order.
	Writes []func(*store.Batch)
	// Requests are sent on the events lane.
	Requests []Request
}

// Request asks a server for proofs.
type Request struct {
	ServerName string
	Message    *pb.ProofRequest
}

func (u *Update) isEmpty() bool {
	return len(u.Changes)+len(u.AttachedIDs)+len(u.Writes)+len(u.Requests) == 0 && !u.IsRebuilt && !u.IsRelayDue
}

// Source is how an event reached the server.
type Source int

// The sources of Add.
const (
	FromPeer Source = iota
	// FromLocal is an event that has passed Prepare in the same iteration.
	FromLocal
	// FromMirror is an event that a lost disk had. It arrives before anything is served.
	FromMirror
	// FromCheckpoint is a live call entry that a peer sent ahead of its history.
	FromCheckpoint
)

func (p *Pool) newGraph(roomID string) *Graph {
	g := &Graph{pool: p, roomID: roomID, hash: store.HashRoomID(roomID), token: make(chan struct{}, 1), pages: p.pages.Fork()}
	g.Usage.quota = p.tuning.Quota
	g.current = newDAG(g)
	g.exclusions = &exclusionTable{graph: g}
	return g
}

// NewGraph returns the empty graph of a room that the store lacks. The caller must call Open.
func (p *Pool) NewGraph(roomID string) *Graph {
	g := p.newGraph(roomID)
	g.current.EnablePaging(g.pages)
	return g
}

// Open precedes the first use of a graph. It charges the waiting events in place of those of the room's previous graph.
func (g *Graph) Open() {
	g.acquire()
	g.pool.chargeOrigins(g.pool.closedCharges[g.hash], -1)
	delete(g.pool.closedCharges, g.hash)
	g.current.activate()
	g.update.Changes = nil
}

// CanClose reports whether the graph has no work that Close would interrupt.
func (g *Graph) CanClose() bool { return !g.HasWork() && !g.hasJob() && g.snapshot == nil }

// Close leaves the graph empty. It reports whether events wait, which stay charged because they stay stored.
func (g *Graph) Close() (hasWaitingEvents bool) {
	g.acquire()
	hasWaitingEvents = g.current.waiting != nil
	if hasWaitingEvents {
		g.pool.closedCharges[g.hash] = g.current.waiting.origins
	}
	g.Discard()
	g.current, g.exclusions, g.isClosed = newDAG(g), &exclusionTable{graph: g}, true
	return hasWaitingEvents
}

// Discard frees a graph that was never opened. It needs no iteration.
func (g *Graph) Discard() {
	g.current.releasePages()
	g.exclusions.releasePages()
	g.pages.Close()
}

// acquire locks the graph until the end of the iteration.
func (g *Graph) acquire() {
	if g.isHeld {
		return
	}
	g.lock()
	g.isHeld, g.pool.held = true, append(g.pool.held, g)
	g.checkFailure()
}

func (g *Graph) recordFailure(err error) {
	if err != nil && g.err == nil {
		g.err = err
		g.pageError, _ = errors.AsType[*paged.FileError](err)
	}
}

// checkFailure passes a recorded failure on to the iteration.
func (g *Graph) checkFailure() {
	if g.pageError != nil {
		panic(g.pageError)
	}
	if g.err != nil {
		g.pool.options.Fail(g.err)
	}
}

func (g *Graph) isUsable() bool { return g.err == nil && !g.isClosed && g.pool.ctx.Err() == nil }

// findStored returns a stored event, or nil if there is none or the store has failed.
func (g *Graph) findStored(id event.ID) *event.Event {
	if g.added != nil && g.added.ID == id {
		return g.added
	}
	if g.isHeld {
		g.pool.options.FlushWrites()
	}
	found, err := g.pool.options.Store.FindControlEvent(g.hash, id)
	g.recordFailure(err)
	if err != nil && g.isHeld {
		g.pool.options.Fail(err)
	}
	return found
}

func (g *Graph) addWrite(write func(*store.Batch)) { g.update.Writes = append(g.update.Writes, write) }

// TakeUpdate follows each call that changes the graph, and each Options.Observe.
func (g *Graph) TakeUpdate() Update {
	g.acquire()
	taken := g.update
	g.update = Update{}
	return taken
}

// Add takes a control event, which the caller stores in the same iteration. It does nothing for a known event.
func (g *Graph) Add(added *event.Event, source Source) {
	g.acquire()
	current, hasTime := g.current, g.pool.hasInlineTime
	if current.isKnown(added.ID) {
		return
	}
	if source == FromMirror && g.pool.tuning.MaxInlineTime > 0 {
		hasTime = current.isWithinReplayBudget
	}
	g.added = added
	g.Usage.chargeEvent(added, current.LocalServer)
	g.rebuild.addEvent(added)
	// A room drops the events that precede its create event, so that cannot wait.
	isUrgent := source == FromLocal || (added.Body.GetCreate() != nil && !g.IsBusy())
	switch {
	case !isUrgent && (g.IsBusy() || current.IsFull() || !hasTime()):
		current.enqueueEvent(added)
	case !isUrgent && current.waiting.hasReadyEvents():
		current.enqueueEvent(added)
		g.resolve(hasTime, current.attachReady)
	default:
		var index waitingIndex
		if g.isLarge() {
			index = current.addWaiting(added) // It waits if its job outlasts the iteration.
		}
		g.resolve(hasTime, func() {
			current.attach(added, index)
			if source != FromLocal && current.hasTime() {
				current.attachReady()
			}
			current.releaseEmptyWaitingSet()
		})
	}
	g.added = nil
	if index := current.waiting.findEvent(added.ID); index != 0 {
		current.cacheEvent(index, added)
	}
	g.exclusions.observeEvent(added)
	if source == FromMirror && g.HasWork() {
		g.observeReplay()
	}
}

// IsBusy reports whether a job has a resolution in progress. The resolved state may then lack a local event.
func (g *Graph) IsBusy() bool { return g.isRunning[JobResolution] }

// CheckIdle returns ErrBusy if IsBusy holds, and then has the job end after its present event. It first starts a due
// room.Graph.ReviewMigration, so only a decision pays for that, and not each event.
func (g *Graph) CheckIdle() error {
	if !g.IsBusy() && g.GetState().NeedsMigrationReview() {
		g.resolve(g.pool.hasInlineTime, g.current.ReviewMigration)
	}
	if !g.IsBusy() {
		return nil
	}
	g.acquire()
	g.isAwaited = true
	return ErrBusy
}

// HasWork reports whether the resolved state will change without another event.
func (g *Graph) HasWork() bool {
	g.acquire()
	return g.IsBusy() || g.current.canAdvance() || g.current.isStale()
}

// IsSettled reports whether every stored event is attached, and no proof applies or awaits any other.
func IsSettled(g *Graph) bool {
	return !g.HasWork() && g.current.waiting == nil && len(g.exclusions.sets) == 0
}

// Prepare authorises a local event and completes it for signing; see room.Graph.Prepare. It may return ErrBusy.
// An upgrade keeps any parents that it has.
func (g *Graph) Prepare(body *pb.Event) error {
	if err := g.CheckIdle(); err != nil || body.GetRoomUpgrade() != nil && len(body.ControlParents) > 0 {
		return err
	}
	state := g.GetState()
	if !g.isLarge() {
		return state.Prepare(body)
	}
	if err := state.PrepareQuickly(body); !errors.Is(err, room.ErrNeedsResolution) {
		return err
	}
	tried := proto.CloneOf(body)
	g.resolve(g.pool.hasInlineTime, func() { _ = state.Prepare(tried) }) // PrepareQuickly repeats the result.
	if err := g.CheckIdle(); err != nil {
		return err
	}
	return state.PrepareQuickly(body)
}

func (g *Graph) needsTimers() bool {
	return !g.isClosed && (g.HasWork() || g.snapshot != nil || g.current.NeedsSnapshot() || len(g.exclusions.sets) > 0 || !g.update.isEmpty())
}

func (g *Graph) runTimers() {
	g.recordBacklog()
	g.advanceSnapshot()
	g.exclusions.runTimers()
	if !g.update.isEmpty() {
		g.pool.options.Observe(g)
	}
}

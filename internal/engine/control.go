package engine

import (
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// maxAttachTime is how long one hold of the mutex attaches peers' events. Each later tick spends
	// tickAttachTime on the rest.
	maxAttachTime  = 100 * time.Millisecond
	tickAttachTime = tickInterval / 4
)

// controlGraph is a room's graph, and the stored control events that are not attached to it yet.
type controlGraph struct {
	*roomgraph.Graph
	// cache is nil until EnablePaging.
	cache *paged.Cache
	// waiting and cached are nil while every event is attached.
	waiting *waitingSet
	cached  map[waitingIndex]*event.Event
	// cachedSizes is Engine.cachedSizes, and nil until adoptGraph.
	cachedSizes map[string]int
	// exclusions is nil until the graph is built.
	exclusions *exclusionTable

	// changes has those of the resolved state, and one of TypeCallRemoval if exclusions changed, until takeChanges.
	changes []roomgraph.Change
	// tasks is nil until the graph is large.
	tasks *graphTasks
	// taskClasses is nil until adoptGraph.
	taskClasses *taskClasses
	// hasTime is that of the last runTask or resumeTask.
	hasTime func() bool
	// snapshot is nil unless one is being written.
	snapshot *snapshotWriter

	usage quotaUsage
	// loadedSuspendedCount is usage.suspendedCount when the graph was built.
	loadedSuspendedCount int
	// findStored returns a stored event, or nil if there is none or the store has failed.
	findStored func(event.ID) *event.Event
	// chargePending adds to an origin's pendingSize. It is nil until adoptGraph.
	chargePending func(serverName string, size int)
	// removeBacklogged updates the store's backlog. It is nil until adoptGraph.
	removeBacklogged func(event.ID)
}

func newControlGraph(roomID string) *controlGraph {
	return &controlGraph{Graph: roomgraph.NewGraph(roomID), hasTime: hasUnlimitedTime}
}

// EnablePaging is that of the Graph, and includes the waiting events.
func (g *controlGraph) EnablePaging(cache *paged.Cache) {
	g.Graph.EnablePaging(cache)
	if g.cache = cache; g.waiting != nil {
		g.waiting.enablePaging(cache)
	}
}

// ReleasePages is that of the Graph, and includes the waiting events.
func (g *controlGraph) ReleasePages() {
	if g.Graph.ReleasePages(); g.waiting != nil {
		g.waiting.releasePages()
	}
}

func hasUnlimitedTime() bool { return true }

func (g *controlGraph) isKnown(id event.ID) bool { return g.Has(id) || g.waiting.findEvent(id) != 0 }

// add attaches a new event and, while hasTime holds, all that waited for it. A local event must have
// passed prepare in the same hold of the mutex.
func (g *controlGraph) add(added *event.Event, isLocal bool, hasTime func() bool) []roomgraph.Change {
	g.usage.chargeEvent(added, g.LocalServer)
	switch {
	case isLocal && g.isBusy():
		g.appendLocalExclusion(added)
	case !isLocal && (!hasTime() || g.IsFull() || g.isBusy() || g.isReserved() || !g.requestPeerTask()):
		g.enqueueEvent(added)
	case !isLocal && g.waiting.hasReadyEvents():
		g.enqueueEvent(added)
		g.runTask(hasTime, func() { g.attachReady(added) })
	default:
		var index waitingIndex
		if g.usage.isLarge() {
			index = g.addWaiting(added) // It waits while its task is suspended.
		}
		g.runTask(hasTime, func() {
			if g.attach(added, index); g.tasks != nil {
				g.tasks.localBody = nil
			}
			g.attachReady(added)
		})
		if isLocal && g.isBusy() && g.waiting.findEvent(added.ID) != 0 {
			g.tasks.localBody = added.Body
		}
	}
	if index := g.waiting.findEvent(added.ID); index != 0 {
		g.cacheEvent(index, added)
	}
	return g.takeChanges()
}

// advance continues the work of add while hasTime holds.
func (g *controlGraph) advance(hasTime func() bool) []roomgraph.Change {
	if g.isBusy() {
		g.resumeTask(hasTime)
	} else if g.endReservation(); g.canAdvance() && g.requestPeerTask() {
		g.runTask(hasTime, func() { g.attachReady(nil) })
	}
	return g.takeChanges()
}

func (g *controlGraph) takeChanges() (changes []roomgraph.Change) {
	changes, g.changes = g.changes, nil
	return changes
}

func (g *controlGraph) addWaiting(added *event.Event) waitingIndex {
	if g.waiting == nil {
		g.waiting = newWaitingSet(g.cache)
	}
	g.adjustCharge(added, 1)
	return g.waiting.addEvent(added)
}

func (g *controlGraph) enqueueEvent(added *event.Event) {
	index := g.addWaiting(added)
	g.waiting.markReady(index)
}

func (g *controlGraph) adjustCharge(charged *event.Event, sign int) {
	if g.chargePending != nil {
		g.chargePending(charged.Stream.Origin, sign*len(charged.Signed.Body))
	}
}

// isStale reports whether the graph has events of an origin that has been suspended since.
func (g *controlGraph) isStale() bool { return g.loadedSuspendedCount < g.usage.suspendedCount }

func (g *controlGraph) canAdvance() bool {
	return g.waiting.hasReadyEvents() && !g.IsFull() && !g.isReserved()
}

// hasWork reports whether the graph needs advanceGraph.
func (g *controlGraph) hasWork() bool {
	return g.canAdvance() || g.isStale() || g.isBusy() || g.isReserved()
}

// attachReady runs one round, and further ones while hasTime holds and no other graph waits for a task. unstored
// is nil, or an event that the store may lack.
func (g *controlGraph) attachReady(unstored *event.Event) {
	for isFirst := true; g.canAdvance() && (isFirst || (g.hasTime() && !g.isTaskContended())); isFirst = false {
		g.attachRound(unstored)
	}
	g.releaseEmptyWaitingSet()
}

// attachRound gives each origin one turn, and then resolves the heads. One origin's long fork makes every such
// resolution slow, so the events of a round share it. Without a task, the round ends early unless hasTime holds.
func (g *controlGraph) attachRound(unstored *event.Event) {
	var inserted []*event.Event
	changes := g.Load(func() {
		for turnCount := len(g.waiting.origins); turnCount > 0 && g.canAdvance() && (g.Yield != nil || g.hasTime()); {
			index := g.waiting.popReady()
			if index == 0 {
				turnCount--
			} else if next := g.readEvent(index, unstored); next != nil {
				if g.yieldTask(); g.insertInTurn(next, index) {
					inserted = append(inserted, next)
				}
			}
		}
	})
	g.changes = append(g.changes, changes...)
	for _, resolved := range inserted {
		if g.finishAttachment(resolved, g.waiting.findEvent(resolved.ID)); isExcludingKind(resolved.Body) {
			g.yieldTask() // Ending a large removal takes milliseconds.
		}
	}
}

// insertInTurn is insertEvent for a result of popReady, and charges its cost to the turn.
func (g *controlGraph) insertInTurn(next *event.Event, index waitingIndex) bool {
	previousStepCount := g.GetStepCount()
	isInserted := g.insertEvent(next, index)
	g.waiting.ready.turnCost += countControlUnits(next) + (g.GetStepCount()-previousStepCount)/stepsPerUnit
	return isInserted
}

func (g *controlGraph) releaseEmptyWaitingSet() {
	if g.waiting != nil && g.waiting.count == 0 {
		g.waiting.releasePages()
		g.waiting, g.cached = nil, nil
	}
}

// readEvent returns nil only if the store has failed.
func (g *controlGraph) readEvent(index waitingIndex, unstored *event.Event) *event.Event {
	if cached := g.cached[index]; cached != nil {
		return cached
	}
	if id := g.waiting.events.At(index).id; unstored == nil || unstored.ID != id {
		return g.findStored(id)
	}
	return unstored
}

// attach adds an event to the graph, unless it lacks a parent. index is 0 unless the event is waiting.
func (g *controlGraph) attach(next *event.Event, index waitingIndex) {
	if g.insertEvent(next, index) {
		g.finishAttachment(next, index)
	}
}

// insertEvent is the first part of attach, and reports whether the event had its parents.
func (g *controlGraph) insertEvent(next *event.Event, index waitingIndex) bool {
	if missing, isMissing := g.FindMissingParent(next); isMissing {
		if index == 0 {
			index = g.addWaiting(next)
		}
		g.restoreSuspendedEvent(missing)
		g.waiting.awaitParent(index, missing, g.yieldTask)
		return false
	}
	// Add fails only for a foreign event or a missing parent.
	result, _ := g.Add(next)
	if g.changes = append(g.changes, result.Changes...); g.waiting != nil {
		g.waiting.releaseChildren(next.ID, index, g.yieldTask)
	}
	return true
}

// finishAttachment leaves an event to the resolved state. Until then an exclusion applies as a waiting one.
func (g *controlGraph) finishAttachment(resolved *event.Event, index waitingIndex) {
	if index != 0 {
		g.waiting.markAttached(index)
		g.adjustCharge(resolved, -1)
		if g.evictEvent(index); index < g.waiting.recordedCount {
			g.removeBacklogged(resolved.ID)
		}
	}
	g.exclusions.observeAttached(resolved)
}

func (g *controlGraph) hasParents(child *event.Event) bool {
	_, isMissing := g.FindMissingParent(child)
	return !isMissing
}

// canAttach reports whether add would attach candidate at once.
func (g *controlGraph) canAttach(candidate *event.Event) bool {
	return !g.waiting.hasReadyEvents() && g.hasParents(candidate)
}

// restoreSuspendedEvent enqueues a parent that is stored, but that the load left out.
func (g *controlGraph) restoreSuspendedEvent(id event.ID) {
	if g.loadedSuspendedCount > 0 && g.waiting.findEvent(id) == 0 {
		if stored := g.findStored(id); stored != nil && g.usage.isRefused(stored.Stream) {
			g.enqueueEvent(stored)
		}
	}
}

// detachLoader makes a graph that was just built use the engine's pages and store, and so need the mutex.
func (e *Engine) detachLoader(hash store.RoomHash, graph *controlGraph) {
	graph.Yield, graph.findStored = nil, func(id event.ID) *event.Event { return e.findControlEvent(hash, id) }
	graph.EnablePaging(e.graphPages)
	e.graphPages.Trim()
}

// adoptGraph takes the graph that was just built for r. It charges the waiting events in place of
// those of the room's previous graph.
func (e *Engine) adoptGraph(r *room) {
	graph := r.control
	graph.changes, graph.taskClasses, graph.cachedSizes, graph.chargePending = nil, &e.taskClasses, e.cachedSizes, e.chargePending
	graph.removeBacklogged = func(id event.ID) { e.getWrites().SetBacklogged(r.hash, id, false) }
	e.detachLoader(r.hash, graph)
	for _, charged := range e.unloadedCharges[r.hash] {
		e.chargePending(charged.name, -charged.size)
	}
	if delete(e.unloadedCharges, r.hash); graph.waiting != nil {
		for _, charged := range graph.waiting.origins {
			e.chargePending(charged.name, charged.size)
		}
	}
}

func (e *Engine) chargePending(serverName string, size int) {
	e.ensurePeer(serverName).pendingSize += size
}

// closeGraph releases a graph of r. Its waiting events stay charged, because they stay stored.
func (e *Engine) closeGraph(r *room, graph *controlGraph) {
	graph.endTask()
	graph.ReleasePages()
	for index := range graph.cached {
		graph.evictEvent(index)
	}
	if graph.waiting != nil {
		e.unloadedCharges[r.hash] = graph.waiting.origins
	}
}

// limitHoldTime returns a function that reports whether the mutex was taken less than limit ago.
func (e *Engine) limitHoldTime(limit time.Duration) func() bool {
	return func() bool { return e.options.Clock.Now().Sub(e.now) < limit }
}

// advanceGraph does the work that an earlier hold had no time for, and reports whether any remains.
func (e *Engine) advanceGraph(r *room) bool {
	if !r.control.hasWork() {
		return false
	}
	if r.control.isStale() && r.rebuild == nil {
		e.applySuspensions(r)
	}
	if r.control.isReserved() && !r.control.isBusy() {
		// API requests had their turn since the last tick.
		r.control.endReservation()
		e.resumeParkedJoins()
	}
	e.applyStateChanges(r, r.control.advance(e.limitHoldTime(tickAttachTime)))
	e.recordBacklog(r)
	e.markDirty(r)
	e.checkEntry(r)
	return r.control.hasWork()
}

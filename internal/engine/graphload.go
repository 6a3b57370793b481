package engine

import (
	"bytes"
	"iter"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

// maxSmallLoadStepCount is about 0.1 s of resolutions. The size of a room does not bound their number, because
// no snapshot covers the events that were still waiting.
const maxSmallLoadStepCount = 1 << 22

// maxReplayStepsPerUnit is about 25 µs.
const maxReplayStepsPerUnit = 1 << 10

// isWithinReplayBudget keeps the replay of the mirrors linear in the graph. Ticks attach what exceeds it.
func (g *controlGraph) isWithinReplayBudget() bool {
	return g.GetStepCount() < maxSmallLoadStepCount+maxReplayStepsPerUnit*g.usage.totalCount
}

// loadSmallGraph returns the graph of a room that was read whole, or nil if that exceeds maxSmallLoadStepCount. With
// a nil cache, all pages stay in memory until adoptGraph. It needs the mutex only if cache is Engine.graphPages.
func loadSmallGraph(roomID, localServer string, stored store.Room, cache *paged.Cache) *controlGraph {
	graph, byID := newControlGraph(roomID), make(map[event.ID]*event.Event, len(stored.ControlEvents))
	for _, loaded := range stored.ControlEvents {
		byID[loaded.ID] = loaded
		graph.usage.chargeEvent(loaded, localServer)
	}
	graph.LocalServer, graph.findStored = localServer, func(id event.ID) *event.Event { return byID[id] }
	graph.hasTime = func() bool { return graph.GetStepCount() < maxSmallLoadStepCount }
	graph.restoreSnapshot(stored.GraphSnapshot, cache)
	if graph.loadEvents(slices.Values(stored.ControlEvents)); !graph.hasTime() {
		graph.ReleasePages()
		return nil
	}
	graph.hasTime = hasUnlimitedTime
	return graph
}

// restoreSnapshot starts the load of a graph whose usage counts every stored event. Most rooms have no
// snapshot, which only saves time.
func (g *controlGraph) restoreSnapshot(stored []byte, cache *paged.Cache) {
	g.loadedSuspendedCount = g.usage.suspendedCount
	if snapshot, isCurrent := bytes.CutPrefix(stored, g.encodeSnapshotPrefix()); isCurrent {
		if restored, err := roomgraph.RestoreGraph(g.GetRoomID(), snapshot, g.findStored, cache, g.Yield); err == nil {
			restored.LocalServer, g.Graph = g.LocalServer, restored
		}
	}
	g.EnablePaging(cache)
}

// loadEvents adds stored events, in any order, and resolves the heads once. It stops early unless hasTime holds.
func (g *controlGraph) loadEvents(events iter.Seq[*event.Event]) {
	g.Load(func() {
		for loaded := range events {
			switch {
			case !g.hasTime():
				return
			case !g.needsEvent(loaded):
				g.cache.Trim()
			case g.hasParents(loaded) && !g.IsFull():
				g.attach(loaded, 0)
			default:
				// Its parent may follow, and must not take an element of waitingSet.missing until then.
				g.enqueueEvent(loaded)
			}
		}
		for g.canAdvance() && g.hasTime() {
			g.attachNext()
		}
	})
	g.releaseEmptyWaitingSet()
}

// needsEvent is false for a known event, and for one of a suspended origin that no other event waits for.
func (g *controlGraph) needsEvent(stored *event.Event) bool {
	isOmitted := g.usage.isRefused(stored.Stream) && stored.Body.GetCreate() == nil && !g.waiting.isMissing(stored.ID)
	return !isOmitted && !g.isKnown(stored.ID)
}

// attachNext makes one attempt to attach a ready event, or starts the next origin's turn.
func (g *controlGraph) attachNext() {
	if index := g.waiting.popReady(); index != 0 {
		if next := g.readEvent(index, nil); next != nil && g.insertInTurn(next, index) {
			g.finishAttachment(next, index)
		}
	}
}

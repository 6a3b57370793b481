package engine

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

// scanPageSize is how many bytes of events a scan reads at once.
const scanPageSize = 1 << 20

// controlReader reads a room's control events without the mutex. After an error, and once the engine has
// stopped, it returns no further event.
type controlReader struct {
	engine *Engine
	hash   store.RoomHash
	err    error
}

func (c *controlReader) isUsable() bool {
	select {
	case <-c.engine.stopped:
		c.err = cmp.Or(c.err, c.engine.err)
	default:
	}
	return c.err == nil
}

func (c *controlReader) findEvent(id event.ID) (found *event.Event) {
	if c.isUsable() {
		found, c.err = c.engine.options.Store.FindControlEvent(c.hash, id)
	}
	return found
}

// scanEvents is an iter.Seq.
func (c *controlReader) scanEvents(yield func(*event.Event) bool) {
	var page []*event.Event
	for token := []byte{}; token != nil && c.isUsable(); {
		page, token, c.err = c.engine.options.Store.ListControlEvents(c.hash, token, scanPageSize)
		for _, scanned := range page {
			if !c.isUsable() || !yield(scanned) {
				return
			}
		}
	}
}

// loadControlGraph returns the graph of a room's control events, which may be in any order. It uses reader
// only if stored.IsPartial. With a nil cache, all pages stay in memory until adoptGraph.
func loadControlGraph(roomID, localServer string, stored store.Room, reader *controlReader, cache *paged.Cache) *controlGraph {
	graph, events := newControlGraph(roomID), slices.Values(stored.ControlEvents)
	if stored.IsPartial {
		events, graph.findStored = reader.scanEvents, reader.findEvent
	} else {
		byID := make(map[event.ID]*event.Event, len(stored.ControlEvents))
		for _, loaded := range stored.ControlEvents {
			byID[loaded.ID] = loaded
		}
		graph.findStored = func(id event.ID) *event.Event { return byID[id] }
	}
	for loaded := range events {
		graph.usage.chargeEvent(loaded, localServer)
	}
	graph.loadedSuspendedCount = graph.usage.suspendedCount
	// Most rooms have no snapshot, which only saves time.
	if snapshot, isCurrent := bytes.CutPrefix(stored.GraphSnapshot, graph.encodeSnapshotPrefix()); isCurrent {
		if restored, err := roomgraph.RestoreGraph(roomID, snapshot, graph.findStored, cache); err == nil {
			graph.Graph = restored
		}
	}
	graph.LocalServer = localServer
	graph.EnablePaging(cache)
	graph.loadEvents(events)
	return graph
}

// loadEvents adds stored events that are counted in usage, and resolves the heads once.
func (g *controlGraph) loadEvents(events iter.Seq[*event.Event]) {
	g.Load(func() {
		for loaded := range events {
			isOmitted := g.usage.isRefused(loaded.Stream) && loaded.Body.GetCreate() == nil && !g.waiting.isMissing(loaded.ID)
			switch {
			case isOmitted || g.isKnown(loaded.ID):
				g.cache.Trim()
			case len(g.FindMissingParents(loaded)) == 0 && !g.IsFull():
				g.attach(loaded, 0)
			default:
				// Its parent may follow, and must not take an element of waitingSet.missing until then.
				g.enqueueEvent(loaded)
			}
		}
		for g.canAdvance() {
			if index := g.waiting.popReady(); index != 0 {
				if next := g.readEvent(index, nil); next != nil {
					g.attach(next, index)
				}
			}
		}
	})
	g.releaseEmptyWaitingSet()
}

package graph

import (
	"iter"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// One origin can store events that take hours to attach. Events that outlast a tick are therefore recorded in
// the store's backlog, and a load leaves them waiting, as they were. An event that is not recorded only costs time.

// maxBackloggedPerTick bounds the waiting events of a room that one tick records.
const maxBackloggedPerTick = 4096

// recordBacklog does nothing unless ready events remain. A load must attach the moderation events of a replay.
func (g *Graph) recordBacklog() {
	w := g.current.waiting
	if !w.hasReadyEvents() || g.isReplayingModeration() {
		return
	}
	for end := min(w.events.Len(), w.recordedCount+maxBackloggedPerTick); w.recordedCount < end; w.recordedCount++ {
		if waiting := w.events.At(w.recordedCount); w.recordedCount != 0 && !waiting.isAttached {
			g.setBacklogged(waiting.id, true)
		}
	}
}

func (g *Graph) setBacklogged(id event.ID, isBacklogged bool) {
	g.addWrite(func(writes *store.Batch) { writes.SetBacklogged(g.hash, id, isBacklogged) })
}

// resetBacklog records the backlog from its start.
func (g *Graph) resetBacklog() {
	g.addWrite(func(writes *store.Batch) { writes.ClearBacklog(g.hash) })
	if g.current.waiting != nil {
		g.current.waiting.recordedCount = 0
	}
	g.recordBacklog()
}

// loadAroundBacklog is loadEvents, but leaves the events of the backlog ready.
func (d *dag) loadAroundBacklog(events iter.Seq[*event.Event]) {
	g := d.owner
	d.loadEvents(func(visit func(*event.Event) bool) {
		for scanned := range events {
			isBacklogged, err := g.pool.options.Store.IsBacklogged(g.hash, scanned.ID)
			g.recordFailure(err)
			if !isBacklogged && !visit(scanned) {
				return
			}
		}
	})
	for scanned := range events {
		g.pages.Trim()
		if d.needsEvent(scanned) {
			d.enqueueEvent(scanned)
		}
	}
	// P6: a waiting event of this server may be the room join on which a live entry depends.
	d.Load(func() {
		for d.waiting.getSize(d.LocalServer) > 0 && d.canAdvance() {
			d.attachNext()
		}
	})
	d.releaseEmptyWaitingSet()
}

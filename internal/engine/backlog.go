package engine

import "github.com/rollcall/rollcall/internal/event"

// One origin can store events that take hours to attach. Events that outlast a tick are therefore recorded in
// the store's backlog, and a load leaves them waiting, as they were. An event that is not recorded only costs time.

// maxBackloggedPerTick bounds the waiting events of a room that one tick records.
const maxBackloggedPerTick = 4096

// recordBacklog does nothing unless ready events remain. A load must attach the moderation events of a replay.
func (e *Engine) recordBacklog(r *room) {
	w := r.control.waiting
	if !w.hasReadyEvents() || r.isReplayingModeration() {
		return
	}
	for end := min(w.events.Len(), w.recordedCount+maxBackloggedPerTick); w.recordedCount < end; w.recordedCount++ {
		if waiting := w.events.At(w.recordedCount); w.recordedCount != 0 && !waiting.isAttached {
			e.getWrites().SetBacklogged(r.hash, waiting.id, true)
		}
	}
}

// resetBacklog follows a load or a rebuild, either of which may have attached events of the backlog.
func (e *Engine) resetBacklog(r *room) {
	e.getWrites().ClearBacklog(r.hash)
	e.recordBacklog(r)
	e.markTimed(r)
}

// loadAttachedEvents is loadEvents for the stored events, but leaves those of the backlog ready.
func (l *graphLoader) loadAttachedEvents(graph *controlGraph) {
	graph.loadEvents(func(yield func(*event.Event) bool) {
		for scanned := range l.scanEvents {
			var isBacklogged bool
			if isBacklogged, l.err = l.engine.options.Store.IsBacklogged(l.hash, scanned.ID); !isBacklogged && !yield(scanned) {
				return
			}
		}
	})
	for scanned := range l.scanEvents {
		if graph.cache.Trim(); graph.needsEvent(scanned) {
			graph.enqueueEvent(scanned)
		}
	}
	// P6: a waiting event of this server may be the room join on which a live entry depends.
	graph.Load(func() {
		for graph.waiting.getSize(graph.LocalServer) > 0 && graph.canAdvance() {
			graph.attachNext()
		}
	})
	graph.releaseEmptyWaitingSet()
}

package engine

import (
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
)

// controlGraph is a room's graph, and the stored control events whose parents it does not have yet.
type controlGraph struct {
	*roomgraph.Graph
	// pending lists each waiting event under one of its missing parents.
	pending map[event.ID][]pendingEvent
}

// pendingEvent is charged to the quota of its origin while it waits, unless it was loaded from disk.
type pendingEvent struct {
	*event.Event
	chargedPeer *peer
}

func (p pendingEvent) adjustCharge(sign int) {
	if p.chargedPeer != nil {
		p.chargedPeer.pendingSize += sign * len(p.Signed.Body)
	}
}

func newControlGraph(roomID string) *controlGraph {
	return &controlGraph{Graph: roomgraph.NewGraph(roomID)}
}

// replayControlGraph returns the graph of events, which may be in any order.
func replayControlGraph(roomID string, events []*event.Event) *controlGraph {
	graph := newControlGraph(roomID)
	for _, replayed := range events {
		graph.add(pendingEvent{Event: replayed})
	}
	return graph
}

// add attaches an event and all that waited for it, and returns the changes of the resolved state.
func (g *controlGraph) add(added pendingEvent) (changes []roomgraph.Change) {
	added.adjustCharge(1)
	for queue := []pendingEvent{added}; len(queue) > 0; queue = queue[1:] {
		next := queue[0]
		if missing := g.FindMissingParents(next.Event); len(missing) > 0 {
			if g.pending == nil {
				g.pending = make(map[event.ID][]pendingEvent)
			}
			g.pending[missing[0]] = append(g.pending[missing[0]], next)
			continue
		}
		next.adjustCharge(-1)
		// Add fails only for an event that every server refuses alike. Its children then stay pending.
		if result, err := g.Add(next.Event); err == nil {
			changes = append(changes, result.Changes...)
			queue = append(queue, g.pending[next.ID]...)
			delete(g.pending, next.ID)
		}
	}
	if len(g.pending) == 0 {
		g.pending = nil
	}
	return changes
}

// releasePending returns the quota of a graph that is being unloaded.
func (e *Engine) releasePending(graph *controlGraph) {
	for _, waiting := range graph.pending {
		for _, released := range waiting {
			released.adjustCharge(-1)
		}
	}
}

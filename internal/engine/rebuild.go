package engine

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	roomgraph "github.com/rollcall/rollcall/internal/room"
)

// Events cannot be removed from a graph, so a suspension needs a new one. It is loaded in the background,
// while the room goes on with the previous graph.

// maxArrivalBatchCount is how many of the arrivals are added between two resolutions.
const maxArrivalBatchCount = 1 << 16

// graphRebuild is a room's rebuild in progress.
type graphRebuild struct {
	// arrivals has the control events that arrived since the start. The first takenCount are in the new graph.
	arrivals   paged.Array[uint32, event.ID]
	takenCount uint32
}

// recordEvent accepts a nil rebuild.
func (b *graphRebuild) recordEvent(added *event.Event) {
	if b != nil {
		b.arrivals.Append(added.ID)
	}
}

func (b *graphRebuild) takeArrivals() (ids []event.ID) {
	for ; b.takenCount < b.arrivals.Len() && len(ids) < maxArrivalBatchCount; b.takenCount++ {
		ids = append(ids, *b.arrivals.At(b.takenCount))
	}
	return ids
}

// applySuspensions hides the members of suspended origins at once, and starts the rebuild.
func (e *Engine) applySuspensions(r *room) {
	for _, writer := range r.origins {
		if r.control.usage.isSuspended(writer.peer.Name) {
			e.options.Logger.Warn("server exceeded its quota of control events and is suspended in the room", "peer", writer.peer.Name, "room", r.id)
		}
	}
	e.applyStateChanges(r, []roomgraph.Change{{Type: roomgraph.TypeCallRemoval}})
	e.startRebuild(r)
}

func (e *Engine) startRebuild(r *room) {
	rebuild := &graphRebuild{}
	rebuild.arrivals.Attach(e.graphPages)
	r.rebuild = rebuild
	e.loadInBackground(r.id, false, func(graph *controlGraph, loader *graphLoader) error {
		// Only a user who has sent a control event can be joined.
		localUserIDs := make(map[string]bool)
		recordSender := func(scanned *event.Event) bool {
			if scanned.Stream.Origin == e.options.ServerName {
				localUserIDs[scanned.Body.Sender] = true
			}
			return true
		}
		loader.scanEvents(recordSender)
		for loader.isUsable() {
			var ids []event.ID
			takeArrivalsOrFinish := func() error {
				e.applyWrites()
				if ids = rebuild.takeArrivals(); len(ids) > 0 {
					return nil
				}
				return e.replaceGraph(r, graph, localUserIDs)
			}
			err := loader.updateWhenIdle(takeArrivalsOrFinish)
			if len(ids) == 0 || err != nil {
				return err
			}
			graph.loadEvents(func(yield func(*event.Event) bool) {
				for _, id := range ids {
					if found := loader.findEvent(id); found == nil || !recordSender(found) || !yield(found) {
						return
					}
				}
			})
		}
		return loader.err
	})
}

// replaceGraph ends a rebuild whose graph has every event. localUserIDs has the users whose join may differ.
func (e *Engine) replaceGraph(r *room, graph *controlGraph, localUserIDs map[string]bool) error {
	previous := r.control
	if err := previous.checkIdle(r.id); err != nil {
		return err
	}
	changes := []roomgraph.Change{{Type: roomgraph.TypeCallRemoval}}
	for userID := range localUserIDs {
		if before, after := previous.GetMembership(userID), graph.GetMembership(userID); before != after {
			changes = append(changes, roomgraph.Change{Type: roomgraph.TypeMember, UserID: userID, Previous: before, Current: after})
		}
	}
	r.rebuild.arrivals.Release()
	r.control, r.rebuild, graph.usage = graph, nil, previous.usage
	e.closeGraph(r, previous)
	previous.exclusions.setGraph(graph)
	e.adoptGraph(r)
	e.resetBacklog(r)
	for _, serverName := range append(previous.ListServers(), graph.ListServers()...) {
		e.setParticipant(e.ensureOrigin(r, serverName), graph.HasServer(serverName))
	}
	e.applyStateChanges(r, changes)
	e.markDirty(r)
	e.checkEntry(r)
	return nil
}

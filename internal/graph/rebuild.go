package graph

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
)

// rebuild makes the dag that replaces a graph's. Events cannot be removed from a dag, so a suspension needs a new
// one. The room goes on with the previous one meanwhile, and both get each new event.
type rebuild struct {
	next      *dag
	isScanned bool
	// localUserIDs has the local senders of control events. No other local user can be joined.
	localUserIDs map[string]bool
}

// IsStale reports whether the resolved state has events of an origin that has been suspended since.
func (g *Graph) IsStale() bool {
	g.acquire()
	return g.current.isStale()
}

// NeedsRebuild reports whether an origin has been suspended since the last StartRebuild.
func (g *Graph) NeedsRebuild() bool { return g.IsStale() && g.rebuild == nil }

// StartRebuild excludes the members of suspended origins at once, and their events once a job has built the graph again.
func (g *Graph) StartRebuild() {
	g.acquire()
	g.addExclusionChange()
	g.rebuild = &rebuild{next: newDAG(g), localUserIDs: make(map[string]bool)}
	g.rebuild.next.EnablePaging(g.pages)
	g.exclusions.scheduleReviews()
}

// addEvent accepts a nil rebuild.
func (b *rebuild) addEvent(added *event.Event) {
	if b != nil && b.next.needsEvent(added) {
		b.recordSender(added)
		b.next.enqueueEvent(added)
	}
}

func (b *rebuild) recordSender(sent *event.Event) {
	if sent.Stream.Origin == b.next.LocalServer {
		b.localUserIDs[sent.Body.Sender] = true
	}
}

func (b *rebuild) hasWork() bool { return !b.isScanned || b.next.canAdvance() }

// advance is the work of a job. The first attaches the stored events, and each later one those that arrived since.
func (b *rebuild) advance(yield func()) {
	next := b.next
	events := newScanner(next.owner, next.yieldToOwner)
	next.findStored = func(id event.ID) *event.Event {
		next.yieldToOwner()
		return events.findEvent(id)
	}
	next.runWithYield(yield, func() {
		next.loadEvents(func(visit func(*event.Event) bool) {
			if !b.isScanned {
				events.scanEvents(func(scanned *event.Event) bool {
					b.recordSender(scanned)
					return visit(scanned)
				})
			}
		})
	})
	b.isScanned = true
}

// finishRebuild replaces the dag once the next one has every event, and neither has a job.
func (g *Graph) finishRebuild() {
	b := g.rebuild
	if b == nil || b.hasWork() || g.isRunning[JobLoad] || g.IsBusy() {
		return
	}
	previous := g.current
	for userID := range b.localUserIDs {
		if before, after := previous.GetMembership(userID), b.next.GetMembership(userID); before != after {
			g.update.Changes = append(g.update.Changes, room.Change{Type: room.TypeMember, UserID: userID, Previous: before, Current: after})
		}
	}
	if previous.waiting != nil {
		g.pool.chargeOrigins(previous.waiting.origins, -1)
	}
	previous.releasePages()
	g.current, g.rebuild, g.snapshot, g.update.IsRebuilt = b.next, nil, nil, true
	g.current.activate()
	g.addExclusionChange()
	g.exclusions.scheduleReviews()
	g.resetBacklog()
}

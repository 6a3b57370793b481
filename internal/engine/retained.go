package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// P4: an authorised event of isModerationKind also applies if it exceeds its origin's budgets, follows a gap
// in its stream, or arrives during a load. The room retains it in memory until it is attached.

// maxRetainedSize bounds the retained events of one origin in one room. No other room or origin can use it up.
const maxRetainedSize = 1 << 20

// retainedSet has events in their order of arrival. Its zero value is empty.
type retainedSet struct {
	events []*cachedEvent
	sizes  map[string]int
}

func (s *retainedSet) findEvent(id event.ID) int {
	return slices.IndexFunc(s.events, func(retained *cachedEvent) bool { return retained.ID == id })
}

// canAdd refuses a removal of the sender's own devices, with which any member could fill its server's space.
func (s *retainedSet) canAdd(candidate *event.Event) bool {
	return isModerationKind(candidate.Body) && candidate.Body.GetCallRemoval().GetUserId() != candidate.Body.Sender &&
		s.sizes[candidate.Stream.Origin] < maxRetainedSize && s.findEvent(candidate.ID) < 0
}

func (s *retainedSet) addEvent(added *event.Event) *cachedEvent {
	if s.sizes == nil {
		s.sizes = make(map[string]int)
	}
	s.sizes[added.Stream.Origin] += getCachedSize(added)
	s.events = append(s.events, &cachedEvent{Event: added})
	return s.events[len(s.events)-1]
}

// removeEvent returns nil if the set lacks id.
func (s *retainedSet) removeEvent(id event.ID) *cachedEvent {
	index := s.findEvent(id)
	if index < 0 {
		return nil
	}
	removed := s.events[index]
	s.sizes[removed.Stream.Origin] -= getCachedSize(removed.Event)
	s.events = slices.Delete(s.events, index, index+1)
	return removed
}

// retainEvent applies an event that is not cached, if it is authorised and fits, and reports whether it did.
func (g *controlGraph) retainEvent(candidate *event.Event) bool {
	if !g.retained.canAdd(candidate) || g.Has(candidate.ID) || g.cached[g.waiting.findEvent(candidate.ID)] != nil ||
		g.usage.isRefused(candidate.Stream) || !g.AuthorizePending(&g.pending, candidate.Body) {
		return false
	}
	g.moderationCount++
	g.setApplied(g.retained.addEvent(candidate), true)
	g.scheduleReview()
	return true
}

// retainUnstoredEvent also pushes the event to the room's other servers, since no mark tells them of it.
func (e *Engine) retainUnstoredEvent(r *room, unstored *event.Event) {
	if r.control.retainEvent(unstored) {
		// A pushed event of this server would state a mark that it cannot serve.
		if unstored.Stream.Origin != e.self.Name {
			r.outgoing = append(r.outgoing, unstored)
		}
		e.applyStateChanges(r, r.control.takeChanges())
		e.markDirty(r)
		e.markTimed(r)
	}
}

// retainDuringLoad keeps the peer's own events of isModerationKind for the end of the room's load, if there is one.
func (in *inbound) retainDuringLoad(roomID string, events []*event.Event) error {
	isRetainable := func(received *event.Event) bool {
		return received.Stream.Origin == in.peer.Name && isModerationKind(received.Body)
	}
	if !slices.ContainsFunc(events, isRetainable) {
		return nil
	}
	return in.stage(func() error {
		if _, isLoading := in.engine.findRoomForPeer(in.peer, roomID); isLoading {
			retained := &in.engine.loads[roomID].retained
			for _, received := range events {
				if isRetainable(received) && retained.canAdd(received) {
					retained.addEvent(received)
				}
			}
		}
		return nil
	})
}

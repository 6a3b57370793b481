package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P4: an authorised event of isModerationKind, or a moderator's invite, is retained: it is stored and applies even if
// it exceeds its origin's budgets or follows a gap in its stream. Only the control quota bounds such events.

const (
	// maxDeferredSize bounds the events of one peer that wait for the load of one room.
	maxDeferredSize = 2 << 20
	// maxPushedLevelsCount bounds the changes of the power levels that are pushed with an exclusion.
	maxPushedLevelsCount = 8
)

func isInvite(body *pb.Event) bool {
	return body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
}

// isRetainableKind is false for a removal of the sender's own devices, whose leaves its origin writes anyway.
func isRetainableKind(body *pb.Event) bool {
	return isInvite(body) || (isModerationKind(body) && body.GetCallRemoval().GetUserId() != body.Sender)
}

func (g *controlGraph) isRetainable(candidate *event.Event) bool {
	body := candidate.Body
	return isRetainableKind(body) && !g.usage.isRefused(candidate.Stream) && g.PermitsPending(&g.pending, body) &&
		(!isInvite(body) || g.IsFirstModeratorInvite(&g.pending, body))
}

// retainEvent applies a waiting event without a review, if it is retainable. An event that was not on arrival
// can be when it is received again.
func (g *controlGraph) retainEvent(candidate *event.Event) {
	index := g.waiting.findEvent(candidate.ID)
	if index == 0 || (g.cached[index] != nil && g.cached[index].isApplied) || !g.isRetainable(candidate) {
		return
	}
	if g.review != nil && index < g.review.index {
		// The review has passed the event, and must not end the exclusions that depend on it.
		g.AuthorizePending(&g.review.pending, candidate.Body)
	}
	g.startModeration(g.ensureCached(index), candidate.Body)
	g.scheduleReview()
}

// retainPeerEvent follows each event of a peer that applyEvent ignored or was not given.
func (e *Engine) retainPeerEvent(r *room, received *event.Event) {
	if !isRetainableKind(received.Body) || r.control.Has(received.ID) {
		return
	}
	e.applyRetainable(r, received, fromPeer)
	if r.control.retainEvent(received); r.control.hasWork() {
		e.applyStateChanges(r, r.control.takeChanges())
		e.markDirty(r)
		e.markTimed(r)
	}
}

// applyRetainable stores a new event that its stream cannot take, if it is retainable, and reports whether it did.
func (e *Engine) applyRetainable(r *room, candidate *event.Event, source eventSource) bool {
	if !r.control.isRetainable(candidate) || r.control.isKnown(candidate.ID) {
		return false
	}
	e.applyOutOfOrder(e.ensureOrigin(r, candidate.Stream.Origin), candidate, source)
	e.forwardEvent(r, candidate) // No mark tells the other servers of it.
	return true
}

// forwardEvent pushes a stored event, unless that would state a mark of this server that it cannot serve.
func (e *Engine) forwardEvent(r *room, stored *event.Event) {
	if stored.Stream.Origin != e.self.Name || stored.Body.Sequence <= r.getMark(stored.Stream).Complete {
		r.outgoing = append(r.outgoing, stored)
	}
}

// pushAuthority precedes the push of a local exclusion, so that a peer need not fetch its sender's promotion or invite.
func (e *Engine) pushAuthority(r *room, sender string) {
	for _, id := range r.control.ListAuthority(sender, maxPushedLevelsCount) {
		if slices.ContainsFunc(r.outgoing, func(queued *event.Event) bool { return queued.ID == id }) {
			continue
		}
		if found := e.findControlEvent(r.hash, id); found != nil {
			e.forwardEvent(r, found)
		}
	}
}

// deferredEvents has the events of isRetainableKind that arrived during a load, in order. Its zero value is empty.
type deferredEvents struct {
	events []*event.Event
	sizes  map[*peer]int
	ids    map[event.ID]bool
}

func (d *deferredEvents) addEvent(sender *peer, added *event.Event) {
	if d.sizes == nil {
		d.sizes, d.ids = make(map[*peer]int), make(map[event.ID]bool)
	}
	// Any member can cause invites and forwarded events, which must leave space for the sender's own bans.
	sizeLimit := maxDeferredSize
	if added.Stream.Origin != sender.Name || isInvite(added.Body) {
		sizeLimit /= 2
	}
	if d.sizes[sender] < sizeLimit && !d.ids[added.ID] {
		d.sizes[sender] += getCachedSize(added)
		d.events, d.ids[added.ID] = append(d.events, added), true
	}
}

// deferDuringLoad keeps events for the end of the room's load, if there is one. Nothing can authorise them earlier.
func (in *inbound) deferDuringLoad(roomID string, events []*event.Event) error {
	if !slices.ContainsFunc(events, func(received *event.Event) bool { return isRetainableKind(received.Body) }) {
		return nil
	}
	return in.stage(func() error {
		if _, isLoading := in.engine.findRoomForPeer(in.peer, roomID); isLoading {
			for _, received := range events {
				if isRetainableKind(received.Body) {
					in.engine.loads[roomID].deferred.addEvent(in.peer, received)
				}
			}
		}
		return nil
	})
}

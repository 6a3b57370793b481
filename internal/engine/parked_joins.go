package engine

import (
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

func (e *Engine) mayRecoverLostJoins() bool { return e.recovery.MayRecoverLostEvents(e.now) }

// parkJoin holds a resume until recovery has brought its membership back, or cannot any more, and any
// join until its room is loaded and its user has joined that.
func (e *Engine) parkJoin(request *joinRequest) {
	if parked := e.parkedJoins[request.id]; parked != nil && !parked.isVoid() && parked.session != request.session {
		if parked.session.number > request.session.number {
			e.failJoin(request, errMoved)
			return
		}
		// The device may have kept the older connection, on which it would wait for ever.
		e.failJoin(parked, errMoved)
	}
	e.parkedJoins[request.id] = request
}

// resumeParkedJoins starts each parked join again. One that must still wait is parked again.
func (e *Engine) resumeParkedJoins() {
	for _, request := range slices.Collect(maps.Values(e.parkedJoins)) {
		if !request.isVoid() {
			delete(e.parkedJoins, request.id)
			e.startJoin(request)
		}
	}
}

// expireParkedJoins also forgets the resumes of closed connections, once they could extend no lease.
func (e *Engine) expireParkedJoins() {
	if e.recovery.IsServing() && !e.mayRecoverLostJoins() {
		e.resumeParkedJoins()
	}
	maps.DeleteFunc(e.parkedJoins, func(_ event.MembershipID, request *joinRequest) bool {
		return request.isVoid() && e.now.Sub(request.session.keepAliveAt) > limits.LeaseDelay
	})
}

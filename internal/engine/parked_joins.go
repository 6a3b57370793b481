package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// lostJoinTimeout is how long after a start the resume of an unknown membership waits for a mirror
// or a peer that answers late. P6: six round trips of under 1 s. P5: the rejoin begins within 10 s.
const lostJoinTimeout = 8 * time.Second

func (e *Engine) mayRecoverLostJoins() bool { return e.now.Sub(e.options.StartedAt) < lostJoinTimeout }

// parkJoin holds a resume until recovery has brought its membership back, or cannot any more, and any
// join until its room is loaded and its user has joined that.
func (e *Engine) parkJoin(request *joinRequest) {
	if parked := e.parkedJoins[request.id]; parked != nil && !parked.isVoid() && parked.session.number > request.session.number {
		e.failJoin(request, errMoved)
		return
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
	if e.readiness.isReady && !e.mayRecoverLostJoins() {
		e.resumeParkedJoins()
	}
	maps.DeleteFunc(e.parkedJoins, func(_ event.MembershipID, request *joinRequest) bool {
		return request.isVoid() && e.now.Sub(request.session.keepAliveAt) > limits.LeaseDelay
	})
}

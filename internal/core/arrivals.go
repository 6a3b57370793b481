package core

import (
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/retention"
)

const (
	// exchangeTimeInterval is the time between two writes of a loaded room's exchange time with one origin.
	exchangeTimeInterval = time.Hour
	// maxExchangeTimeCount ends one call of storeExchangeTimes. The next takes the other rooms.
	maxExchangeTimeCount = 1024
)

// checkEventDate records the arrival of a newly stored call event whose date no mirror has checked, if this server's clocks
// contradict that date. isJustSigned is set if the event was signed moments ago.
// Otherwise an early date is known to be wrong only if it precedes the last complete exchange with its origin.
func (e *Engine) checkEventDate(r *room, stored *event.Event, isJustSigned bool) {
	reference := e.timeReference.Load()
	if reference == nil || stored.Stream.Class != event.ClassCall || stored.Body.IsDateConfirmed {
		return
	}
	isBackdated, isFutureDated := reference.CompareDate(stored.Body, e.now, e.options.Clock.WallTime())
	if isFutureDated {
		e.getWrites().PutFutureDate(stored.ID, stored.Body.CreatedAtMs)
	}
	if isFutureDated || isBackdated && (isJustSigned || e.precedesExchangeTime(r, stored)) {
		e.getWrites().PutArrival(stored.ID)
	}
}

// precedesExchangeTime does not see pending writes, and then compares stored with an earlier time.
func (e *Engine) precedesExchangeTime(r *room, stored *event.Event) bool {
	completeAt, err := e.options.Store.ReadExchangeTime(r.hash, stored.Stream.Origin)
	e.checkStore(err)
	return !completeAt.IsZero() && retention.IsDatedBefore(stored.Body, completeAt)
}

// storeExchangeTimes records the origins whose events are complete. It omits the rooms of version 3, since only
// release 0.2 gives a peer a date that is neither checked nor marked as unconfirmed.
func (e *Engine) storeExchangeTimes() {
	reference := e.timeReference.Load()
	if reference == nil || !e.recovery.IsServing() {
		return
	}
	completeAt, rowCount := reference.GetEarliestTime(e.now, e.options.Clock.WallTime()), 0
	for _, r := range e.rooms {
		if r.getState().GetVersion() == event.LatestRoomVersion || rowCount >= maxExchangeTimeCount {
			continue
		}
		for _, remote := range r.ListRemoteOrigins() {
			if e.replication.TakeCompleteExchange(remote, exchangeTimeInterval) {
				e.getWrites().PutExchangeTime(r.hash, remote.Peer.Name, completeAt)
				rowCount++
			}
		}
	}
}

package core

import "github.com/rollcall/rollcall/internal/event"

// checkEventDate records the arrival of a newly stored call event whose date no mirror has checked, if this server's clocks
// contradict that date. isJustSigned is set if the event was signed moments ago. Only then is an early date known to be wrong.
func (e *Engine) checkEventDate(stored *event.Event, isJustSigned bool) {
	reference := e.timeReference.Load()
	if reference == nil || stored.Stream.Class != event.ClassCall || stored.Body.IsDateConfirmed {
		return
	}
	isBackdated, isFutureDated := reference.CompareDate(stored.Body, e.now, e.options.Clock.WallTime())
	if isFutureDated {
		e.getWrites().PutFutureDate(stored.ID, stored.Body.CreatedAtMs)
	}
	if isFutureDated || isBackdated && isJustSigned {
		e.getWrites().PutArrival(stored.ID)
	}
}

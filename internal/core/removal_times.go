package core

import (
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// dateRemoval sets and returns SignedEvent.removal_elapsed_us of a new control event, which the store and the log then keep.
// It is zero for an event that is no removal, or counts as old.
func (e *Engine) dateRemoval(r *room, added *event.Event, source eventSource) elapsed.Time {
	if !admission.IsRemoval(added.Body) {
		return 0
	}
	// Without a stated age, a removal counts from its arrival. In a room's history, that would refuse each join that fetches it.
	isHistory := source == fromMirror || source == fromPeer && (r.IsJoining() || !r.Own.IsParticipant)
	if added.Signed.RemovalElapsedUs == 0 && !isHistory {
		added.Signed.RemovalElapsedUs = int64(e.getElapsedTime())
	}
	e.requestCheckpoints()
	return elapsed.Time(added.Signed.RemovalElapsedUs)
}

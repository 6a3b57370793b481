package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
)

// P4: while a moderator's server may have acknowledged a ban that does not apply here, the room's confirmations
// extend no key. Other servers' events never cause that, and nobody leaves the roster.

// updateWithholding precedes the publication of changes, whose confirmations it limits.
func (e *Engine) updateWithholding(r *room, changes []roster.Change) {
	index := slices.IndexFunc(r.origins, e.mayHaveUnappliedBan)
	if index < 0 && !r.isWithholding {
		return
	}
	// The delta that ends the withholding is limited too, or its removal would make the banned member's key valid again.
	r.confirmationLimit = e.now.Add(-limits.KeyValidity)
	for i := range changes {
		changes[i].ConfirmedAt = min(changes[i].ConfirmedAt, r.confirmationLimit)
	}
	if !r.isWithholding {
		r.withholdingWarningAt = e.now.Add(limits.KeyFreshness)
	}
	if r.isWithholding = index >= 0; !r.isWithholding {
		for _, o := range r.origins {
			o.needsConfirmation = true
		}
		return
	}
	if e.markTimed(r); r.withholdingWarningAt != 0 && e.now >= r.withholdingWarningAt {
		r.withholdingWarningAt = 0
		e.options.Logger.Warn("the room withholds confirmations until the events of a moderator's server apply", "peer", r.origins[index].peer.Name, "room", r.id)
	}
}

// advanceWithholding has the next seal decide again, and reports whether the room withholds.
func (e *Engine) advanceWithholding(r *room) bool {
	if r.isWithholding {
		e.markDirty(r)
	}
	return r.isWithholding
}

func (e *Engine) mayHaveUnappliedBan(o *origin) bool {
	control, name := o.room.control, o.peer.Name
	return (control.waiting.hasUnappliedModeration(name) || e.lacksControlEvents(o)) &&
		!control.usage.isSuspended(name) && e.isActiveServer(name) && control.hasModerator(name)
}

// lacksControlEvents reports whether a connected peer has written control events that are not stored here, or
// has yet to repeat what a load dropped.
func (e *Engine) lacksControlEvents(o *origin) bool {
	if o.entries.IsFollowing() || e.now.Sub(o.peer.ConfirmedAt) > limits.RosterFreshness {
		return false
	}
	if !o.hasStated {
		return o.isParticipant && o.isAwaitingMarks
	}
	return slices.ContainsFunc(o.stated, func(mark stream.Mark) bool {
		return mark.Stream.Class == event.ClassControl && o.streams.GetMark(mark.Stream).Applied < mark.Applied
	})
}

// getPublishedConfirmation returns the confirmation that devices get.
func (o *origin) getPublishedConfirmation() clock.Time {
	if o.room.isWithholding {
		return min(o.entries.GetConfirmedAt(), o.room.confirmationLimit)
	}
	return o.entries.GetConfirmedAt()
}

package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// IsFetchingControlEvents reports whether a server that was admitted to the room has named control events that this one lacks.
func (r *Room) IsFetchingControlEvents() bool {
	isMissing := func(offer historyOffer) bool {
		_, isUnmet := r.getCursor(offer)
		return isUnmet && offer.stream.Class == event.ClassControl
	}
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return !remote.isOutsider() && (remote.hasOmittedControlOffers || slices.ContainsFunc(remote.offers, isMissing))
	})
}

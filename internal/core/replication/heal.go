package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// IsFetchingControlEvents reports whether a server that was admitted to the room has named control events that this one lacks.
func (r *Room) IsFetchingControlEvents() bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), (*Origin).isOfferingControlEvents)
}

// IsFetchingEventsOf reports whether a server that was admitted to the room has named events of serverName that this one lacks.
func (r *Room) IsFetchingEventsOf(serverName string) bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return !remote.isOutsider() && slices.ContainsFunc(remote.offers, func(offer historyOffer) bool {
			_, isUnmet := r.getCursor(offer)
			return isUnmet && offer.stream.Origin == serverName
		})
	})
}

// HasUnfetchedControlEvents reports whether o has named control events that this server lacks, on this link or the last.
func (o *Origin) HasUnfetchedControlEvents() bool {
	return o.isOfferingControlEvents() || !o.isOutsider() && slices.ContainsFunc(o.interruptedOffers, o.Room.isUnmetControlOffer)
}

func (o *Origin) isOfferingControlEvents() bool {
	return !o.isOutsider() && (o.hasOmittedControlOffers || slices.ContainsFunc(o.offers, o.Room.isUnmetControlOffer))
}

func (r *Room) isUnmetControlOffer(offer historyOffer) bool {
	_, isUnmet := r.getCursor(offer)
	return isUnmet && offer.stream.Class == event.ClassControl
}

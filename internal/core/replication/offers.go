package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// IsFetchingControlEvents reports whether a server that was admitted to the room has named control events that this one lacks.
func (r *Room) IsFetchingControlEvents() bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), (*Origin).isOfferingControlEvents)
}

// IsFetchingEventsOf reports whether a server that was admitted to the room has named events of serverName that this one lacks.
func (r *Room) IsFetchingEventsOf(serverName string) bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return !remote.isNonMember() && slices.ContainsFunc(remote.offers, func(offer historyOffer) bool {
			if offer.stream.Origin != serverName {
				return false
			}
			_, isUnmet := r.getCursor(offer)
			return isUnmet
		})
	})
}

// HasOffers is a fast necessary condition of HasUnfetchedControlEvents.
func (o *Origin) HasOffers() bool {
	return o.hasOmittedControlOffers || len(o.offers)+len(o.interruptedOffers) > 0
}

// HasUnfetchedControlEvents reports whether o has named control events that this server lacks, on this link or the last.
func (o *Origin) HasUnfetchedControlEvents() bool {
	return o.isOfferingControlEvents() || !o.isNonMember() && slices.ContainsFunc(o.interruptedOffers, o.Room.isUnmetControlOffer)
}

func (o *Origin) isOfferingControlEvents() bool {
	return !o.isNonMember() && (o.hasOmittedControlOffers || slices.ContainsFunc(o.offers, o.Room.isUnmetControlOffer))
}

func (r *Room) isUnmetControlOffer(offer historyOffer) bool {
	if offer.stream.Class != event.ClassControl {
		return false
	}
	_, isUnmet := r.getCursor(offer)
	return isUnmet
}

// ListUnmetControlOffers returns the positions that make HasUnfetchedControlEvents true.
func (o *Origin) ListUnmetControlOffers() (targets []stream.Watermark) {
	for _, offer := range slices.Concat(o.offers, o.interruptedOffers) {
		if !o.isNonMember() && o.Room.isUnmetControlOffer(offer) {
			targets = append(targets, stream.Watermark{Stream: offer.stream, Complete: offer.target, Applied: offer.target})
		}
	}
	return targets
}

// RestoreControlOffers replaces the control offers of the last link by results of ListUnmetControlOffers, unless a summary
// on the present link has superseded them.
func (o *Origin) RestoreControlOffers(targets []stream.Watermark) {
	if o.hasSummary {
		return
	}
	offers := slices.DeleteFunc(o.interruptedOffers, func(offer historyOffer) bool { return offer.stream.Class == event.ClassControl })
	for _, target := range targets {
		index := slices.IndexFunc(offers, func(offer historyOffer) bool { return offer.stream == target.Stream })
		if index < 0 && len(offers) >= maxOfferCount {
			continue
		}
		if index < 0 {
			index, offers = len(offers), append(offers, historyOffer{stream: target.Stream, isBacklog: true})
		}
		offers[index].target = max(offers[index].target, target.Complete)
	}
	o.interruptedOffers = offers
}

// IsUnentered reports whether the copy holds only what failed entries have fetched: no event of this server is stored,
// and no peer is known to have one. No peer completes such a copy.
func (r *Room) IsUnentered() bool {
	isOwn := func(offer historyOffer) bool { return offer.stream.Origin == r.Own.Peer.Name }
	return len(r.Own.Streams) == 0 && !slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return remote.hasOmittedOffers || slices.ContainsFunc(remote.offers, isOwn) || slices.ContainsFunc(remote.interruptedOffers, isOwn)
	})
}

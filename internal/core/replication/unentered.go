package replication

import "slices"

// IsUnentered reports whether the copy holds only what failed entries have fetched: no event of this server is stored,
// and no peer is known to have one. No peer completes such a copy.
func (r *Room) IsUnentered() bool {
	isOwn := func(offer historyOffer) bool { return offer.stream.Origin == r.Own.Peer.Name }
	return len(r.Own.Streams) == 0 && !slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return remote.hasOmittedOffers || slices.ContainsFunc(remote.offers, isOwn) || slices.ContainsFunc(remote.interruptedOffers, isOwn)
	})
}

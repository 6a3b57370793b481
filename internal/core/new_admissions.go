package core

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// unmarkNewAdmissions applies observeLiveEvent to each admission that arrived in a backlog, but is newer than the fetched
// part of every incomplete stream.
func (r *room) unmarkNewAdmissions() {
	positions := r.listIncompleteControlStreams()
	for userID := range r.fetchedAdmissions {
		eventID := r.getState().GetJoinRulesEventID()
		if userID != "" {
			member := r.getState().GetMemberEvent(userID)
			if eventID = member.ID; !r.hasControlEventsOf(event.GetServerName(member.Sender)) {
				continue
			}
		}
		if len(positions) == 0 || slices.ContainsFunc(positions, func(position *stream.Position) bool {
			return position.Tip == eventID || position.Complete > 0 && !r.getState().PrecedesEntry(position.Tip, [][]byte{eventID[:]})
		}) {
			continue
		}
		admission, err := r.engine.options.Store.FindControlEvent(r.hash, eventID)
		r.engine.checkStore(err)
		if admission != nil && r.hasControlEventsOf(admission.Stream.Origin) {
			r.engine.observeLiveEvent(r, admission.Body)
		}
	}
}

// hasControlEventsOf reports whether this server has every control event that serverName has named on the present link.
func (r *room) hasControlEventsOf(serverName string) bool {
	remote := r.FindOrigin(serverName)
	return remote != nil && remote.HasSummary() && !remote.HasUnfetchedControlEvents()
}

// listIncompleteControlStreams returns this server's position in each control stream of which a peer has more.
func (r *room) listIncompleteControlStreams() (positions []*stream.Position) {
	for _, remote := range r.ListRemoteOrigins() {
		for _, offer := range remote.ListUnmetControlOffers() {
			position := &stream.Position{Stream: offer.Stream}
			if writer := r.FindOrigin(offer.Stream.Origin); writer != nil {
				position = cmp.Or(writer.Streams.Find(offer.Stream), position)
			}
			positions = append(positions, position)
		}
	}
	return positions
}

package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// fetchDelay lets events that are in flight from their origin arrive before they are fetched.
	fetchDelay = time.Second
	// fetchTimeout is when an unanswered fetch moves on to the next peer.
	fetchTimeout = 2 * time.Second
	// refetchTimeout is when the same peer is asked again. Its page may only be slow, and a second
	// copy would queue behind it.
	refetchTimeout = time.Minute
	// maxPageSize bounds a history page, and with it the time for which serving one holds the mutex.
	maxPageSize = 512 << 10
	// maxOfferCount bounds exchange.offers. The next summary names the streams that did not fit.
	maxOfferCount = 256
)

// historyOffer says that a peer has a stream up to target. One mechanism thereby fills the gaps of
// a dead origin, loads the history below a checkpoint and restores this server's own lost events.
type historyOffer struct {
	stream event.Stream
	target uint64
	// isAudit is set when the peer holds other events under the same numbers. The whole stream is
	// then fetched, from cursor on, so that both servers end up with the union.
	isAudit bool
	cursor  uint64
}

// historyFetch is a room's one request in flight.
type historyFetch struct {
	// source is nil when there is none.
	source    *origin
	timeoutAt clock.Time
	// progressBefore is the source's sumCursors at the time of the request.
	progressBefore uint64
	// turn rotates the choice of source, so that a peer that never answers cannot block the others.
	turn int
}

// collectOffers notes what a summary has and this server lacks. It reports whether both have the
// same events.
func (e *Engine) collectOffers(sender *origin, marks map[string][]stream.Mark, isAnswer bool) (hasSameEvents bool) {
	r := sender.room
	unmatchedCount := 0
	for _, writer := range r.origins {
		unmatchedCount += len(writer.streams)
	}
	hasSameEvents = true
	sender.dropMetOffers()
	offerCount := 0
	for _, originMarks := range marks {
		for _, theirs := range originMarks {
			ours := r.getMark(theirs.Stream)
			if ours == theirs {
				unmatchedCount--
				continue
			}
			if hasSameEvents = false; r.control.Usage.IsRefused(theirs.Stream) {
				continue
			}
			delay := fetchDelay
			if theirs.Stream.Origin == e.self.Name || (isAnswer && ours.Applied < theirs.Complete && (theirs.Stream.Class == event.ClassControl || theirs.Stream.Origin == sender.peer.Name)) {
				// Nothing is in flight: these are our own lost events, or the rest of a cut answer.
				delay = 0
			}
			if isAudit := ours.ConflictsWith(theirs); offerCount < maxOfferCount && (isAudit || ours.Complete < theirs.Complete) {
				offerCount++
				e.addOffer(sender, historyOffer{stream: theirs.Stream, target: theirs.Complete, isAudit: isAudit}, delay)
			}
		}
	}
	e.advanceFetch(r)
	return hasSameEvents && unmatchedCount == 0
}

func (e *Engine) addOffer(sender *origin, offer historyOffer, delay time.Duration) {
	if dueAt := e.now.Add(delay); len(sender.offers) == 0 || dueAt < sender.offersDueAt {
		sender.offersDueAt = dueAt
	}
	if index := slices.IndexFunc(sender.offers, func(known historyOffer) bool { return known.stream == offer.stream }); index >= 0 {
		known := &sender.offers[index]
		known.target, known.isAudit = max(known.target, offer.target), known.isAudit || offer.isAudit
	} else if len(sender.offers) < maxOfferCount {
		sender.offers = append(sender.offers, offer)
	}
	e.markTimed(sender.room)
}

// getCursor returns the sequence number after which to fetch, and whether anything is left.
func (r *room) getCursor(offer historyOffer) (uint64, bool) {
	if r.control.Usage.IsRefused(offer.stream) {
		return 0, false
	}
	if offer.isAudit {
		return offer.cursor, offer.cursor < offer.target
	}
	// Pushes move a checkpointed stream on while its history loads, so the target moves too.
	mark := r.getMark(offer.stream)
	return mark.Complete, mark.Complete < max(offer.target, mark.Applied)
}

func (o *origin) dropMetOffers() {
	o.offers = slices.DeleteFunc(o.offers, func(offer historyOffer) bool {
		_, isUnmet := o.room.getCursor(offer)
		return !isUnmet
	})
	if len(o.offers) == 0 {
		o.offers = nil
	}
}

// advanceFetch starts a fetch if one is due, and reports whether the room has offers left.
func (e *Engine) advanceFetch(r *room) (hasOffers bool) {
	if r.fetch.source != nil && e.now < r.fetch.timeoutAt {
		return true
	}
	r.fetch.source = nil
	remotes := r.listRemoteOrigins()
	for offset := range remotes {
		index := (r.fetch.turn + offset) % len(remotes)
		source := remotes[index]
		// The mirrors are a cheaper source than the peers for a server that lost its disk.
		if e.now < max(source.offersDueAt, source.refetchAt) || !e.recovery.HasReplayed() {
			hasOffers = hasOffers || len(source.offers) > 0
			continue
		}
		if source.dropMetOffers(); len(source.offers) == 0 {
			continue
		}
		request := &pb.HistoryRequest{}
		for _, offer := range source.offers {
			cursor, _ := r.getCursor(offer)
			request.Cursors = append(request.Cursors, stream.Mark{Stream: offer.stream, Complete: cursor}.Encode())
		}
		e.sendToPeer(source.peer, &pb.ReplicationMessage{RoomId: r.id, Body: &pb.ReplicationMessage_HistoryRequest{HistoryRequest: request}})
		source.refetchAt = e.now.Add(refetchTimeout)
		r.fetch = historyFetch{source: source, timeoutAt: e.now.Add(fetchTimeout), progressBefore: source.sumCursors(), turn: index + 1}
		return true
	}
	return hasOffers
}

// sumCursors is a measure of progress through the offers.
func (o *origin) sumCursors() (sum uint64) {
	for _, offer := range o.offers {
		cursor, _ := o.room.getCursor(offer)
		sum += cursor
	}
	return sum
}

// finishFetch follows a history page. A page that brought no progress ends the source's offers.
func (e *Engine) finishFetch(source *origin, page []*event.Event) {
	r := source.room
	source.refetchAt = 0
	for index := range source.offers {
		offer := &source.offers[index]
		for _, fetched := range page {
			if offer.isAudit && fetched.Stream == offer.stream {
				offer.cursor = max(offer.cursor, fetched.Body.Sequence)
			}
		}
	}
	if r.fetch.source == source {
		if source.sumCursors() == r.fetch.progressBefore {
			source.offers = nil
		}
		r.fetch.source = nil
		e.advanceFetch(r)
	}
}

// serveHistory answers a history request on the history lane, where it delays no event and no key.
func (e *Engine) serveHistory(reader *origin, cursors map[string][]stream.Mark) {
	page := &pb.EventBatch{}
	if e.mayRead(reader) {
		// Events beyond a mark advance no cursor, so they must not displace those of other streams.
		isCurrent := func(cursor stream.Mark) bool { return reader.room.getMark(cursor.Stream).Complete <= cursor.Complete }
		page.Events = e.readEvents(reader, slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(cursors))...), isCurrent), maxPageSize)
	}
	e.sendOnHistoryLane(reader.peer, &pb.ReplicationMessage{RoomId: reader.room.id, Body: &pb.ReplicationMessage_HistoryPage{HistoryPage: page}})
}

package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// fetchDelay lets events that are in flight from their origin arrive before they are fetched.
	fetchDelay = time.Second
	// answerTimeout is how long the call events that an origin's answer will bring are fetched from nobody. A server that is slow
	// to answer would otherwise have to serve them twice, and one that is slow to read would get them twice.
	answerTimeout = 5 * time.Second
	// fetchTimeout is when an unanswered fetch moves on to the next peer.
	fetchTimeout = 2 * time.Second
	// refetchTimeout is when the same peer is asked again. Its page may only be slow, and a second
	// copy would queue behind it.
	refetchTimeout = time.Minute
	// MaxPageSize bounds a history page, and with it the time of the iteration that serves one.
	MaxPageSize = 512 << 10
	// maxBootstrapPageSize leaves room for a last event within what event.PackEvents takes.
	maxBootstrapPageSize = 3584 << 10
	// minPackedEventCount is the length from which a page is worth packing.
	minPackedEventCount = 64
	// maxOfferCount bounds exchange.offers. The peer's next summary names the streams that did not fit again.
	maxOfferCount = 256
)

// historyOffer records that a peer has a stream up to the sequence number target, which this server lacks. This
// one mechanism fills the gaps that a crashed origin left, loads the history below a checkpoint, and restores this
// server's own lost events.
type historyOffer struct {
	stream event.Stream
	target uint64
	// isBacklog is set if the peer's first summary, an answer or a checkpoint named the events, which are therefore not in flight.
	isBacklog bool
	// isAudit is set when the peer holds other events under the same numbers. The whole stream is
	// then fetched, from cursor on, so that both servers end up with the union.
	isAudit bool
	cursor  uint64
	// conflict is the peer's watermark that began the audit, and deletion what the peer has deleted in the stream.
	conflict stream.Watermark
	deletion *stream.Deletion
	// precedesRequest is set unless the peer has made or repeated the offer since the last request to it.
	precedesRequest bool
}

// historyFetch is a room's one request in flight.
type historyFetch struct {
	// source is nil when there is none.
	source    *Origin
	timeoutAt clock.Time
	// progressBefore is the source's sumCursors at the time of the request.
	progressBefore uint64
	// nextIndex rotates the choice of source, so that a peer that never answers cannot block the others.
	nextIndex int
}

// collectOffers records an offer for each stream in which the sender's summary has events that this server lacks.
// It reports whether both have the same events.
func (m *Machine) collectOffers(sender *Origin, watermarks map[string][]stream.Watermark, isAnswer bool) (hasSameEvents bool) {
	r := sender.Room
	unmatchedCount := 0
	for _, writer := range r.Origins {
		unmatchedCount += len(writer.Streams)
	}
	hasSameEvents = true
	sender.dropMetOffers()
	isBacklog := isAnswer || !sender.hasSummary
	if isBacklog {
		sender.hasOmittedOffers, sender.hasOmittedControlOffers, sender.hasAskedForOmittedOffers = false, false, false
	}
	offerCount := 0
	// Control streams go first, since joins wait for them.
	for _, class := range []event.Class{event.ClassControl, event.ClassCall} {
		for _, originWatermarks := range watermarks {
			for _, theirs := range originWatermarks {
				if theirs.Stream.Class != class {
					continue
				}
				ours := r.GetWatermark(theirs.Stream)
				if ours == theirs {
					unmatchedCount--
					continue
				}
				hasSameEvents = false
				isAudit := ours.ConflictsWith(theirs)
				if r.isRefused(theirs.Stream) || !isAudit && ours.Complete >= theirs.Complete {
					continue
				}
				delay := fetchDelay
				if theirs.Stream.Origin == m.self.Name || (isAnswer && ours.Applied < theirs.Complete && (class == event.ClassControl || theirs.Stream.Origin == sender.Peer.Name)) {
					// Fetch at once, because no push is in flight: these are this server's own lost events, or the
					// rest of a truncated answer.
					delay = 0
				}
				offerCount++
				offer := historyOffer{stream: theirs.Stream, target: theirs.Complete, isBacklog: isBacklog, isAudit: isAudit, conflict: theirs}
				isAdded := offerCount <= maxOfferCount && m.addOffer(sender, offer, delay)
				if !isAdded && isBacklog && !isAudit {
					sender.hasOmittedOffers, sender.hasOmittedControlOffers = true, sender.hasOmittedControlOffers || class == event.ClassControl
				}
			}
		}
	}
	m.advanceFetch(r)
	return hasSameEvents && unmatchedCount == 0
}

// addOffer reports whether the offer fits.
func (m *Machine) addOffer(sender *Origin, offer historyOffer, delay time.Duration) bool {
	m.scheduleTick(sender.Room)
	if dueAt := m.now.Add(delay); len(sender.offers) == 0 || dueAt < sender.offersDueAt {
		sender.offersDueAt = dueAt
	}
	if index := slices.IndexFunc(sender.offers, func(known historyOffer) bool { return known.stream == offer.stream }); index >= 0 {
		known := &sender.offers[index]
		known.precedesRequest = false
		if offer.isAudit {
			known.conflict = offer.conflict
		}
		known.target, known.isAudit, known.isBacklog = max(known.target, offer.target), known.isAudit || offer.isAudit, known.isBacklog || offer.isBacklog
	} else if len(sender.offers) < maxOfferCount {
		sender.offers = append(sender.offers, offer)
	} else {
		return false
	}
	return true
}

// askForOmittedOffers asks for another summary once the offers that were kept are met.
func (m *Machine) askForOmittedOffers(source *Origin) {
	if !source.hasOmittedOffers || source.hasAskedForOmittedOffers || len(source.offers) > 0 || source.isNonMember() {
		return
	}
	source.hasAskedForOmittedOffers, source.needsAnswer = true, true
	if !source.isPushing {
		m.askForWatermarks(source)
	}
	m.MarkDirty(source.Room)
}

// getCursor returns the sequence number after which to fetch, and whether anything is left.
func (r *Room) getCursor(offer historyOffer) (uint64, bool) {
	if r.isRefused(offer.stream) {
		return 0, false
	}
	if offer.isAudit {
		return offer.cursor, offer.cursor < offer.target
	}
	// Pushes move a checkpointed stream on while its history loads, so the target moves too.
	watermark := r.GetWatermark(offer.stream)
	return watermark.Complete, watermark.Complete < max(offer.target, watermark.Applied)
}

func (o *Origin) dropMetOffers() {
	o.offers = slices.DeleteFunc(o.offers, func(offer historyOffer) bool {
		_, isUnmet := o.Room.getCursor(offer)
		return !isUnmet
	})
	if len(o.offers) == 0 {
		o.offers = nil
	}
}

// advanceFetch starts a fetch if one is due, and reports whether the room has offers left.
func (m *Machine) advanceFetch(r *Room) (hasOffers bool) {
	if r.fetch.source != nil && m.now < r.fetch.timeoutAt {
		return true
	}
	r.fetch.source = nil
	remotes := r.ListRemoteOrigins()
	for offset := range remotes {
		index := (r.fetch.nextIndex + offset) % len(remotes)
		source := remotes[index]
		// The mirrors are a cheaper source than the peers for a server that lost its disk.
		if m.now < max(source.offersDueAt, source.refetchAt) || !m.hasReplayed {
			hasOffers = hasOffers || len(source.offers) > 0
			continue
		}
		source.dropMetOffers()
		offers := source.selectOffers()
		if len(offers) == 0 {
			source.offers, source.hasOmittedOffers = nil, source.hasOmittedOffers || len(source.offers) > 0
			m.askForOmittedOffers(source)
			m.requestMissingParents(source)
			continue
		}
		if !slices.ContainsFunc(offers, func(offer historyOffer) bool { return !m.isAwaitedInAnswer(r, offer) }) {
			hasOffers = true
			continue
		}
		request := &pb.HistoryRequest{AcceptsDeletions: true}
		for _, offer := range offers {
			cursor, _ := r.getCursor(offer)
			if offer.isAudit && cursor == 0 && offer.stream.Origin == source.Peer.Name {
				m.pushLiveEntries(source, offer.stream)
			}
			request.Cursors = append(request.Cursors, stream.Watermark{Stream: offer.stream, Complete: cursor}.Encode())
		}
		m.SendToPeer(source.Peer, &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_HistoryRequest{HistoryRequest: request}})
		for index := range source.offers {
			source.offers[index].precedesRequest = true
		}
		source.refetchAt = m.now.Add(refetchTimeout)
		r.fetch = historyFetch{source: source, timeoutAt: m.now.Add(fetchTimeout), progressBefore: source.sumCursors(), nextIndex: index + 1}
		return true
	}
	return hasOffers
}

// isAwaitedInAnswer reports whether the origin of the offered events is about to send them.
func (m *Machine) isAwaitedInAnswer(r *Room, offer historyOffer) bool {
	writer := r.FindOrigin(offer.stream.Origin)
	return offer.stream.Class == event.ClassCall && !offer.isAudit && writer != nil && writer.hasStated && m.now < writer.answerTimeoutAt
}

// selectOffers returns the offers to request next. A non-member server may be a server that joined while this one was away, and
// its other events would fill each page only to be refused. So it is asked for other servers' control events, which
// include the parents of its join, and then for the beginnings of its own control streams. The rest is offered again
// once its join is attached.
func (o *Origin) selectOffers() []historyOffer {
	if !o.isNonMember() {
		return o.offers
	}
	var parents, beginnings []historyOffer
	for _, offer := range o.offers {
		switch cursor, _ := o.Room.getCursor(offer); {
		case offer.stream.Class != event.ClassControl:
		case offer.stream.Origin != o.Peer.Name:
			parents = append(parents, offer)
		case cursor == 0:
			beginnings = append(beginnings, offer)
		}
	}
	if len(parents) > 0 {
		return parents
	}
	return beginnings
}

// sumCursors is a measure of progress through the offers.
func (o *Origin) sumCursors() (sum uint64) {
	for _, offer := range o.offers {
		cursor, _ := o.Room.getCursor(offer)
		sum += cursor
	}
	return sum
}

// FinishFetch must be called after the events of a history page have been handled. If the page brought no
// progress, it drops the offers that preceded its request. A later one may have overtaken the page, which the source
// may have limited to what a former server can read.
func (m *Machine) FinishFetch(source *Origin, page []*event.Event) {
	r := source.Room
	source.refetchAt = 0
	for index := range source.offers {
		offer := &source.offers[index]
		for _, fetched := range page {
			if offer.isAudit && fetched.Stream == offer.stream {
				offer.cursor = offer.deletion.Skip(max(offer.cursor, fetched.Body.Sequence))
			}
		}
		if offer.isAudit && offer.cursor >= offer.target {
			m.finishAudit(source, *offer)
		}
	}
	if r.fetch.source == source {
		if source.sumCursors() == r.fetch.progressBefore {
			source.offers = slices.DeleteFunc(source.offers, func(offer historyOffer) bool { return offer.precedesRequest })
			if len(source.offers) == 0 {
				source.offers, source.hasOmittedOffers, source.hasOmittedControlOffers = nil, false, false
			}
		}
		r.fetch.source = nil
		m.advanceFetch(r)
	}
	m.requestMissingParents(source)
}

// ServeHistory answers a history request on the history lane, where it delays no event and no key.
func (m *Machine) ServeHistory(reader *Origin, cursors map[string][]stream.Watermark) {
	r, page := reader.Room, &pb.EventBatch{}
	if mayRead := m.MayRead(reader); mayRead || reader.wasAdmitted() {
		// A stream that cannot advance the reader's cursor would displace the events of other streams.
		isUseless := func(cursor stream.Watermark) bool { return r.GetWatermark(cursor.Stream).Complete <= cursor.Complete }
		served := slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(cursors))...), isUseless)
		// Control events go first, since joins wait for them.
		slices.SortStableFunc(served, func(a, b stream.Watermark) int { return cmp.Compare(a.Stream.Class, b.Stream.Class) })
		if mayRead {
			m.openReadLimit(reader)
			served, sizeLimit := reader.selectPage(served)
			page.Events = m.readEvents(reader, served, sizeLimit)
		} else {
			page.Events, page.Withheld = m.readFormerEvents(reader, served)
		}
		page.Deletions = r.encodeDeletions(cursors)
		if len(page.Events) >= minPackedEventCount {
			if page.PackedEvents = event.PackEvents(page.Events); page.PackedEvents != nil {
				page.Events = nil
			}
		}
	}
	if reader.Peer.isLinked {
		message, effects := &pb.ReplicationMessage{RoomId: reader.Room.ID, Body: &pb.ReplicationMessage_HistoryPage{HistoryPage: page}}, m.getEffects()
		effects.HistoryPages = append(effects.HistoryPages, Outgoing{reader.Peer, [][]byte{EncodeFrame(message)}})
	}
}

// selectPage returns those of cursors that the next page for o continues, and its size limit. cursors has the control streams first. A
// server that bootstraps the room waits for all of those. So it gets no call event with them, and packed pages that are about as large
// on the link as other pages: each request leaves the link idle, and each burst can lose its tail.
func (o *Origin) selectPage(cursors []stream.Watermark) (_ []stream.Watermark, sizeLimit int) {
	if o.IsParticipant || len(cursors) == 0 || cursors[0].Stream.Class != event.ClassControl {
		return cursors, MaxPageSize
	}
	cursors = slices.DeleteFunc(cursors, func(cursor stream.Watermark) bool { return cursor.Stream.Class != event.ClassControl })
	return cursors, maxBootstrapPageSize
}

// IsAwaitingPeer reports whether a participant has yet to renew the room, or to return an event of this server.
// isAwaited selects the peers that count.
func (m *Machine) IsAwaitingPeer(r *Room, isAwaited func(*Peer) bool) bool {
	return r.Own.IsParticipant && slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool {
		return remote.IsParticipant && isAwaited(remote.Peer) && (!remote.Entries.IsCovered() || remote.IsOfferingOwnEvents())
	})
}

// IsOfferingOwnEvents reports whether the peer has events of this server that have yet to be fetched.
func (o *Origin) IsOfferingOwnEvents() bool {
	return slices.ContainsFunc(o.offers, func(offer historyOffer) bool { return offer.stream.Origin == o.Room.Own.Peer.Name })
}

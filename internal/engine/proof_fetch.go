package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server fetches a proof in pages, one at a time, until it reaches events that it has attached. The sizes
// below set only the number of round trips.

const (
	// maxRequestedProofCount and maxAttachedIDCount bound a ProofRequest.
	maxRequestedProofCount = 4096
	maxAttachedIDCount     = 64
	// pushedProofSize is the size of the page that follows the push of an exclusion, unrequested.
	pushedProofSize = 16 << 10
)

// proofFetch is a set's one request in flight.
type proofFetch struct {
	// next is the first node that no request has covered.
	next proofIndex
	// requestID is 0 while no request is in flight.
	requestID uint64
	requested []proofIndex
	// attachedIDs has the last nodes that next has passed as attached.
	attachedIDs [][]byte
	// Disputed nodes are requested at retryAt, and unanswered ones at timeoutAt. Each is zero when unset.
	retryAt, timeoutAt clock.Time
}

// endRequest leaves all but the first answeredCount nodes to the next request.
func (f *proofFetch) endRequest(answeredCount int) {
	if answeredCount < len(f.requested) {
		f.next = f.requested[answeredCount]
	}
	f.requestID, f.requested, f.timeoutAt = 0, nil, 0
}

func (s *proofSet) canRequestProofs() bool {
	return !s.isReleased && s.fetch.requestID == 0 && s.peer.link != nil && s.fetch.next < s.nodes.Len()
}

// requestProofs asks the set's server for the next unattached nodes whose auth events are unknown or disputed.
func (s *proofSet) requestProofs() {
	e, fetch := s.table.engine, &s.fetch
	if fetch.timeoutAt != 0 && e.now >= fetch.timeoutAt {
		fetch.endRequest(0)
	}
	if fetch.retryAt != 0 && e.now >= fetch.retryAt && fetch.requestID == 0 && !s.canRequestProofs() {
		*fetch = proofFetch{}
	}
	if !s.canRequestProofs() {
		return
	}
	request := &pb.ProofRequest{IsRelayed: s.source.IsRelayed}
	fetch.next = max(fetch.next, 1)
	for end := min(s.nodes.Len(), fetch.next+maxRequestedProofCount); fetch.next < end; fetch.next++ {
		e.graphPages.Trim()
		if node := s.nodes.At(fetch.next); s.table.isAttached(node.id) {
			fetch.attachedIDs = append(fetch.attachedIDs[max(len(fetch.attachedIDs)+1-maxAttachedIDCount, 0):], slices.Clone(node.id[:]))
		} else if !node.hasAuth || node.isDisputed {
			request.EventIds, fetch.requested = append(request.EventIds, slices.Clone(node.id[:])), append(fetch.requested, fetch.next)
		}
	}
	if len(fetch.requested) > 0 {
		if e.proofMessageCount++; s.source.IsRelayed {
			fetch.timeoutAt = e.now.Add(relayTimeout)
		}
		fetch.requestID, request.RequestId, request.AttachedEventIds = e.proofMessageCount, e.proofMessageCount, fetch.attachedIDs
		e.sendToPeer(s.peer, &pb.ReplicationMessage{RoomId: s.table.roomID, Body: &pb.ReplicationMessage_ProofRequest{ProofRequest: request}})
	}
}

// disputeNode follows a failed check. A server that relayed the event may have another proof by now. If it has
// none, it omits the event from its answer, which ends the retries.
func (s *proofSet) disputeNode(index proofIndex) {
	if node := s.nodes.At(index); s.source.IsRelayed && s.fetch.requestID == 0 && !node.isDisputed {
		node.isDisputed, s.fetch.retryAt = true, cmp.Or(s.fetch.retryAt, s.table.engine.now.Add(fetchDelay))
	}
}

// restartProofExchange follows a summary that is or needs an answer. A peer sends one after each cause of a lost
// message: a new link, a load, and its entry into the room.
func (e *Engine) restartProofExchange(p *peer, roomID string) {
	t := e.findExclusionTable(roomID)
	if t == nil {
		return
	}
	for _, set := range t.sets {
		if set.peer == p {
			set.fetch.endRequest(0)
			set.enqueueSet()
		}
	}
	if r := e.rooms[roomID]; r != nil && t.applied != nil {
		e.ensureOrigin(r, p.Name).relay.pageID = 0
		e.markDirty(r)
	}
}

func (in *inbound) handleProofRequest(roomID string, request *pb.ProofRequest) error {
	err := cmp.Or(
		validateEventIDs("event_ids of a proof request", request.EventIds, maxRequestedProofCount),
		validateEventIDs("attached_event_ids of a proof request", request.AttachedEventIds, maxAttachedIDCount))
	if err != nil {
		return err
	}
	return in.serveRequest(roomID, func(reader *origin) {
		if e := in.engine; e.mayRead(reader) {
			page := e.buildProofPage(reader.room, request.EventIds, request.AttachedEventIds, maxPageSize)
			page.RequestId, page.IsRelayed = request.RequestId, request.IsRelayed
			reader.peer.chargeWork(len(request.EventIds) + len(page.Links))
			e.sendProofPage(reader, page)
		}
	})
}

// sendProofPage keeps relayed events, whose amount other servers decide, off the events lane.
func (e *Engine) sendProofPage(recipient *origin, page *pb.ProofPage) {
	if message := newProofMessage(recipient.room.id, page); page.IsRelayed {
		e.sendOnHistoryLane(recipient.peer, message)
	} else {
		e.sendToPeer(recipient.peer, message)
	}
}

func newProofMessage(roomID string, page *pb.ProofPage) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_ProofPage{ProofPage: page}}
}

// encodePushedProofs returns a frame with the start of the proofs of this server's exclusions among events, or nil.
func (e *Engine) encodePushedProofs(r *room, events []*event.Event) []byte {
	var ids [][]byte
	for _, pushed := range events {
		if pushed.Stream.Class == event.ClassControl && pushed.Stream.Origin == e.self.Name && isExcludingKind(pushed.Body) && !isOwnRemoval(pushed.Body) {
			ids = append(ids, pushed.ID[:])
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return encodeFrame(newProofMessage(r.id, e.buildProofPage(r, ids, nil, pushedProofSize)))
}

// buildProofPage returns about sizeLimit bytes of the events in ids and of their auth events, breadth first. After
// the first link it also ends at maxAttachTime, because the time of a link depends on the size of the power levels.
func (e *Engine) buildProofPage(r *room, ids, omittedIDs [][]byte, sizeLimit int) *pb.ProofPage {
	page, queue, isVisited := &pb.ProofPage{}, slices.Clone(ids), make(map[event.ID]bool)
	for _, id := range omittedIDs {
		isVisited[event.ID(id)] = true
	}
	hasTime := e.limitHoldTime(maxAttachTime)
	for index := 0; index < len(queue) && sizeLimit > 0 && (len(page.Links) == 0 || hasTime()); index++ {
		page.AnsweredCount = uint32(min(index+1, len(ids)))
		if len(queue[index]) == 0 || isVisited[event.ID(queue[index])] {
			continue
		}
		isVisited[event.ID(queue[index])] = true
		if link := e.findProofLink(r, event.ID(queue[index])); link != nil {
			page.Links, queue = append(page.Links, link), append(queue, link.AuthEventIds...)
			sizeLimit -= len(link.Event.Body)
		}
	}
	return page
}

// findProofLink returns an event that is in the graph or is authorised, or nil. The first set that authorises
// an auth event also authorises those that it needs, so proofs from several sets form no cycle.
func (e *Engine) findProofLink(r *room, id event.ID) *pb.ProofLink {
	e.graphPages.Trim()
	if r.control.Has(id) {
		if found := e.findControlEvent(r.hash, id); found != nil {
			return &pb.ProofLink{Event: found.Signed, AuthEventIds: r.control.ListAuthEvents(found)}
		}
	}
	for _, isExclusion := range [...]bool{false, true} {
		for _, set := range r.control.exclusions.sets {
			if index := set.findNode(id, isExclusion); set.nodes.At(index).isAuthorized {
				found := set.readEvent(index)
				if set.permitsNode(index, found, roomgraph.Authority{}) {
					return &pb.ProofLink{Event: found.Signed, AuthEventIds: r.control.ListAuthEvents(found)}
				}
				return &pb.ProofLink{Event: found.Signed, AuthEventIds: set.listAuthIDs(index)}
			}
		}
	}
	return nil
}

func (in *inbound) verifyProofPage(roomID string, page *pb.ProofPage) ([]*event.Event, error) {
	signed := make([]*pb.SignedEvent, len(page.Links))
	for index, link := range page.Links {
		isMalformed := func(id []byte) bool { return len(id) != 0 && len(id) != len(event.ID{}) }
		if count := len(link.AuthEventIds); (count != 0 && count != roomgraph.AuthRoleCount) || slices.ContainsFunc(link.AuthEventIds, isMalformed) {
			return nil, fmt.Errorf("proof link %d must have 0 or %d auth_event_ids of 0 or %d bytes", index, roomgraph.AuthRoleCount, len(event.ID{}))
		}
		signed[index] = link.Event
	}
	events, err := in.verifyEvents(roomID, signed)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(events, func(linked *event.Event) bool { return linked.Stream.Class != event.ClassControl }); index >= 0 {
		return nil, fmt.Errorf("proof link %d is not a control event", index)
	}
	return events, nil
}

func (in *inbound) handleProofPage(roomID string, page *pb.ProofPage) error {
	events, err := in.verifyProofPage(roomID, page)
	if err != nil {
		return err
	}
	e, source := in.engine, store.ProofSource{ServerName: in.peer.Name, IsRelayed: page.IsRelayed}
	for start := 0; start < len(events); start += eventChunkSize {
		err := in.withExclusionTable(roomID, func(t *exclusionTable) {
			for index := start; index < min(start+eventChunkSize, len(events)); index++ {
				t.addProofLink(source, page.Links[index], events[index])
			}
		})
		if err != nil {
			return err
		}
	}
	return in.withExclusionTable(roomID, func(t *exclusionTable) {
		if page.RelayPageId != 0 {
			e.sendToPeer(in.peer, &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_RelayAcknowledgement{RelayAcknowledgement: page.RelayPageId}})
		}
		if set := t.findSet(source); set != nil {
			if page.RequestId != 0 && page.RequestId == set.fetch.requestID {
				set.fetch.endRequest(int(min(max(page.AnsweredCount, 1), maxRequestedProofCount)))
				set.scheduleReview() // disputeNode ignored the checks that failed during the request.
			}
			set.reviewOnArrival()
		}
	})
}

// withExclusionTable calls handle under the mutex, unless the room is unknown.
func (in *inbound) withExclusionTable(roomID string, handle func(*exclusionTable)) error {
	return in.stage(func() error {
		in.engine.findRoomForPeer(in.peer, roomID) // It loads the room.
		if t := in.engine.findExclusionTable(roomID); t != nil {
			handle(t)
			t.publishChanges()
		}
		return nil
	})
}

// addProofLink ignores an event that is not relayed as an exclusion, and for which the set has no node.
func (t *exclusionTable) addProofLink(source store.ProofSource, link *pb.ProofLink, linked *event.Event) {
	if source.IsRelayed && (link.IsExclusion || t.isSearchResult(link, linked)) {
		t.addExclusion(source, linked)
	}
	if set := t.findSet(source); set != nil && !t.isAttached(linked.ID) {
		for _, isExclusion := range [...]bool{false, true} {
			if set.findNode(linked.ID, isExclusion) != 0 {
				set.addEvent(linked, isExclusion, link.AuthEventIds)
			}
		}
	}
}

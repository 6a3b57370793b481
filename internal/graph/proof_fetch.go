package graph

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server fetches a proof in pages, one at a time, until it reaches events that it has attached. The sizes
// below set only the number of round trips.

const (
	// MaxRequestedProofCount and MaxAttachedIDCount bound a ProofRequest.
	MaxRequestedProofCount = 4096
	MaxAttachedIDCount     = 64
	// maxProofPageSize bounds an answer and a relayed page.
	maxProofPageSize = 512 << 10
	// pushedProofSize is the size of the page that follows the push of an exclusion, unrequested.
	pushedProofSize = 16 << 10
	// maxProofPageDuration ends a page after its first link, whose time depends on the size of the power levels.
	maxProofPageDuration = 100 * time.Millisecond
	// proofRetryDelay separates two requests for the same proof.
	proofRetryDelay = time.Second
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
	return !s.isReleased && s.fetch.requestID == 0 && s.fetch.next < s.nodes.Len() && s.table.graph.pool.options.IsLinked(s.source.ServerName)
}

// requestProofs asks the set's server for the next unattached nodes whose auth events are unknown or disputed.
func (s *proofSet) requestProofs() {
	g, fetch := s.table.graph, &s.fetch
	now := g.pool.options.Clock.Now()
	if fetch.timeoutAt != 0 && now >= fetch.timeoutAt {
		fetch.endRequest(0)
	}
	if fetch.retryAt != 0 && now >= fetch.retryAt && fetch.requestID == 0 && !s.canRequestProofs() {
		*fetch = proofFetch{}
	}
	if !s.canRequestProofs() {
		return
	}
	request := &pb.ProofRequest{IsRelayed: s.source.IsRelayed}
	fetch.next = max(fetch.next, 1)
	for end := min(s.nodes.Len(), fetch.next+MaxRequestedProofCount); fetch.next < end; fetch.next++ {
		g.pages.Trim()
		if node := s.nodes.At(fetch.next); s.table.isAttached(node.id) {
			fetch.attachedIDs = append(fetch.attachedIDs[max(len(fetch.attachedIDs)+1-MaxAttachedIDCount, 0):], slices.Clone(node.id[:]))
		} else if !node.hasAuth || node.isDisputed {
			request.EventIds, fetch.requested = append(request.EventIds, slices.Clone(node.id[:])), append(fetch.requested, fetch.next)
		}
	}
	if len(fetch.requested) > 0 {
		g.pool.messageCount++
		if s.source.IsRelayed {
			fetch.timeoutAt = now.Add(relayTimeout)
		}
		fetch.requestID, request.RequestId, request.AttachedEventIds = g.pool.messageCount, g.pool.messageCount, fetch.attachedIDs
		g.update.Requests = append(g.update.Requests, Request{s.source.ServerName, request})
	}
}

// disputeNode follows a failed check. A server that relayed the event may have another proof by now. If it has
// none, it omits the event from its answer, which ends the retries.
func (s *proofSet) disputeNode(index proofIndex) {
	if node := s.nodes.At(index); s.source.IsRelayed && s.fetch.requestID == 0 && !node.isDisputed {
		node.isDisputed, s.fetch.retryAt = true, cmp.Or(s.fetch.retryAt, s.table.graph.pool.options.Clock.Now().Add(proofRetryDelay))
	}
}

// RestartProofExchange follows the loss of messages to or from a server.
func (g *Graph) RestartProofExchange(serverName string) {
	if cursor := g.findRelayCursor(serverName); cursor != nil {
		cursor.pageID, g.update.IsRelayDue = 0, true
	}
	for _, set := range g.exclusions.sets {
		if set.source.ServerName == serverName {
			set.fetch.endRequest(0)
		}
	}
}

// IsProving reports whether a proof is being fetched or reviewed.
func (g *Graph) IsProving() bool {
	g.acquire()
	isFetching := func(set *proofSet) bool { return set.fetch.requestID != 0 || set.canRequestProofs() }
	return g.isRunning[JobReview] || g.exclusions.isReviewDue || slices.ContainsFunc(g.exclusions.sets, isFetching)
}

// AnswerProofRequest takes a request whose IDs have been validated.
func (g *Graph) AnswerProofRequest(request *pb.ProofRequest) *pb.ProofPage {
	page := g.buildProofPage(request.EventIds, request.AttachedEventIds, maxProofPageSize)
	page.RequestId, page.IsRelayed = request.RequestId, request.IsRelayed
	return page
}

// BuildPushedProofs returns the start of the proofs of this server's exclusions among events, or nil.
func (g *Graph) BuildPushedProofs(events []*event.Event) *pb.ProofPage {
	var ids [][]byte
	for _, pushed := range events {
		if pushed.Stream.Origin == g.pool.options.ServerName && isExcludingKind(pushed.Body) && !isOwnRemoval(pushed.Body) {
			ids = append(ids, pushed.ID[:])
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return g.buildProofPage(ids, nil, pushedProofSize)
}

// buildProofPage returns about sizeLimit bytes of the events in ids and of their auth events, breadth first.
func (g *Graph) buildProofPage(ids, omittedIDs [][]byte, sizeLimit int) *pb.ProofPage {
	g.acquire()
	page, queue, isVisited := &pb.ProofPage{}, slices.Clone(ids), make(map[event.ID]bool)
	for _, id := range omittedIDs {
		isVisited[event.ID(id)] = true
	}
	hasTime := g.limitDuration(maxProofPageDuration)
	for index := 0; index < len(queue) && sizeLimit > 0 && (len(page.Links) == 0 || hasTime()); index++ {
		page.AnsweredCount = uint32(min(index+1, len(ids)))
		if len(queue[index]) == 0 || isVisited[event.ID(queue[index])] {
			continue
		}
		isVisited[event.ID(queue[index])] = true
		if link := g.findProofLink(event.ID(queue[index])); link != nil {
			page.Links, queue = append(page.Links, link), append(queue, link.AuthEventIds...)
			sizeLimit -= len(link.Event.Body)
		}
	}
	return page
}

// findProofLink returns an event that is in the graph or is authorised, or nil. The first set that authorises
// an auth event also authorises those that it needs, so proofs from several sets form no cycle.
func (g *Graph) findProofLink(id event.ID) *pb.ProofLink {
	g.pages.Trim()
	if g.current.Has(id) {
		if found := g.findStored(id); found != nil {
			return &pb.ProofLink{Event: found.Signed, AuthEventIds: g.current.ListAuthEvents(found)}
		}
	}
	for _, isExclusion := range [...]bool{false, true} {
		for _, set := range g.exclusions.sets {
			if index := set.findNode(id, isExclusion); set.nodes.At(index).isAuthorized {
				found := set.readEvent(index)
				if set.permitsNode(index, found, room.Authority{}) {
					return &pb.ProofLink{Event: found.Signed, AuthEventIds: g.current.ListAuthEvents(found)}
				}
				return &pb.ProofLink{Event: found.Signed, AuthEventIds: set.listAuthIDs(index)}
			}
		}
	}
	return nil
}

// AddProofLinks takes some links of a server's page, and their verified events. FinishProofPage follows the last.
func (g *Graph) AddProofLinks(source store.ProofSource, links []*pb.ProofLink, events []*event.Event) {
	g.acquire()
	for index, link := range links {
		g.exclusions.addProofLink(source, link, events[index])
	}
}

// FinishProofPage requests what the proofs of source still lack.
func (g *Graph) FinishProofPage(source store.ProofSource, page *pb.ProofPage) {
	g.acquire()
	set := g.exclusions.findSet(source)
	if set == nil {
		return
	}
	if page.RequestId != 0 && page.RequestId == set.fetch.requestID {
		set.fetch.endRequest(int(min(max(page.AnsweredCount, 1), MaxRequestedProofCount)))
		set.scheduleReview() // disputeNode ignored the checks that failed during the request.
	}
	set.requestProofs()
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

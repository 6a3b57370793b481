package engine

import (
	"cmp"
	"time"

	roomgraph "github.com/rollcall/rollcall/internal/room"
)

const (
	// tickReviewTime is how long each tick reviews proofs.
	tickReviewTime = tickAttachTime / 2
	// reviewSkipCount is how many nodes one step of a review may pass without checking one.
	reviewSkipCount = 256
)

// proofReview replays the proofs of a set in bounded steps. Its two scans take turns, so that checking the
// applied exclusions again delays no new one. A scan is never restarted, or a peer could keep it from ending.
type proofReview struct {
	unapplied, applied proofScan
	isAppliedNext      bool
	// epoch grows at the start of each scan. An auth event is checked once in an epoch, and a scan covers only the
	// exclusions that arrived before its start. So no result from before a demotion authorises a later arrival.
	epoch uint32
	// top is the top of the stack of a depth-first search, which is linked by proofNode.caller.
	top proofIndex
	// isInitialized is set once a scan of the unapplied exclusions has ended.
	isInitialized bool
	// attachedCount is the length of a prefix of the nodes that has no unattached exclusion.
	attachedCount proofIndex
}

type proofScan struct {
	next, end proofIndex
	isDue     bool
}

func (c *proofScan) hasWork() bool { return c.isDue || c.next < c.end }

// scheduleReview follows each change of the set or of the graph.
func (s *proofSet) scheduleReview() {
	s.review.unapplied.isDue, s.review.applied.isDue = true, true
	s.enqueueSet()
}

func (s *proofSet) enqueueSet() {
	if queues := s.table.engine.dueProofSets; !s.isQueued {
		s.isQueued, queues[s.source] = true, append(queues[s.source], s)
	}
}

// advanceReviews divides tickReviewTime equally among the sources, whose rooms take turns.
func (e *Engine) advanceReviews() {
	share := tickReviewTime / time.Duration(max(len(e.dueProofSets), 1))
	for source, queue := range e.dueProofSets {
		deadline := e.options.Clock.Now().Add(share)
		hasTime := func() bool { return e.options.Clock.Now() < deadline }
		for range len(queue) {
			set := queue[0]
			if set.isQueued = set.runReview(hasTime); set.isQueued {
				queue = append(queue, set)
			}
			if queue[0], queue = nil, queue[1:]; !hasTime() {
				break
			}
		}
		if e.dueProofSets[source] = queue; len(queue) == 0 {
			delete(e.dueProofSets, source)
		}
	}
}

// reviewOnArrival spares a page the wait for the next tick. A peer's pages get tickReviewTime in each
// tickInterval, or their reviews could use up its share of the mutex.
func (s *proofSet) reviewOnArrival() {
	e, p := s.table.engine, s.peer
	if e.now.Sub(p.reviewDeadline) >= tickInterval {
		p.reviewDeadline = e.now.Add(tickReviewTime)
	}
	if s.runReview(func() bool { return e.options.Clock.Now() < p.reviewDeadline }) {
		s.enqueueSet()
	}
}

// runReview requests what the set lacks, and reviews it while hasTime holds. It reports whether work remains.
func (s *proofSet) runReview(hasTime func() bool) bool {
	if s.isReleased {
		return false
	}
	s.requestProofs()
	defer s.table.publishChanges()
	for s.advanceReview() {
		if !hasTime() {
			return true
		}
	}
	return s.canRequestProofs() || s.fetch.retryAt != 0 || s.fetch.timeoutAt != 0
}

// advanceReview does one step, and reports whether there was one. It deletes a set whose exclusions are all attached.
func (s *proofSet) advanceReview() bool {
	t, review := s.table, &s.review
	if s.isReleased || !t.isRestored {
		return false
	}
	t.engine.graphPages.Trim()
	isCompacting := t.applied != nil && t.applied.targets.CompactRuns()
	switch {
	case review.attachedCount == s.nodes.Len():
		t.deleteSet(s)
		return false
	case review.top != 0:
		s.advanceSearch()
	case s.skipAttachedNode():
	case review.applied.hasWork() && (review.isAppliedNext || !review.unapplied.hasWork()):
		s.advanceScan(&review.applied, true)
	case review.unapplied.hasWork():
		s.advanceScan(&review.unapplied, false)
	default:
		return isCompacting
	}
	if scan := review.unapplied; review.top == 0 && scan.end > 0 && scan.next == scan.end {
		review.isInitialized = true
	}
	return true
}

// skipAttachedNode increments attachedCount if it can, and reports whether it did.
func (s *proofSet) skipAttachedNode() bool {
	index := s.review.attachedCount
	if node := s.nodes.At(index); node.isExclusion {
		if !s.table.isAttached(node.id) {
			return false
		}
		s.setAuthorized(index, s.readEvent(index), false)
	}
	s.review.attachedCount++
	return true
}

// advanceScan visits the next exclusion whose isAuthorized equals isApplied.
func (s *proofSet) advanceScan(scan *proofScan, isApplied bool) {
	if s.review.isAppliedNext = !isApplied; scan.next == scan.end {
		*scan = proofScan{next: s.review.attachedCount, end: s.nodes.Len()}
		s.review.epoch++
	}
	for end := min(scan.end, scan.next+reviewSkipCount); scan.next < end; {
		index := scan.next
		scan.next++
		if node := s.nodes.At(index); node.isExclusion && node.isAuthorized == isApplied && (isApplied || !s.table.isAttached(node.id)) {
			s.visitNode(index)
			return
		}
	}
}

// visitNode decides a node by the resolved state alone, or else pushes it on the stack.
func (s *proofSet) visitNode(index proofIndex) {
	visited := s.readEvent(index)
	isAuthorized := s.permitsNode(index, visited, roomgraph.Authority{})
	node := s.nodes.At(index)
	if node.visitEpoch = s.review.epoch; isAuthorized || !s.isEligible(index, visited) {
		s.setAuthorized(index, visited, isAuthorized)
	} else {
		node.isOnStack, node.caller, s.review.top = true, s.review.top, index
	}
}

// searchOrder has first the roles that are most often needed. Anyone may have lengthened the proof of one that is not.
var searchOrder = [roomgraph.AuthRoleCount]int{
	roomgraph.RoleJoinRules, roomgraph.RoleSenderMembership, roomgraph.RolePromotion, roomgraph.RoleDemotion, roomgraph.RoleTargetMembership,
}

// advanceSearch checks the top node under its auth events that are authorised so far. If that fails, it visits the next.
func (s *proofSet) advanceSearch() {
	index := s.review.top
	auth := s.nodes.At(index).auth
	var authority roomgraph.Authority
	var unvisited proofIndex
	for _, role := range searchOrder {
		switch named := s.nodes.At(auth[role]); {
		case !named.hasEvent || named.isOnStack || s.table.isAttached(named.id):
			// The resolved state decides. Only a false proof has a cycle.
		case named.visitEpoch != s.review.epoch:
			unvisited = cmp.Or(unvisited, auth[role])
		case named.isAuthorized:
			authority[role] = s.readEvent(auth[role]).Body
		}
	}
	if unvisited != 0 && authority == (roomgraph.Authority{}) {
		s.visitNode(unvisited) // The check would repeat that of visitNode.
		return
	}
	checked := s.readEvent(index)
	isAuthorized := s.permitsNode(index, checked, authority)
	if !isAuthorized && unvisited != 0 {
		s.visitNode(unvisited)
		return
	}
	node := s.nodes.At(index)
	node.isOnStack, s.review.top = false, node.caller
	if s.setAuthorized(index, checked, isAuthorized); !isAuthorized {
		s.disputeNode(index)
	}
}

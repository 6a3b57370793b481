package graph

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/room"
)

const (
	// maxReviewStepCount is how many steps of each set one job does.
	maxReviewStepCount = 256
	// reviewSkipCount is how many nodes one step of a review may pass without checking one.
	reviewSkipCount = 256
)

// proofReview replays the proofs of a set in bounded steps. Its two scans alternate, so that checking the
// applied exclusions again delays no new one. A scan is never restarted, or a peer could keep it from ending.
type proofReview struct {
	unapplied, applied proofScan
	isAppliedNext      bool
	// epoch grows at the start of each scan. An auth event is checked once in an epoch, and a scan covers only the
	// exclusions that arrived before its start. So no result from before a demotion authorises a later arrival.
	epoch uint32
	// top is the top of the stack of a depth-first search, which is linked by proofNode.caller.
	top proofIndex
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
	s.table.isReviewDue = true
	s.invalidateSuspects()
}

// runReviews is the work of a job. The sets are served round-robin, so that no server's proofs delay another's.
func (t *exclusionTable) runReviews(yield func()) {
	for stepCount := 0; t.isReviewDue && stepCount < maxReviewStepCount && t.graph.isUsable(); stepCount++ {
		t.isReviewDue = false
		for _, set := range slices.Clone(t.sets) {
			hasAdvanced := set.advanceReview()
			if hasAdvanced {
				t.isReviewDue = true
				yield()
			}
		}
	}
}

// advanceReview does one step, and reports whether there was one. It deletes a set whose exclusions are all attached.
func (s *proofSet) advanceReview() bool {
	t, review := s.table, &s.review
	if s.isReleased {
		return false
	}
	t.graph.pages.Trim()
	hasOtherWork := s.advanceSuspects() || t.applied != nil && t.applied.targets.CompactRuns() || s.suspects.targets != nil && s.suspects.targets.CompactRuns()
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
		return hasOtherWork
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
	s.review.isAppliedNext = !isApplied
	if scan.next == scan.end {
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
	isAuthorized := s.permitsNode(index, visited, room.Authority{})
	node := s.nodes.At(index)
	node.visitEpoch = s.review.epoch
	if isAuthorized || !s.isEligible(index, visited) {
		s.setAuthorized(index, visited, isAuthorized)
	} else {
		node.isOnStack, node.caller, s.review.top = true, s.review.top, index
	}
}

// searchOrder has first the roles that are most often needed. Anyone may have lengthened the proof of one that is not.
var searchOrder = [room.AuthRoleCount]int{
	room.RoleJoinRules, room.RoleSenderMembership, room.RolePromotion, room.RoleDemotion, room.RoleTargetMembership,
}

// advanceSearch checks the top node under its auth events that are authorised so far. If that fails, it visits the next.
func (s *proofSet) advanceSearch() {
	index := s.review.top
	auth := s.nodes.At(index).auth
	var authority room.Authority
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
	if unvisited != 0 && authority == (room.Authority{}) {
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
	s.setAuthorized(index, checked, isAuthorized)
	if !isAuthorized {
		s.disputeNode(index)
	}
}

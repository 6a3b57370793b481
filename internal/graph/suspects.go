package graph

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An unattached exclusion that no proof authorises is either forged, or valid under events that another server withholds. It is
// plausible if its sender has ever been a moderator, or has a plausible promotion, or if its proof has a foreign promotion by a server
// that has had a moderator. Its targets are then suspects, who are sent no keys (P4), unless no missing event can give its origin a
// moderator. Nothing else changes, so nothing has to be undone if the exclusion is rejected. See journal/decisions/roster/unproved-bans.md.

// suspectIndex has the targets of the plausible exclusions of one proofSet.
type suspectIndex struct {
	targets    *room.ExclusionIndex
	eventCount int
	// promotions has, by signer, the last node that promotes a user of the set's server from another server.
	promotions map[string]proofIndex
	// isDelegated is set once one of promotions is from a server with authority. It does not wait for the rest of that chain.
	isDelegated bool
	// scan then marks the exclusions that arrived earlier.
	scan proofScan
	// isIgnored is set while the set's server can have no moderator. isStale is set until both flags follow a change.
	isIgnored, isStale bool
}

func (s *proofSet) hasSuspects() bool {
	return s.suspects.eventCount > 0 && !s.suspects.isIgnored && !s.table.graph.Usage.IsSuspended(s.source.ServerName)
}

// observePromotion follows the arrival of the auth event added at index.
func (s *proofSet) observePromotion(index proofIndex, added *event.Event) {
	if s.source.IsRelayed || findPromotedServer(added) != s.source.ServerName {
		return
	}
	if s.suspects.promotions == nil {
		s.suspects.promotions = make(map[string]proofIndex)
	}
	s.suspects.promotions[added.Stream.Origin] = index
}

// invalidateSuspects follows a change of the graph, of its waiting events or of the set.
func (s *proofSet) invalidateSuspects() {
	if s.suspects.eventCount > 0 || len(s.suspects.promotions) > 0 {
		s.suspects.isStale, s.table.isReviewDue = true, true
	}
}

// advanceSuspects is part of each step of a review, so that no search delays it. It reports whether it has work left.
func (s *proofSet) advanceSuspects() bool {
	if s.suspects.isStale {
		s.suspects.isStale = false
		s.reviewAuthority()
	}
	scan := &s.suspects.scan
	for end := min(scan.end, scan.next+reviewSkipCount); scan.next < end; {
		index := scan.next
		scan.next++
		if node := s.nodes.At(index); node.isExclusion && !node.isAuthorized && !node.isPlausible {
			checked := s.readEvent(index)
			s.setPlausible(index, checked, s.isPlausible(index, checked))
			break
		}
	}
	return scan.hasWork() || s.suspects.isStale
}

// reviewAuthority decides isDelegated and isIgnored.
func (s *proofSet) reviewAuthority() {
	d, suspects, serverName := s.table.graph.current, &s.suspects, s.source.ServerName
	moderators, hasUnattachedPromotion := room.Moderators{Graph: d.Graph}, false
	for signer, index := range suspects.promotions {
		if !s.nodes.At(index).isPlausible && !moderators.HadModerator(signer) && !d.hasWaitingPromotion(signer, moderators.HadModerator) {
			continue
		}
		if !suspects.isDelegated {
			suspects.isDelegated, suspects.scan = true, proofScan{next: s.review.attachedCount, end: s.nodes.Len()}
		}
		hasUnattachedPromotion = hasUnattachedPromotion || !s.table.isAttached(s.nodes.At(index).id)
	}
	// A waiting event of the owner's server may be a transfer or a retirement.
	isIgnored := !hasUnattachedPromotion && d.waiting.getSize(event.GetServerName(room.Ownership{Graph: d.Graph}.GetOwner())) == 0 &&
		!d.hasWaitingPromotion(serverName, moderators.HadModerator) && moderators.IsFinallyDemoted(serverName)
	if isIgnored != suspects.isIgnored {
		suspects.isIgnored = isIgnored
		s.table.graph.addExclusionChange()
	}
}

// isPlausible needs the result for the node's promotion, which a review checks first.
func (s *proofSet) isPlausible(index proofIndex, checked *event.Event) bool {
	state, sender := s.table.graph.current, checked.Body.Sender
	if s.source.IsRelayed || !s.isEligible(index, checked) {
		return false // A server relays only what it has proved.
	}
	if owner := (room.Ownership{Graph: state.Graph}).GetOwner(); s.nodes.At(index).isExclusion && (checked.Stream.Origin != s.source.ServerName ||
		checked.Body.GetMember().GetUserId() == owner || checked.Body.GetCallRemoval().GetUserId() == owner) {
		return false
	}
	promotion := s.nodes.At(index).auth[room.RolePromotion]
	return state.WasModerator(sender) || s.suspects.isDelegated && s.nodes.At(index).isExclusion ||
		s.nodes.At(promotion).isPlausible && room.PromotesToModerator(s.readEvent(promotion).Body, sender)
}

// setPlausible adds a change to the Update if the suspects change. It trims the cache.
func (s *proofSet) setPlausible(index proofIndex, checked *event.Event, isPlausible bool) {
	node := s.nodes.At(index)
	if node.isPlausible == isPlausible {
		return
	}
	if node.isPlausible = isPlausible; !node.isExclusion {
		s.invalidateSuspects()
		return
	}
	if s.suspects.targets == nil {
		s.suspects.targets = room.NewExclusionIndex(s.table.graph.pages)
	}
	delta := -1
	if isPlausible {
		delta = 1
	}
	s.suspects.eventCount += delta
	s.invalidateSuspects()
	s.suspects.targets.CountEvent(checked.Body, delta)
	s.table.graph.addExclusionChange()
}

// clearSuspects follows the attachment of an event.
func (t *exclusionTable) clearSuspects(attached *event.Event) {
	if set := t.findSet(store.ProofSource{ServerName: attached.Stream.Origin}); set != nil {
		set.setPlausible(set.findNode(attached.ID, true), attached, false)
	}
}

// HasSuspects reports whether serverName has sent a plausible exclusion that is neither attached nor proved.
func (g *Graph) HasSuspects(serverName string) bool {
	g.acquire()
	set := g.exclusions.findSet(store.ProofSource{ServerName: serverName})
	return set != nil && set.hasSuspects()
}

// ListSuspectingServers returns the servers by whose exclusions the membership id of userID is a suspect.
func (g *Graph) ListSuspectingServers(userID string, id event.MembershipID) (serverNames []string) {
	g.acquire()
	for _, set := range g.exclusions.sets {
		if set.hasSuspects() && set.suspects.targets.GetReason(userID, id) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			serverNames = append(serverNames, set.source.ServerName)
		}
	}
	return serverNames
}

package graph

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An unattached exclusion that no proof authorises is either forged, or valid under events that another server withholds. It is
// plausible if its sender has ever been a moderator, or has a plausible promotion. Its targets are then suspects, who are sent no
// keys (P4). Nothing else changes, so nothing has to be undone if the exclusion is rejected. See journal/decisions/roster/unproved-bans.md.

// suspectIndex has the targets of the plausible exclusions of one proofSet.
type suspectIndex struct {
	targets    *room.ExclusionIndex
	eventCount int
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
	return state.WasModerator(sender) || s.nodes.At(promotion).isPlausible && room.PromotesToModerator(s.readEvent(promotion).Body, sender)
}

// setPlausible adds a change to the Update if the suspects change. It trims the cache.
func (s *proofSet) setPlausible(index proofIndex, checked *event.Event, isPlausible bool) {
	node := s.nodes.At(index)
	if node.isPlausible == isPlausible {
		return
	}
	if node.isPlausible = isPlausible; !node.isExclusion {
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
	return set != nil && set.suspects.eventCount > 0 && !g.Usage.IsSuspended(serverName)
}

// ListSuspectingServers returns the servers by whose exclusions the membership id of userID is a suspect.
func (g *Graph) ListSuspectingServers(userID string, id event.MembershipID) (serverNames []string) {
	g.acquire()
	for _, set := range g.exclusions.sets {
		if set.suspects.eventCount > 0 && !g.Usage.IsSuspended(set.source.ServerName) && set.suspects.targets.GetReason(userID, id) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			serverNames = append(serverNames, set.source.ServerName)
		}
	}
	return serverNames
}

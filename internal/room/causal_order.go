package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// The control parents of a call entry order it against moderators' decisions, whatever the order in which a server
// attaches those. A decision precedes the entry if it is one of the parents, or an ancestor of one. A parent that
// the graph lacks proves nothing.

// findNodes returns the nodes of those of eventIDs that the graph has.
func (g *Graph) findNodes(eventIDs [][]byte) (found []nodeIndex) {
	for _, id := range eventIDs {
		if len(id) != len(event.ID{}) {
			continue
		}
		if index, isPresent := g.findNode(event.ID(id)); isPresent {
			found = append(found, index)
		}
	}
	return found
}

// HasAllEvents reports whether each of eventIDs was added.
func (g *Graph) HasAllEvents(eventIDs [][]byte) bool {
	return len(g.findNodes(eventIDs)) == len(eventIDs)
}

// precedesEntry reports whether the accepted event decision is one of parentIDs, or an ancestor of one.
func (g *Graph) precedesEntry(decision nodeIndex, parentIDs [][]byte) bool {
	isVisited := make(map[nodeIndex]bool)
	for pending := g.findNodes(parentIDs); len(pending) > 0; pending = pending[1:] {
		g.countStep()
		switch index := pending[0]; {
		case index < decision || isVisited[index]:
		case index < g.lineages.Len():
			if g.descendsFrom(index, decision) {
				return true
			}
		case index == decision || g.sets.contains(g.nodes.At(index).state, decision):
			return true
		default:
			isVisited[index], pending = true, g.appendNodeParents(pending, index)
		}
	}
	return false
}

// ListHeadIDs returns GetHeads in the form of Event.ControlParents.
func (g *Graph) ListHeadIDs() (eventIDs [][]byte) {
	for _, head := range g.GetHeads() {
		eventIDs = append(eventIDs, head[:])
	}
	return eventIDs
}

// ListPrecedingEvents returns the IDs of the heads, and of the last ends of the call, removals of userID and exits of userID,
// newest first. Those decisions thus precede the result even if every copy of the heads is lost.
func (g *Graph) ListPrecedingEvents(userID string) [][]byte {
	pending := []nodeIndex{g.keys.At(g.findKey(userID)).latest}
	if (Attendance{g}).IsAttendee(userID) {
		pending = append(pending, g.keys.At(g.findKey(GetServerUserID(userID))).latest)
	}
	for _, sender := range g.removalSenders {
		pending = append(pending, g.getRemovalKey(sender, "").latest, g.getRemovalKey(sender, userID).latest)
	}
	eventIDs := g.ListHeadIDs()
	for maxCount := len(eventIDs) + limits.MaxPrecedingDecisionCount; len(eventIDs) < maxCount; {
		index := slices.Max(pending)
		if g.countStep(); index == noNode {
			break
		}
		latest := *g.nodes.At(index)
		pending[slices.Index(pending, index)] = latest.previousOfKey
		if latest.kind == kindCallRemoval || latest.getMembership() >= membershipLeave {
			eventIDs = append(eventIDs, slices.Clone(latest.id[:]))
		}
	}
	return eventIDs
}

// HasCallRemoval reports whether g has accepted any CallRemoval.
func HasCallRemoval(g *Graph) bool { return len(g.removalSenders) > 0 }

// HasCallEndAfter reports whether the resolved state has an end of the call that does not precede an entry with parentIDs.
func (g *Graph) HasCallEndAfter(parentIDs [][]byte) bool {
	return slices.ContainsFunc(g.removalSenders, func(sender keyIndex) bool {
		end := g.getRemovalKey(sender, "").current
		return end != noNode && !g.precedesEntry(end, parentIDs)
	})
}

// HasUserRemovalAfter reports whether an unrevoked removal of userID from the call does not precede an entry with parentIDs. Its
// last prefix must be one of targets, or else one of countMarkers that it has not copied, which is how earlier releases remove all devices.
func (g *Graph) HasUserRemovalAfter(userID string, targets, countMarkers []uint64, parentIDs [][]byte) bool {
	var removals []nodeIndex
	for _, sender := range g.removalSenders {
		for index := g.getRemovalKey(sender, userID).latest; index != noNode; index = g.nodes.At(index).previousOfKey {
			g.countStep()
			removals = append(removals, index)
		}
	}
	return slices.ContainsFunc(removals, func(index nodeIndex) bool {
		prefixes := g.readRemovedPrefixes(index)
		if g.countStep(); len(prefixes) == 0 {
			return false
		}
		marker := prefixes[len(prefixes)-1]
		isTarget := slices.Contains(targets, marker)
		return (isTarget || slices.Contains(countMarkers, marker)) && g.removals.contains(g.findKey(userID), marker) &&
			!g.precedesEntry(index, parentIDs) && (isTarget || !g.isMarkerCopied(index, marker, removals)) && g.isKeptRemoval(index)
	})
}

// isMarkerCopied reports whether the state before the removal at index has one of removals with marker.
func (g *Graph) isMarkerCopied(index nodeIndex, marker uint64, removals []nodeIndex) bool {
	return slices.ContainsFunc(removals, func(earlier nodeIndex) bool {
		if g.countStep(); earlier >= index {
			return false
		}
		stateNodes := []nodeIndex{index}
		if g.nodes.At(earlier).key == g.nodes.At(index).key {
			stateNodes = g.appendNodeParents(nil, index)
		}
		return slices.ContainsFunc(stateNodes, func(other nodeIndex) bool { return g.sets.contains(g.nodes.At(other).state, earlier) }) &&
			slices.Contains(g.readRemovedPrefixes(earlier), marker)
	})
}

// isKeptRemoval reports whether the removal from the call at index is in the resolved state, or was replaced and not revoked.
// Version 2 records no dropped events, so there each replaced one counts.
func (g *Graph) isKeptRemoval(index nodeIndex) bool {
	current := g.keys.At(g.nodes.At(index).key).current
	if current == index || current == noNode || !g.isVersion3(g.current) {
		return index <= current
	}
	return !g.isDroppedAtHeads(index)
}

// maxCachedStatusCount bounds Graph.droppedAtHeads, which is not paged.
const maxCachedStatusCount = 1024

// isDroppedAtHeads reports whether the resolution of version 3 drops the event at index.
func (g *Graph) isDroppedAtHeads(index nodeIndex) bool {
	if isDropped, isCached := g.droppedAtHeads[index]; isCached {
		return isDropped
	}
	state, dropped := g.resolveWithDropped(g.listResolvedHeads())
	g.sets.release(state)
	defer g.sets.release(dropped)
	if g.droppedAtHeads == nil || len(g.droppedAtHeads) >= maxCachedStatusCount {
		g.droppedAtHeads = make(map[nodeIndex]bool)
	}
	g.droppedAtHeads[index] = g.sets.contains(dropped, index)
	return g.droppedAtHeads[index]
}

// HasRoomExitAfter reports whether the member event of userID in the resolved state is or replaces a leave, kick or ban that
// does not precede an entry with parentIDs.
func (g *Graph) HasRoomExitAfter(userID string, parentIDs [][]byte) bool {
	for index := g.findCurrent(userID); index != noNode; index = g.nodes.At(index).auth[authTarget] {
		g.countStep()
		if g.nodes.At(index).getMembership() >= membershipLeave {
			return !g.precedesEntry(index, parentIDs) // The rest are its ancestors.
		}
	}
	return false
}

// HasReplacedExitAfter reports whether userID has a leave, or an unrevoked kick or ban, that does not precede an entry with
// parentIDs. Unlike HasRoomExitAfter, it includes one that has lost to a concurrent join.
func (g *Graph) HasReplacedExitAfter(userID string, parentIDs [][]byte) bool {
	ancestor := noNode // It precedes the entry, so the event that it replaces needs no search.
	for index := g.keys.At(g.findKey(userID)).latest; index != noNode; index = g.nodes.At(index).previousOfKey {
		g.countStep()
		switch exit := *g.nodes.At(index); {
		case index == ancestor || exit.getMembership() >= membershipLeave && g.precedesEntry(index, parentIDs):
			ancestor = exit.auth[authTarget]
		case exit.getMembership() < membershipLeave:
		case exit.sender == exit.key || g.isKeptExclusion(index):
			return true
		}
	}
	return false
}

// isKeptExclusion reports whether the kick or ban at index is in the resolved state, or was replaced and not revoked.
func (g *Graph) isKeptExclusion(index nodeIndex) bool {
	switch exit := *g.nodes.At(index); {
	case g.hasTakenEffect(index):
		return true
	case !g.canRevoke(index) || g.isBypassedWithdrawal(index):
		return false
	case !g.isVersion3(g.current):
		// Version 2 records no dropped events. An event that has lost to its own ancestor was dropped.
		return !g.precedesEntry(g.keys.At(exit.key).current, [][]byte{exit.id[:]}) && g.isAuthorizedExclusion(index)
	}
	return !g.isDroppedAtHeads(index)
}

// isBypassedWithdrawal reports whether the event at index withdraws an invite, and no join of its target descends
// from it. A target who is joined then needed no new join, so the withdrawal ended no room membership.
func (g *Graph) isBypassedWithdrawal(index nodeIndex) bool {
	exit := *g.nodes.At(index)
	if exit.getMembership() != membershipLeave || g.nodes.At(exit.auth[authTarget]).getMembership() != membershipInvite {
		return false
	}
	for later := g.keys.At(exit.key).latest; later > index; later = g.nodes.At(later).previousOfKey {
		g.countStep()
		if join := *g.nodes.At(later); join.getMembership() == membershipJoin && g.precedesEntry(index, [][]byte{join.id[:]}) {
			return false
		}
	}
	return true
}

// PrecedesEntry reports whether the graph has the accepted event id, as one of parentIDs or an ancestor of one.
func (g *Graph) PrecedesEntry(id event.ID, parentIDs [][]byte) bool {
	index, isPresent := g.findNode(id)
	return isPresent && g.precedesEntry(index, parentIDs)
}

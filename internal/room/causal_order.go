package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// The control parents of a call entry order it against moderators' decisions, whatever the order in which a server
// attaches those. A decision precedes the entry if its original is one of the parents, or an ancestor of one. A parent that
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

// HasCallRemovalAfter reports whether the resolved state has a removal of userID from the call, or for "" an end of the call,
// that does not precede an entry with parentIDs. It ignores the events that isIgnored selects and their repetitions.
func (g *Graph) HasCallRemovalAfter(userID string, parentIDs [][]byte, isIgnored func(event.ID) bool) bool {
	return slices.ContainsFunc(g.removalSenders, func(sender keyIndex) bool {
		original := g.getOriginal(g.getRemovalKey(sender, userID).current)
		return original != noNode && !g.precedesEntry(original, parentIDs) && !isIgnored(g.nodes.At(original).id)
	})
}

// ListUndoneRemovals returns the ID of the original of each sender's latest removal of userID from the call, if the
// resolved state lacks that removal. It returns at most limits.MaxControlParentCount.
func (g *Graph) ListUndoneRemovals(userID string) (eventIDs [][]byte) {
	for _, sender := range g.removalSenders {
		if key := g.getRemovalKey(sender, userID); key.latest != key.current && len(eventIDs) < limits.MaxControlParentCount {
			id := g.nodes.At(g.getOriginal(key.latest)).id
			eventIDs = append(eventIDs, id[:])
		}
	}
	return eventIDs
}

// HasRoomExitAfter reports whether the member event of userID in the resolved state is or replaces a leave, kick or ban that
// does not precede an entry with parentIDs.
func (g *Graph) HasRoomExitAfter(userID string, parentIDs [][]byte) bool {
	for index := g.findCurrent(userID); index != noNode; index = g.nodes.At(index).auth[authTarget] {
		g.countStep()
		if g.nodes.At(index).getMembership() < membershipLeave {
			continue
		}
		if !g.precedesEntry(g.getOriginal(index), parentIDs) {
			return true
		}
		if !g.isRepetition(index) {
			break // The rest are its ancestors.
		}
	}
	return false
}

// PrecedesEntry reports whether the graph has the accepted event id, as one of parentIDs or an ancestor of one.
func (g *Graph) PrecedesEntry(id event.ID, parentIDs [][]byte) bool {
	index, isPresent := g.findNode(id)
	return isPresent && g.precedesEntry(index, parentIDs)
}

package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// The state resolution of version 2 can undo a moderator's event that nobody has revoked, for example in favour of
// its own ancestor. Its result cannot change, because earlier releases compute it too. So the event's origin repeats
// the event, on top of the heads that undid it.

// recordDisplaced notes the moderation events of LocalServer that leave a state of version 2 when current replaces
// previous, other than for an event that was written to replace them.
func (g *Graph) recordDisplaced(previous, current nodeIndex) {
	record := func(index nodeIndex) {
		if g.nodes.At(index).isPowerEvent() && g.getOrigin(index) == g.LocalServer && !slices.Contains(g.displaced, index) {
			g.displaced = append(g.displaced, index)
		}
	}
	if g.nodes.At(previous).kind != kindPowerLevels {
		if previous != noNode && previous != g.lastReplaced {
			record(previous)
		}
		return
	}
	// Power levels carry the changes of their whole auth chain.
	for previous != current {
		g.countStep()
		if previous > current {
			record(previous)
			previous = g.nodes.At(previous).auth[authPowerLevels]
		} else {
			current = g.nodes.At(current).auth[authPowerLevels]
		}
	}
}

// HasDisplacedEvents reports whether PopRevertedEvent may return an event.
func (g *Graph) HasDisplacedEvents() bool { return len(g.displaced) > 0 }

// PopRevertedEvent returns the oldest moderation event of LocalServer whose effect a resolution of version 2 has
// undone, although no later event replaces it and no concurrent one is more restrictive. Its sender may have lost the
// permission for it.
func (g *Graph) PopRevertedEvent() (id event.ID, isFound bool) {
	slices.Sort(g.displaced)
	for len(g.displaced) > 0 {
		index := g.displaced[0]
		g.displaced = g.displaced[1:]
		if !g.hasEffect(index) && !g.isOverruled(index) {
			return g.nodes.At(index).id, true
		}
	}
	g.displaced = nil
	return event.ID{}, false
}

// hasEffect reports whether the resolved state has the value that the power event at index sets.
func (g *Graph) hasEffect(index nodeIndex) bool {
	source := *g.nodes.At(index)
	current := g.keys.At(source.key).current
	switch source.kind {
	case kindPowerLevels:
		userID := g.readLevelUser(index)
		return g.readUserLevel(index, userID) == g.readCurrentLevels(&action{sender: userID}).getUserLevel(userID)
	case kindJoinRules:
		return g.readJoinRule(index) == g.readJoinRule(current)
	case kindMember:
		return source.membership == g.nodes.At(current).membership
	}
	return index == current
}

// isOverruled reports whether an event for the same value descends from index, or is concurrent and more restrictive.
func (g *Graph) isOverruled(index nodeIndex) bool {
	isRelated := make([]bool, g.nodes.Len())
	isRelated[index] = true
	var parents []nodeIndex
	for later := index + 1; later < g.nodes.Len(); later++ {
		g.countStep()
		parents = g.appendNodeParents(parents[:0], later)
		isRelated[later] = slices.ContainsFunc(parents, func(parent nodeIndex) bool { return isRelated[parent] })
	}
	var stricter []nodeIndex
	userID := g.readLevelUser(index)
	for other := g.keys.At(g.nodes.At(index).key).latest; other != noNode; other = g.nodes.At(other).previousOfKey {
		g.countStep()
		switch {
		case other == index || g.readLevelUser(other) != userID:
		case isRelated[other]:
			return true
		case g.getRestrictiveness(other) > g.getRestrictiveness(index):
			stricter = append(stricter, other)
		}
	}
	if len(stricter) == 0 {
		return false
	}
	isRelated[noNode] = true
	g.markAncestors(isRelated, g.appendNodeParents(nil, index)...)
	return slices.ContainsFunc(stricter, func(other nodeIndex) bool { return !isRelated[other] })
}

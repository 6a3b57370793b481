package room

import (
	"iter"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// lineage is what the rules of version 3 need of a node. A room of version 2 gets them only for an upgrade.
type lineage struct {
	// ancestors has the node's accepted ancestors, and the node itself if it is accepted.
	ancestors stateSet
	// dropped has those of ancestors that have no effect in node.state. It is empty unless isVersion3 is set.
	dropped stateSet
	// key and previousOfKey are those of the node, except that each user's level has a key of its own.
	key           keyIndex
	previousOfKey nodeIndex
	// isVersion3 is set if the rules of version 3 authorised the node.
	isVersion3 bool
}

// formatLevelKey returns the name of the key of userID's level.
func formatLevelKey(userID string) string { return TypePowerLevels + " " + userID }

// extendLineages gives every node of a room of version 2 a lineage, ahead of its first upgrade.
func (g *Graph) extendLineages() {
	for g.lineages.Len() < g.nodes.Len() {
		g.countStep()
		g.lineages.Append(g.buildLineage(g.lineages.Len(), 0))
	}
}

// appendLineage gives the last node its lineage, unless the room has version 2.
func (g *Graph) appendLineage(dropped stateSet) {
	if g.GetVersion() >= event.RoomVersion3 {
		g.lineages.Append(g.buildLineage(g.nodes.Len()-1, dropped))
	}
}

func (g *Graph) buildLineage(index nodeIndex, dropped stateSet) lineage {
	if index == noNode {
		return lineage{}
	}
	parents, source := g.appendNodeParents(nil, index), *g.nodes.At(index)
	built := lineage{ancestors: g.mergeAncestors(parents), dropped: dropped, key: source.key, previousOfKey: source.previousOfKey, isVersion3: g.followsVersion3(parents)}
	if source.kind != kindRejected {
		built.ancestors = g.sets.toggle(built.ancestors, index)
	}
	built.ancestors = g.sets.freeze(built.ancestors)
	if source.kind == kindPowerLevels {
		built.key, built.previousOfKey = g.linkLevelKey(index) // No Yield may follow until the lineage is appended.
	}
	return built
}

// linkLevelKey makes the power levels at index the latest event of the key of the user whose level they change. It
// returns that key and its previous latest event.
func (g *Graph) linkLevelKey(index nodeIndex) (keyIndex, nodeIndex) {
	userID := g.readLevelUser(index)
	key := g.internKey(formatLevelKey(userID))
	previous := g.keys.At(key).latest
	g.keys.At(key).latest = index
	if previous == noNode && userID != "" {
		g.levelKeys = append(g.levelKeys, key)
	}
	return key, previous
}

// mergeAncestors returns the accepted ones of events and of their ancestors. The caller owns the result.
func (g *Graph) mergeAncestors(events []nodeIndex) stateSet {
	sets := make([]stateSet, len(events))
	for i, index := range events {
		sets[i] = g.lineages.At(index).ancestors
	}
	return g.sets.merge(sets, func(nodeIndex) { g.countStep() })
}

// descendsFrom reports whether the accepted event ancestor is descendant, or one of its ancestors.
func (g *Graph) descendsFrom(descendant, ancestor nodeIndex) bool {
	return ancestor <= descendant && g.sets.contains(g.lineages.At(descendant).ancestors, ancestor)
}

func (g *Graph) isConcurrent(a, b nodeIndex) bool { return !g.descendsFrom(max(a, b), min(a, b)) }

// findOldestNonAncestor returns the least index in set that index does not descend from, or math.MaxUint32. set must have
// index and its ancestors. A search for concurrent events stops there, so its cost does not grow with the room's history.
func (g *Graph) findOldestNonAncestor(index nodeIndex, set stateSet) nodeIndex {
	return g.sets.findFirstDifference(set, g.lineages.At(index).ancestors, 0)
}

// scanKeyEvents yields the events of a lineage.key that are in set, newest first.
func (g *Graph) scanKeyEvents(key keyIndex, set stateSet) iter.Seq[nodeIndex] {
	return func(yield func(nodeIndex) bool) {
		for index := g.keys.At(key).latest; index != noNode; index = g.lineages.At(index).previousOfKey {
			g.totalCost++
			g.countStep()
			if g.sets.contains(set, index) && !yield(index) {
				return
			}
		}
	}
}

func (g *Graph) listKeyEvents(key keyIndex, set stateSet) []nodeIndex {
	return slices.Collect(g.scanKeyEvents(key, set))
}

// findKeyEvent is lookup for a lineage.key.
func (g *Graph) findKeyEvent(state stateSet, key keyIndex) nodeIndex {
	return g.searchKey(state, key, func(index nodeIndex) nodeIndex { return g.lineages.At(index).previousOfKey })
}

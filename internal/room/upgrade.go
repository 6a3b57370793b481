package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An upgrade moves a room from version 2 to version 3, and changes no value of the state at its parents. The rules of
// version 3 then resolve every set of events that contains it, including the events that are concurrent with it.
//
// Its lineage.dropped records which of its ancestors lost under version 2, and later resolutions keep those outcomes.
// Several servers can upgrade a room concurrently. An outcome is kept only if all upgrades have it, so an upgrade at
// old parents can only leave more events to the rules of version 3.

// NewUpgradeBody returns the unsigned upgrade to roomVersion by sender, who must be joined.
func NewUpgradeBody(sender string, roomVersion uint32) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_RoomUpgrade{RoomUpgrade: &pb.RoomUpgrade{RoomVersion: roomVersion}}}
}

// GetVersion returns the highest version that an accepted event states, or 0 for an empty graph.
func (g *Graph) GetVersion() uint32 {
	switch {
	case g.version4.upgradeKey != noKey:
		return event.RoomVersion4
	case g.upgradeKey != noKey:
		return event.RoomVersion3
	}
	return g.roomVersion
}

// isVersion3 reports whether the rules of version 3 apply to state.
func (g *Graph) isVersion3(state stateSet) bool {
	return g.roomVersion >= event.RoomVersion3 || g.lookup(state, g.upgradeKey) != noNode
}

func (g *Graph) followsVersion3(parents []nodeIndex) bool {
	return slices.ContainsFunc(parents, func(parent nodeIndex) bool { return g.isVersion3(g.nodes.At(parent).state) })
}

// convertState returns the state of version 3 that has the values of state, the resolution of parents under version
// 2, and the ancestors that lost in it. It takes ownership of state, and the caller owns both results.
func (g *Graph) convertState(state stateSet, parents []nodeIndex) (converted, lost stateSet) {
	g.extendLineages()
	if levels := g.lookup(state, powerLevelsKey); levels != noNode {
		state = g.sets.toggle(state, levels)
		isSet := make(map[keyIndex]bool)
		for ; levels != noNode; levels = g.nodes.At(levels).auth[authPowerLevels] {
			g.countStep()
			if key := g.lineages.At(levels).key; !isSet[key] {
				isSet[key], state = true, g.sets.toggle(state, levels)
			}
		}
	}
	ancestors := g.mergeAncestors(parents)
	for key := range g.keys.Len() {
		g.countStep()
		if key == powerLevelsKey {
			continue // Its events are listed under each user's key.
		}
		winner := g.findKeyEvent(state, key)
		for _, index := range g.listKeyEvents(key, ancestors) {
			if !g.descendsFrom(winner, index) {
				lost = g.sets.toggle(lost, index)
			}
		}
	}
	g.sets.release(ancestors)
	return state, lost
}

// upgradeSet is the upgrades among the events of one resolution.
type upgradeSet struct {
	graph  *Graph
	events []nodeIndex
	// assumed is nil, or the lineage of a cutover, which replaces events.
	assumed *lineage
}

func (s upgradeSet) holdsForAll(isMatch func(upgrade *lineage) bool) bool {
	if s.assumed != nil {
		return isMatch(s.assumed)
	}
	return len(s.events) > 0 && !slices.ContainsFunc(s.events, func(upgrade nodeIndex) bool {
		s.graph.countStep()
		return !isMatch(s.graph.lineages.At(upgrade))
	})
}

// hasLost reports whether index lost under version 2.
func (s upgradeSet) hasLost(index nodeIndex) bool {
	return s.holdsForAll(func(upgrade *lineage) bool { return s.graph.sets.contains(upgrade.dropped, index) })
}

// isSettled reports whether index held under version 2. No other settled event can revoke it.
func (s upgradeSet) isSettled(index nodeIndex) bool {
	return s.holdsForAll(func(upgrade *lineage) bool {
		return s.graph.sets.contains(upgrade.ancestors, index) && !s.graph.sets.contains(upgrade.dropped, index)
	})
}

package room

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
)

// resolveEvents returns the resolution of the states after events. The caller owns the result.
func (g *Graph) resolveEvents(events []nodeIndex) stateSet {
	state, dropped := g.resolveWithDropped(events)
	g.sets.release(dropped)
	return state
}

// resolveWithDropped is resolveEvents, and also returns the value for lineage.dropped. The caller owns both.
func (g *Graph) resolveWithDropped(events []nodeIndex) (state, dropped stateSet) {
	if g.followsVersion3(events) {
		return g.resolveRevocations(events)
	}
	states := make([]stateSet, 0, limits.MaxControlParentCount)
	for _, index := range events {
		states = append(states, g.nodes.At(index).state)
	}
	return g.resolveStates(states), 0
}

// resolveStates is state resolution v2.1. It starts from the union of the frozen states and removes the conflicted
// events that lose. The caller owns the result.
//
// Most conflicted events are isolated joins: a user's first join, under the power levels and join rules that all
// states share. Such a join influences no other event, and its outcome depends only on the join rules that result
// from the power events. So only one is replayed, and its outcome applies to all. If nothing else is conflicted,
// they are all valid.
func (g *Graph) resolveStates(states []stateSet) stateSet {
	if len(states) == 1 {
		return states[0]
	}
	filter := g.createJoinFilter(states)
	var conflicted []nodeIndex
	representative := noNode
	resolved := g.sets.merge(states, func(index nodeIndex) {
		g.totalCost++
		g.countStep()
		if filter.matches(g.nodes.At(index)) {
			representative = index
		} else {
			conflicted = append(conflicted, index)
		}
	})
	if len(conflicted) == 0 {
		return resolved
	}
	if representative != noNode {
		conflicted = append(conflicted, representative)
	}

	fork := newFork(g, slices.Clone(states), conflicted)
	winners := g.replayEvents(fork.listFullConflictedSet())
	for _, index := range conflicted {
		g.countStep()
		if winners[g.nodes.At(index).key] != index && index != representative {
			resolved = g.sets.toggle(resolved, index)
		}
	}
	if representative != noNode && winners[g.nodes.At(representative).key] != representative {
		g.sets.release(g.sets.merge(states, func(index nodeIndex) {
			g.countStep()
			if filter.matches(g.nodes.At(index)) {
				resolved = g.sets.toggle(resolved, index)
			}
		}))
	}
	for key, winner := range winners {
		g.countStep()
		// A winner that is in none of the states comes from the auth difference or the subgraph. It is added
		// unless its key is unconflicted.
		if !fork.isConflicted(winner) && !fork.isUnconflicted(g.lookup(states[0], key)) {
			resolved = g.sets.toggle(resolved, winner)
		}
	}
	return resolved
}

// joinFilter matches the isolated joins whose auth events are unconflicted.
type joinFilter struct {
	auth      authEvents
	isEnabled bool
}

func (g *Graph) createJoinFilter(states []stateSet) joinFilter {
	powerLevels, joinRules := g.lookup(states[0], powerLevelsKey), g.lookup(states[0], joinRulesKey)
	for _, state := range states[1:] {
		if !g.sets.contains(state, powerLevels) || !g.sets.contains(state, joinRules) {
			return joinFilter{}
		}
	}
	return joinFilter{auth: authEvents{authPowerLevels: powerLevels, authJoinRules: joinRules}, isEnabled: true}
}

func (f *joinFilter) matches(candidate *node) bool {
	return f.isEnabled && candidate.isIsolatedJoin && candidate.auth == f.auth
}

// replayEvents runs the iterative auth checks over the full conflicted set, starting from an empty
// state, and returns the resulting event of each key.
func (g *Graph) replayEvents(events []nodeIndex) map[keyIndex]nodeIndex {
	g.totalCost += replayCost * int64(len(events))
	partial := make(map[keyIndex]nodeIndex, len(events))
	replay := func(ordered []nodeIndex) {
		for _, index := range ordered {
			g.countStep()
			replayed, checked := g.nodes.At(index), g.describeNode(index)
			auth := replayed.auth
			for role, key := range selectAuthKeys(&checked, replayed.sender, replayed.key) {
				auth[role] = cmp.Or(partial[key], auth[role])
			}
			// An event is known to be valid under its own auth events.
			if auth != replayed.auth {
				checked.content = g.readAuthContent(index)
				if g.checkRules(&checked, auth, false) != nil {
					continue
				}
			}
			partial[replayed.key] = index
		}
	}
	powerEvents, otherEvents := g.orderByPower(events)
	replay(powerEvents)
	replay(g.orderByMainline(otherEvents, partial[powerLevelsKey]))
	return partial
}

package room

import (
	"cmp"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// applyStatuses returns the state and the dropped events of the resolution. decided is the result of selectEvents.
func (r *resolution) applyStatuses(decided []nodeIndex) (state, dropped stateSet) {
	state, dropped = r.baseState, r.base.dropped
	isKept := func(index nodeIndex) bool { return r.getStatus(index) == statusKept }
	isUpdated := make(map[keyIndex]bool)
	for _, index := range decided {
		r.countStep()
		hasChanged := isKept(index) == r.sets.contains(r.base.dropped, index)
		if hasChanged {
			dropped = r.sets.toggle(dropped, index)
		}
		source := *r.lineages.At(index)
		switch {
		case !hasChanged && r.sets.contains(r.base.ancestors, index), isUpdated[source.key]:
		case source.previousOfKey == noNode && r.keys.At(source.key).latest == index && r.version4.transfers[source.key] == nil:
			if isKept(index) != r.sets.contains(r.baseState, index) {
				state = r.sets.toggle(state, index)
			}
		default:
			isUpdated[source.key] = true
			state = r.replaceEvent(state, r.findKeyEvent(r.baseState, source.key), r.selectPinnedWinner(source.key, r.ancestors, isKept))
		}
	}
	return state, dropped
}

// replaceEvent returns state with next in place of previous. Either may be noNode.
func (g *Graph) replaceEvent(state stateSet, previous, next nodeIndex) stateSet {
	for _, index := range [...]nodeIndex{previous, next} {
		if index != noNode && previous != next {
			state = g.sets.toggle(state, index)
		}
	}
	return state
}

// selectWinner returns the value of key among the kept events in set, or noNode: the most restrictive of those
// without a kept descendant. It does not call isKept for an ancestor of a kept event.
func (g *Graph) selectWinner(key keyIndex, set stateSet, isKept func(nodeIndex) bool) nodeIndex {
	return g.selectWinnerFrom(noNode, key, set, isKept)
}

// selectWinnerFrom is selectWinner for the events from index oldest on.
func (g *Graph) selectWinnerFrom(oldest nodeIndex, key keyIndex, set stateSet, isKept func(nodeIndex) bool) nodeIndex {
	var candidates []nodeIndex
	for index := range g.scanKeyEvents(key, set) {
		if index < oldest {
			break
		}
		isReplaced := slices.ContainsFunc(candidates, func(candidate nodeIndex) bool {
			g.countStep()
			return g.descendsFrom(candidate, index)
		})
		if !isReplaced && isKept(index) {
			candidates, oldest = append(candidates, index), max(oldest, g.findOldestNonAncestor(index, set))
		}
	}
	if len(candidates) == 0 {
		return noNode
	}
	if key == joinRulesKey {
		candidates = g.selectLastOfEachSender(candidates)
	}
	return slices.MaxFunc(candidates, func(a, b nodeIndex) int {
		return cmp.Or(cmp.Compare(g.getRestrictiveness(a), g.getRestrictiveness(b)), g.compareTimes(a, b))
	})
}

// selectLastOfEachSender keeps each sender's latest decision. The timestamps of one sender come from one clock.
func (g *Graph) selectLastOfEachSender(events []nodeIndex) []nodeIndex {
	slices.SortFunc(events, func(a, b nodeIndex) int {
		return cmp.Or(cmp.Compare(g.nodes.At(a).sender, g.nodes.At(b).sender), g.compareTimes(b, a))
	})
	return slices.CompactFunc(events, func(a, b nodeIndex) bool { return g.nodes.At(a).sender == g.nodes.At(b).sender })
}

// The restrictiveness of member events.
const (
	restrictivenessUnban = iota
	restrictivenessInvite
	restrictivenessJoin
	restrictivenessLeave
	restrictivenessKick
	restrictivenessBan
)

// getRestrictiveness orders the concurrent events of one key. The greatest value wins.
func (g *Graph) getRestrictiveness(index nodeIndex) int64 {
	switch source := g.nodes.At(index); {
	case source.kind == kindPowerLevels:
		if change, isChange := g.findOwnLevelChange(index); isChange {
			return -change.nextLevel
		}
		return 0
	case source.kind == kindJoinRules && g.readJoinRule(index) != pb.JoinRule_JOIN_RULE_PUBLIC:
		return 1
	case source.kind == kindSetting:
		return getSettingNumber(Settings{g}.readSetting(index))
	case source.kind != kindMember:
		return 0
	case source.getMembership() == membershipBan:
		return restrictivenessBan
	case source.getMembership() == membershipJoin:
		return restrictivenessJoin
	case source.getMembership() == membershipInvite:
		return restrictivenessInvite
	case source.sender == source.key:
		return restrictivenessLeave
	case g.isUnban(source):
		return restrictivenessUnban
	}
	return restrictivenessKick
}

// compareTimes orders events by timestamp and then by ID.
func (g *Graph) compareTimes(a, b nodeIndex) int {
	g.countStep()
	return cmp.Or(cmp.Compare(g.nodes.At(a).createdAtMs, g.nodes.At(b).createdAtMs), g.compareIDs(a, b))
}

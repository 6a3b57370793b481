package room

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// maxBatchSize is the number of states that one bit mask can tell apart.
const maxBatchSize = 64

// fork finds the events that the resolution of several states replays. It walks auth events in
// descending index order, so that it can stop at the history that the states share.
type fork struct {
	graph  *Graph
	states []stateSet
	// conflicted is the sorted, non-empty list of conflicted events. It may omit isolated joins, of which
	// resolveStates replays one on behalf of all.
	conflicted []nodeIndex
}

func newFork(graph *Graph, states []stateSet, conflicted []nodeIndex) *fork {
	slices.Sort(conflicted)
	return &fork{graph: graph, states: states, conflicted: conflicted}
}

func (f *fork) isConflicted(index nodeIndex) bool {
	_, isPresent := slices.BinarySearch(f.conflicted, index)
	return isPresent
}

func (f *fork) isUnconflicted(index nodeIndex) bool {
	f.graph.countStep()
	return f.graph.sets.contains(f.states[0], index) && !f.isConflicted(index)
}

// listFullConflictedSet returns, sorted, the conflicted events, the conflicted state subgraph and
// the auth difference.
func (f *fork) listFullConflictedSet() []nodeIndex {
	events := slices.Clone(f.conflicted)
	// The subgraph and the auth difference are reachable only through an auth event that is not itself conflicted.
	// boundary collects those auth events.
	var boundary []nodeIndex
	for _, index := range f.conflicted {
		f.graph.countStep()
		for _, auth := range f.graph.nodes.At(index).auth {
			if auth != noNode && !slices.Contains(boundary[max(0, len(boundary)-len(authEvents{})):], auth) && !f.isConflicted(auth) {
				boundary = append(boundary, auth)
			}
		}
	}
	events = append(events, f.listSubgraph(boundary)...)
	if slices.ContainsFunc(boundary, func(index nodeIndex) bool { return !f.isUnconflicted(index) }) {
		// An event is in the auth difference if any state disagrees with the first about it.
		for others := range slices.Chunk(f.states[1:], maxBatchSize-1) {
			events = append(events, f.graph.listAuthDifference(append([]stateSet{f.states[0]}, others...))...)
		}
	}
	slices.Sort(events)
	return slices.Compact(events)
}

// listSubgraph returns the other events on auth paths from boundary to a conflicted event.
func (f *fork) listSubgraph(boundary []nodeIndex) []nodeIndex {
	isVisited := map[nodeIndex]bool{}
	var reached []nodeIndex
	visit := func(index nodeIndex) {
		f.graph.countStep()
		if index > f.conflicted[0] && !isVisited[index] && !f.isConflicted(index) {
			isVisited[index] = true
			reached = append(reached, index)
		}
	}
	for _, index := range boundary {
		visit(index)
	}
	for i := 0; i < len(reached); i++ {
		for _, auth := range f.graph.nodes.At(reached[i]).auth {
			visit(auth)
		}
	}

	f.graph.totalCost += replayCost * int64(len(reached))
	slices.Sort(reached)
	var subgraph []nodeIndex
	for _, index := range reached {
		f.graph.countStep()
		if slices.ContainsFunc(f.graph.nodes.At(index).auth[:], func(auth nodeIndex) bool {
			_, isInSubgraph := slices.BinarySearch(subgraph, auth)
			return isInSubgraph || f.isConflicted(auth)
		}) {
			subgraph = append(subgraph, index)
		}
	}
	return subgraph
}

// listAuthDifference returns the events that are in the auth chains of some but not all of states, and are in none
// of the states themselves. It may also return conflicted events. There may be at most maxBatchSize states.
func (g *Graph) listAuthDifference(states []stateSet) []nodeIndex {
	// masks has a bit for each state whose auth chain is known to hold the event.
	masks := map[nodeIndex]uint64{}
	fullMask := uint64(math.MaxUint64) >> (maxBatchSize - len(states))
	queue := &priorityQueue[nodeIndex]{compare: func(a, b nodeIndex) int { return cmp.Compare(b, a) }}
	partialCount := 0 // The queued events whose mask is not full.
	mark := func(index nodeIndex, mask uint64) {
		if index == noNode {
			return
		}
		previous, isQueued := masks[index]
		if !isQueued {
			heap.Push(queue, index)
			partialCount++
		}
		masks[index] = previous | mask
		if previous != fullMask && previous|mask == fullMask {
			partialCount--
		}
	}

	filter := g.createJoinFilter(states)
	isConflicted := map[nodeIndex]bool{}
	g.sets.release(g.sets.merge(states, func(index nodeIndex) {
		g.countStep()
		if filter.matches(g.nodes.At(index)) {
			return
		}
		var mask uint64
		for i, state := range states {
			if g.sets.contains(state, index) {
				mask |= 1 << i
			}
		}
		isConflicted[index] = true
		mark(index, mask)
	}))
	isUnconflicted := func(index nodeIndex) bool { return g.sets.contains(states[0], index) && !isConflicted[index] }
	// If all states share their power levels, all auth chains contain the earlier power levels. Marking that now
	// keeps the walk from descending far below the fork.
	if powerLevels := g.lookup(states[0], powerLevelsKey); isUnconflicted(powerLevels) {
		mark(powerLevels, fullMask)
	}

	var candidates []nodeIndex
	for partialCount > 0 {
		g.countStep()
		index := heap.Pop(queue).(nodeIndex)
		mask := masks[index]
		if mask != fullMask {
			partialCount--
			if isUnconflicted(index) {
				mask = fullMask
			} else if !isConflicted[index] {
				candidates = append(candidates, index)
			}
		}
		for _, auth := range g.nodes.At(index).auth {
			mark(auth, mask)
		}
	}
	g.totalCost += replayCost * int64(len(masks))
	return g.deleteAuthAncestors(candidates, isUnconflicted)
}

// deleteAuthAncestors deletes from candidates, which are in descending order, the events in the auth
// chain of any event for which isRoot holds. It reads only events newer than the last candidate.
func (g *Graph) deleteAuthAncestors(candidates []nodeIndex, isRoot func(nodeIndex) bool) []nodeIndex {
	if len(candidates) == 0 {
		return nil
	}
	floor := candidates[len(candidates)-1]
	isAncestor := make([]bool, g.nodes.Len()-floor)
	g.totalCost += int64(len(isAncestor))
	for index := g.nodes.Len() - 1; index > floor; index-- {
		g.countStep()
		if isAncestor[index-floor] || isRoot(index) {
			for _, auth := range g.nodes.At(index).auth {
				if auth >= floor {
					isAncestor[auth-floor] = true
				}
			}
		}
	}
	return slices.DeleteFunc(candidates, func(index nodeIndex) bool { return isAncestor[index-floor] })
}

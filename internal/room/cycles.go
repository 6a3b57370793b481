package room

import (
	"cmp"
	"slices"
)

// cycleSearch is Tarjan's search for the strongly connected components of the dependencies among undecided events.
type cycleSearch struct {
	*resolution
	vertices map[nodeIndex]*cycleVertex
	stack    []*cycleVertex
	// victims has one event of each component that depends on no other.
	victims []nodeIndex
	// grantees has the events of such a component that wait for a grant in it. That component has no victim yet.
	grantees []*cycleVertex
}

type cycleVertex struct {
	index          nodeIndex
	order, lowLink int
	isOnStack      bool
	// isRevoker is set if a concurrent event of the same component waits for this one.
	isRevoker bool
	// grants has those of the same component for which the event waits.
	grants []nodeIndex
	// isBlocked is set if the event waits for another component.
	isBlocked bool
}

// breakCycles drops the revoker of the lowest priority in each group of pending events that wait only for each other,
// as two moderators do who ban each other. Such groups are independent, so their order does not matter.
// A grant whose own status depends on the event that it would permit does not count, which ends a cycle without a drop.
func (r *resolution) breakCycles(pending []nodeIndex) {
	search := cycleSearch{resolution: r, vertices: make(map[nodeIndex]*cycleVertex)}
	for _, index := range pending {
		search.visitEvent(index)
	}
	if r.ignoredGrants == nil {
		r.ignoredGrants = make(map[nodeIndex][]nodeIndex)
	}
	for _, grantee := range search.grantees {
		r.ignoredGrants[grantee.index] = append(r.ignoredGrants[grantee.index], grantee.grants...)
	}
	for _, victim := range search.victims {
		r.statuses[victim-r.floor] = statusDropped
	}
}

func (s *cycleSearch) visitEvent(index nodeIndex) *cycleVertex {
	if visited := s.vertices[index]; visited != nil {
		return visited
	}
	vertex, stackLength := &cycleVertex{index: index, order: len(s.vertices), lowLink: len(s.vertices), isOnStack: true}, len(s.stack)
	s.vertices[index], s.stack = vertex, append(s.stack, vertex)
	var awaited dependencies
	s.decideEvent(index, &awaited)
	for position, next := range slices.Concat(awaited.concurrent, awaited.ancestors) {
		if dependency := s.visitEvent(next); dependency.isOnStack {
			vertex.lowLink = min(vertex.lowLink, dependency.lowLink)
			dependency.isRevoker = dependency.isRevoker || position < len(awaited.concurrent)
		} else {
			vertex.isBlocked = true
		}
	}
	vertex.grants = slices.DeleteFunc(awaited.grants, func(grant nodeIndex) bool { return !s.vertices[grant].isOnStack })
	if vertex.lowLink == vertex.order {
		s.finishComponent(s.stack[stackLength:])
		s.stack = s.stack[:stackLength]
	}
	return vertex
}

func (s *cycleSearch) finishComponent(component []*cycleVertex) {
	var revokers []nodeIndex
	var grantees []*cycleVertex
	isBlocked := false
	for _, vertex := range component {
		vertex.isOnStack, isBlocked = false, isBlocked || vertex.isBlocked
		if vertex.isRevoker {
			revokers = append(revokers, vertex.index)
		}
		if len(vertex.grants) > 0 {
			grantees = append(grantees, vertex)
		}
	}
	switch {
	case isBlocked:
	case len(grantees) > 0:
		s.grantees = append(s.grantees, grantees...)
	default: // Ancestors form no cycle, so the component has a revoker.
		s.victims = append(s.victims, slices.MinFunc(revokers, s.comparePriorities))
	}
}

// comparePriorities orders events by their sender's level, and then the later one first.
func (g *Graph) comparePriorities(a, b nodeIndex) int {
	return cmp.Or(cmp.Compare(g.readSenderLevel(g.nodes.At(a)), g.readSenderLevel(g.nodes.At(b))), g.compareTimes(b, a))
}

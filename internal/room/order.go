package room

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// rankedEvent is an event with its sort key, so that a sort reads no pages.
type rankedEvent struct {
	index             nodeIndex
	idPrefix          uint32
	rank, createdAtMs int64
}

func newRankedEvent(index nodeIndex, id event.ID, rank, createdAtMs int64) rankedEvent {
	return rankedEvent{index: index, idPrefix: binary.BigEndian.Uint32(id[:]), rank: rank, createdAtMs: createdAtMs}
}

// compareRanked orders by rank, then timestamp, then event ID.
func (g *Graph) compareRanked(a, b rankedEvent) int {
	g.countStep()
	if order := cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.createdAtMs, b.createdAtMs), cmp.Compare(a.idPrefix, b.idPrefix)); order != 0 {
		return order
	}
	return g.compareIDs(a.index, b.index)
}

// orderByPower splits sorted events. The power events and their auth ancestors are returned in the
// reverse topological power ordering: auth events first, and otherwise the most powerful sender.
func (g *Graph) orderByPower(events []nodeIndex) (powerEvents, otherEvents []nodeIndex) {
	type vertex struct {
		// dependents holds the positions of the selected events that this event authorises.
		dependents   []int
		pendingCount int
		rankedEvent
	}
	vertices := make([]vertex, len(events))
	ready := &priorityQueue[*vertex]{compare: func(a, b *vertex) int { return g.compareRanked(a.rankedEvent, b.rankedEvent) }}
	// Consecutive events often share their sender and power levels, and so their rank.
	var ranked *node
	var rank int64
	for position, index := range slices.Backward(events) {
		g.countStep()
		selected, source := &vertices[position], g.nodes.At(index)
		if !source.isPowerEvent() && len(selected.dependents) == 0 {
			otherEvents = append(otherEvents, index)
			continue
		}
		if ranked == nil || ranked.sender != source.sender || ranked.auth[authPowerLevels] != source.auth[authPowerLevels] {
			ranked, rank = source, -g.readSenderLevel(source)
		}
		selected.rankedEvent = newRankedEvent(index, source.id, rank, source.createdAtMs)
		for _, auth := range source.auth {
			if authPosition, isPresent := slices.BinarySearch(events, auth); isPresent {
				vertices[authPosition].dependents = append(vertices[authPosition].dependents, position)
				selected.pendingCount++
			}
		}
		if selected.pendingCount == 0 {
			heap.Push(ready, selected)
		}
	}
	for ready.Len() > 0 {
		g.countStep()
		next := heap.Pop(ready).(*vertex)
		powerEvents = append(powerEvents, next.index)
		for _, position := range next.dependents {
			vertices[position].pendingCount--
			if vertices[position].pendingCount == 0 {
				heap.Push(ready, &vertices[position])
			}
		}
	}
	return powerEvents, otherEvents
}

// mainline is the chain of power levels events that ends in the resolved one. Node indexes ascend along it, so
// they serve as mainline positions.
type mainline struct {
	graph *Graph
	// cursor is the newest mainline event that is not in closest yet.
	cursor nodeIndex
	// closest caches findClosest.
	closest map[nodeIndex]nodeIndex
}

// findClosest returns the newest mainline event in the chain of the power levels at index.
func (m *mainline) findClosest(index nodeIndex) nodeIndex {
	var path []nodeIndex
	for ; index != noNode; index = m.graph.nodes.At(index).auth[authPowerLevels] {
		m.graph.countStep()
		for ; m.cursor >= index; m.cursor = m.graph.nodes.At(m.cursor).auth[authPowerLevels] {
			m.graph.countStep()
			m.closest[m.cursor] = m.cursor
		}
		if found, isCached := m.closest[index]; isCached {
			index = found
			break
		}
		path = append(path, index)
	}
	for _, visited := range path {
		m.closest[visited] = index
	}
	return index
}

// orderByMainline sorts events in place into the mainline ordering of powerLevels.
func (g *Graph) orderByMainline(events []nodeIndex, powerLevels nodeIndex) []nodeIndex {
	line := mainline{graph: g, cursor: powerLevels, closest: map[nodeIndex]nodeIndex{}}
	ranked := make([]rankedEvent, len(events))
	for i, index := range events {
		g.countStep()
		source := g.nodes.At(index)
		ranked[i] = newRankedEvent(index, source.id, 0, source.createdAtMs)
		if powerLevels != noNode {
			ranked[i].rank = int64(line.findClosest(source.auth[authPowerLevels]))
		}
	}
	g.totalCost += replayCost * int64(len(line.closest))
	slices.SortFunc(ranked, g.compareRanked)
	for i := range ranked {
		events[i] = ranked[i].index
	}
	return events
}

// priorityQueue implements heap.Interface, and pops the least element first.
type priorityQueue[Element any] struct {
	elements []Element
	compare  func(a, b Element) int
}

func (q *priorityQueue[Element]) Len() int { return len(q.elements) }
func (q *priorityQueue[Element]) Less(i, j int) bool {
	return q.compare(q.elements[i], q.elements[j]) < 0
}
func (q *priorityQueue[Element]) Swap(i, j int) {
	q.elements[i], q.elements[j] = q.elements[j], q.elements[i]
}
func (q *priorityQueue[Element]) Push(element any) {
	q.elements = append(q.elements, element.(Element))
}

func (q *priorityQueue[Element]) Pop() any {
	last := q.elements[len(q.elements)-1]
	q.elements = q.elements[:len(q.elements)-1]
	return last
}

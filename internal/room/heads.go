package room

import (
	"cmp"
	"container/heap"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

// Each head makes every later resolution slower, so only the MaxOriginHeadCount heads of an origin with the lowest
// IDs take part in it. The origin's other heads are surplus. One is promoted whenever a selected head gets a
// descendant.

// MaxOriginHeadCount bounds the resolved heads of one origin. An honest origin has at most half as many. All
// servers must use the same value.
const MaxOriginHeadCount = 64

// originHeads is what the selection of heads knows of one server's accepted events.
type originHeads struct {
	name string
	// deepest is the origin's last event in the order of compareDepths, and upgrade its last upgrade.
	deepest, upgrade nodeIndex
	// lastOfVersion2 is its last event that follows no upgrade, and baseline the last of those with is_baseline.
	lastOfVersion2, baseline nodeIndex
	// surplus is nil unless the origin has surplus heads.
	surplus *surplusHeap
}

// surplusHeap is a min-heap of an origin's surplus heads, by event ID. Elements are removed lazily, so those after
// the first may no longer be heads.
type surplusHeap struct {
	graph *Graph
	// indexes has the heap in its first length elements.
	indexes paged.Array[uint32, nodeIndex]
	length  int
}

func (h *surplusHeap) getElement(i int) *nodeIndex { return h.indexes.At(uint32(i)) }

func (h *surplusHeap) Len() int { return h.length }

func (h *surplusHeap) Less(i, j int) bool {
	return h.graph.compareIDs(*h.getElement(i), *h.getElement(j)) < 0
}

func (h *surplusHeap) Swap(i, j int) {
	first, second := h.getElement(i), h.getElement(j)
	*first, *second = *second, *first
}

func (h *surplusHeap) Push(index any) {
	h.length++
	if h.length > int(h.indexes.Len()) {
		h.indexes.Grow(1)
	}
	*h.getElement(h.length - 1) = index.(nodeIndex)
}

func (h *surplusHeap) Pop() any {
	h.length--
	return *h.getElement(h.length)
}

// skipToHead removes elements until the first is a head, and reports whether there is one.
func (h *surplusHeap) skipToHead() bool {
	for h.Len() > 0 && h.graph.nodes.At(*h.getElement(0)).hasAcceptedDescendant {
		heap.Pop(h)
		h.graph.countStep()
	}
	return h.Len() > 0
}

func (g *Graph) compareIDs(a, b nodeIndex) int { return g.nodes.At(a).id.Compare(g.nodes.At(b).id) }

// compareDepths orders events by depth and then by ID, so each follows its ancestors.
func (g *Graph) compareDepths(a, b nodeIndex) int {
	return cmp.Or(cmp.Compare(g.nodes.At(a).depth, g.nodes.At(b).depth), g.compareIDs(a, b))
}

func (g *Graph) findOrigin(serverName string) *originHeads {
	for index := range g.origins {
		if g.origins[index].name == serverName {
			return &g.origins[index]
		}
	}
	return nil
}

// selectHeads updates the selection of heads after added, an accepted event of serverName, was inserted into
// g.heads.
func (g *Graph) selectHeads(serverName string, added nodeIndex) {
	writer := g.findOrigin(serverName)
	if writer == nil {
		g.origins = append(g.origins, originHeads{name: strings.Clone(serverName), deepest: added})
	} else if g.compareDepths(added, writer.deepest) > 0 {
		writer.deepest = added
	}
	for index := range g.origins {
		if origin := &g.origins[index]; origin.surplus != nil || (origin == writer && len(g.heads) > g.maxOriginHeadCount) {
			g.selectOriginHeads(origin, added)
		}
	}
}

// selectOriginHeads moves heads between g.heads and the origin's surplus. The selection was correct before added,
// so added can displace only the selected head with the greatest ID.
func (g *Graph) selectOriginHeads(origin *originHeads, added nodeIndex) {
	selectedCount, greatest := 0, noNode
	for _, head := range g.heads {
		if g.getOrigin(head) != origin.name {
			continue
		}
		selectedCount++
		if head != added && (greatest == noNode || g.compareIDs(head, greatest) > 0) {
			greatest = head
		}
	}
	if origin.surplus == nil {
		if selectedCount <= g.maxOriginHeadCount {
			return
		}
		origin.surplus = &surplusHeap{graph: g}
		origin.surplus.indexes.Attach(g.cache)
	}
	// Edit a copy, because the owner may read g.heads during a Yield, and it must not be empty then.
	heads := slices.DeleteFunc(slices.Clone(g.heads), func(head nodeIndex) bool {
		if head != greatest && (head != added || g.getOrigin(head) != origin.name) {
			return false
		}
		heap.Push(origin.surplus, head)
		selectedCount--
		return true
	})
	for ; selectedCount < g.maxOriginHeadCount && origin.surplus.skipToHead(); selectedCount++ {
		heads = append(heads, heap.Pop(origin.surplus).(nodeIndex))
	}
	g.heads = heads
	hasHead := origin.surplus.skipToHead()
	if !hasHead {
		origin.surplus.indexes.Release()
		origin.surplus = nil
	}
}

// listResolvedHeads returns the events whose states resolve to the room's state.
func (g *Graph) listResolvedHeads() []nodeIndex {
	return append(slices.Clip(g.heads), g.hiddenHeads...)
}

// listHiddenHeads finds the events, such as another origin's ban, that would be left out of the resolution because
// all the heads that descend from them are surplus. It returns the deepest events that are ancestors of no
// resolved event, up to the head limit for each origin without a surplus. While a surplus exists, it takes time in
// proportion to the graph.
func (g *Graph) listHiddenHeads() (hiddenHeads []nodeIndex) {
	if !slices.ContainsFunc(g.origins, func(origin originHeads) bool { return origin.surplus != nil }) {
		return nil
	}
	isResolved := make([]bool, g.nodes.Len())
	isResolved[noNode] = true
	g.markAncestors(isResolved, g.heads...)
	// The thief of a key can give its origin a surplus.
	hiddenHeads = slices.DeleteFunc(Retirements{g}.selectDistinctRetirements(), func(index nodeIndex) bool { return isResolved[index] })
	g.markAncestors(isResolved, hiddenHeads...)
	var hidden []rankedEvent
	for index := range g.nodes.Len() {
		g.countStep()
		if !isResolved[index] && g.nodes.At(index).hasAcceptedDescendant && g.nodes.At(index).kind != kindRejected && g.findOrigin(g.getOrigin(index)).surplus == nil {
			hidden = append(hidden, newRankedEvent(index, g.nodes.At(index).id, int64(g.nodes.At(index).depth), 0))
		}
	}
	slices.SortFunc(hidden, g.compareRanked) // The order of compareDepths.
	headCounts := make(map[string]int)
	for _, ranked := range slices.Backward(hidden) {
		index := ranked.index
		g.countStep()
		if serverName := g.getOrigin(index); !isResolved[index] && headCounts[serverName] < g.maxOriginHeadCount {
			headCounts[serverName]++
			hiddenHeads = append(hiddenHeads, index)
			g.markAncestors(isResolved, index)
		}
	}
	return hiddenHeads
}

// markAncestors sets isMarked for events and their ancestors. It stops at marked events.
func (g *Graph) markAncestors(isMarked []bool, events ...nodeIndex) {
	for pending := slices.Clone(events); len(pending) > 0; {
		g.countStep()
		last := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if !isMarked[last] {
			isMarked[last], pending = true, g.appendNodeParents(pending, last)
		}
	}
}

// findHolder returns the index in heads of the first one whose state contains the event held, or -1.
func (g *Graph) findHolder(heads []nodeIndex, held nodeIndex) int {
	return slices.IndexFunc(heads, func(head nodeIndex) bool { return g.sets.contains(g.nodes.At(head).state, held) })
}

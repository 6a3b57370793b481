package engine

import "github.com/rollcall/rollcall/internal/event"

// The cache spares a waiting event the read from the store when it is attached. No result depends on it.

const (
	// maxCachedSize bounds the waiting events of one origin that are in memory, over all rooms.
	maxCachedSize = 4 << 20
	// cachedEventOverhead is added to each size. A cached event takes about twice the sum.
	cachedEventOverhead = 512
)

func getCachedSize(cached *event.Event) int { return len(cached.Signed.Body) + cachedEventOverhead }

func (g *controlGraph) cacheEvent(index waitingIndex, waiting *event.Event) {
	if g.cachedSizes == nil || g.cachedSizes[waiting.Stream.Origin] >= maxCachedSize {
		return
	}
	if g.cached == nil {
		g.cached = make(map[waitingIndex]*event.Event)
	}
	g.cached[index] = waiting
	g.cachedSizes[waiting.Stream.Origin] += getCachedSize(waiting)
}

func (g *controlGraph) evictEvent(index waitingIndex) {
	if evicted := g.cached[index]; evicted != nil {
		delete(g.cached, index)
		g.cachedSizes[evicted.Stream.Origin] -= getCachedSize(evicted)
	}
}

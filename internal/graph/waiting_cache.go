package graph

import "github.com/rollcall/rollcall/internal/event"

// The cache spares a waiting event the read from the store when it is attached. No result depends on it.

// cachedEventOverhead is added to each size. A cached event takes about twice the sum.
const cachedEventOverhead = 512

func getCachedSize(cached *event.Event) int { return len(cached.Signed.Body) + cachedEventOverhead }

func (d *dag) cacheEvent(index waitingIndex, waiting *event.Event) {
	pool := d.owner.pool
	if pool.cachedSizes.getCount(waiting.Stream.Origin) >= pool.tuning.MaxCachedSize {
		return
	}
	if d.cached == nil {
		d.cached = make(map[waitingIndex]*event.Event)
	}
	d.cached[index] = waiting
	pool.cachedSizes.addCount(waiting.Stream.Origin, getCachedSize(waiting))
}

func (d *dag) evictEvent(index waitingIndex) {
	if evicted := d.cached[index]; evicted != nil {
		delete(d.cached, index)
		d.owner.pool.cachedSizes.addCount(evicted.Stream.Origin, -getCachedSize(evicted))
	}
}

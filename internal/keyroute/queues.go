package keyroute

import (
	"context"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

// timeoutResolution is how late a timeout may fire, so that one wake-up serves many.
const timeoutResolution = 10 * time.Millisecond

// workQueue passes items from any goroutine to one consumer.
type workQueue[Item any] struct {
	mutex sync.Mutex
	items []Item
	// isNotEmpty has a token if items is not empty.
	isNotEmpty chan struct{}
}

func (q *workQueue[Item]) push(item Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.isNotEmpty <- struct{}{}
	}
}

// takeAll waits for items and removes them. It returns nil when ctx ends.
func (q *workQueue[Item]) takeAll(ctx context.Context) []Item {
	select {
	case <-ctx.Done():
		return nil
	case <-q.isNotEmpty:
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// flusher is a peer or an endpoint with output that waits. Each is queued at most once at a time.
type flusher interface{ flush(now clock.Time) }

// flushQueue flushes at once when idle, and every coalescingInterval under load.
type flushQueue struct{ workQueue[flusher] }

func newFlushQueue() *flushQueue {
	return &flushQueue{workQueue[flusher]{isNotEmpty: make(chan struct{}, 1)}}
}

func (q *flushQueue) run(ctx context.Context, timeSource clock.Clock) {
	for {
		flushers := q.takeAll(ctx)
		now := timeSource.Now()
		for _, next := range flushers {
			next.flush(now)
		}
		if ctx.Err() != nil || timeSource.Sleep(ctx, coalescingInterval) != nil {
			return
		}
	}
}

// delayQueue passes each item to a function after a fixed delay. The rate limits bound its length.
type delayQueue[Item any] struct {
	queue workQueue[delayedItem[Item]]
	clock clock.Clock
	delay time.Duration
}

type delayedItem[Item any] struct {
	item  Item
	dueAt clock.Time
}

func newDelayQueue[Item any](timeSource clock.Clock, delay time.Duration) *delayQueue[Item] {
	return &delayQueue[Item]{queue: workQueue[delayedItem[Item]]{isNotEmpty: make(chan struct{}, 1)}, clock: timeSource, delay: delay}
}

func (q *delayQueue[Item]) push(item Item) {
	q.queue.push(delayedItem[Item]{item, q.clock.Now().Add(q.delay)})
}

func (q *delayQueue[Item]) run(ctx context.Context, expire func(Item)) {
	for ctx.Err() == nil {
		for _, next := range q.queue.takeAll(ctx) {
			if remaining := next.dueAt.Sub(q.clock.Now()); remaining > 0 && q.clock.Sleep(ctx, max(remaining, timeoutResolution)) != nil {
				return
			}
			expire(next.item)
		}
	}
}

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

// waitForItems returns false when ctx ends. Otherwise takeAll must follow.
func (q *workQueue[Item]) waitForItems(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-q.isNotEmpty:
	}
	return ctx.Err() == nil
}

func (q *workQueue[Item]) takeAll() []Item {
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
	pacer := clock.Pacer{Clock: timeSource, Interval: coalescingInterval}
	for q.waitForItems(ctx) && pacer.WaitUntilDue(ctx) == nil {
		now := timeSource.Now()
		pacer.RecordRound(now)
		for _, next := range q.takeAll() {
			next.flush(now)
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
	for q.queue.waitForItems(ctx) {
		for _, next := range q.queue.takeAll() {
			if remaining := next.dueAt.Sub(q.clock.Now()); remaining > 0 && q.clock.Sleep(ctx, max(remaining, timeoutResolution)) != nil {
				return
			}
			expire(next.item)
		}
	}
}

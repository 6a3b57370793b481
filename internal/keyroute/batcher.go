// Package keyroute carries media keys, key requests and delivery reports between servers. It packs messages into the
// payloads of a link's key lane and unpacks them. It treats ciphertexts as bytes and keeps them only in memory.
//
// A Router (router.go) retransmits across the loss of a node. Otherwise delivery is best effort: whatever is dropped is never
// reported as delivered, and is repaired by the devices' resends and key requests.
package keyroute

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// flushInterval is the least time between two flushes. An idle Batcher sends at once.
	flushInterval = 2 * time.Millisecond
	// A server that is short of packets adds one part in paceDivisor of its pace to that.
	paceDivisor = 20
	// MaxDeferral is how long a message that nothing waits for may wait for one to the same server.
	MaxDeferral = time.Second
	// maxDeferredSize ends a deferral, so that a join's keys find little ahead of them and the link's window has room.
	maxDeferredSize = 12 << 10
	// maxQueueSize bounds what waits for one server between two flushes.
	maxQueueSize = 16 << 20
)

// Batcher flushes the queues of all servers together, so that they share a wake-up. It is safe for concurrent use.
type Batcher struct {
	clock clock.Clock
	send  func(serverName string, payload []byte)

	// mutex guards the fields below and those of each Queue.
	mutex sync.Mutex
	due   []*Queue
	// isFlushing is set while a flush is scheduled or running.
	isFlushing bool
	flushedAt  clock.Time
	pace       time.Duration
	// deferred has the queues with deferredUntil. Unless stopTimer is nil, endDeferrals runs at timerAt.
	deferred  map[*Queue]struct{}
	timerAt   clock.Time
	stopTimer func()
}

// Queue has the messages for one server.
type Queue struct {
	batcher    *Batcher
	serverName string
	pending    payloadBuilder
	size       int
	isDue      bool
	// deferredUntil is when the first message that may wait is due, or zero.
	deferredUntil clock.Time
}

// NewBatcher returns a Batcher that calls send, which must not block, from one goroutine at a time.
func NewBatcher(timeSource clock.Clock, send func(serverName string, payload []byte)) *Batcher {
	return &Batcher{clock: timeSource, send: send, deferred: map[*Queue]struct{}{}}
}

// SetPace states how long the server's writes to devices wait.
func (b *Batcher) SetPace(pace time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pace = pace
}

// NewQueue returns the queue of serverName.
func (b *Batcher) NewQueue(serverName string) *Queue {
	return &Queue{batcher: b, serverName: serverName}
}

// Send queues a copy of message, unless the queue is full. With canDefer it may wait up to 1 s for another message.
func (q *Queue) Send(message *pb.KeyRouteMessage, canDefer bool) (isQueued bool) {
	if canDefer {
		return q.SendWithin(message, MaxDeferral)
	}
	return q.SendWithin(message, 0)
}

// SendWithin is Send for a message that may wait up to maxDelay, or MaxDeferral if that is less.
func (q *Queue) SendWithin(message *pb.KeyRouteMessage, maxDelay time.Duration) (isQueued bool) {
	size := measureMessage(message)
	q.batcher.mutex.Lock()
	defer q.batcher.mutex.Unlock()
	if q.size+size > maxQueueSize {
		return false
	}
	q.pending.addMeasuredMessage(message, size)
	q.size += size
	if maxDelay <= 0 || q.size >= maxDeferredSize {
		q.markDue()
	} else {
		q.deferFlush(q.batcher.clock.Now().Add(min(maxDelay, MaxDeferral)))
	}
	return true
}

// deferFlush makes q due at dueAt, unless it is flushed before.
func (q *Queue) deferFlush(dueAt clock.Time) {
	b := q.batcher
	if q.deferredUntil == 0 || dueAt < q.deferredUntil {
		q.deferredUntil, b.deferred[q] = dueAt, struct{}{}
		b.endDeferralsBy(dueAt)
	}
}

func (b *Batcher) endDeferralsBy(at clock.Time) {
	if b.stopTimer != nil && b.timerAt <= at {
		return
	}
	if b.stopTimer != nil {
		b.stopTimer()
	}
	b.timerAt, b.stopTimer = at, clock.AfterFunc(b.clock, at.Sub(b.clock.Now()), func() { b.endDeferrals(at) })
}

// endDeferrals runs at timerAt. The parts of one bundle are due within microseconds of each other, and end together.
func (b *Batcher) endDeferrals(timerAt clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.timerAt != timerAt {
		return
	}
	b.stopTimer = nil
	for queue := range b.deferred {
		if queue.deferredUntil <= timerAt.Add(flushInterval) {
			queue.markDue()
		} else {
			b.endDeferralsBy(queue.deferredUntil)
		}
	}
}

func (q *Queue) markDue() {
	if b := q.batcher; !q.isDue && q.size > 0 {
		q.isDue, b.due = true, append(b.due, q)
		b.scheduleFlush()
	}
}

func (b *Batcher) scheduleFlush() {
	if !b.isFlushing && len(b.due) > 0 {
		b.isFlushing = true
		clock.AfterFunc(b.clock, b.flushedAt.Add(flushInterval+b.pace/paceDivisor).Sub(b.clock.Now()), b.flushQueues)
	}
}

func (b *Batcher) flushQueues() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	due := b.due
	b.due, b.flushedAt = nil, b.clock.Now()
	for _, queue := range due {
		payloads := queue.pending.takePayloads()
		queue.size, queue.isDue, queue.deferredUntil = 0, false, 0
		delete(b.deferred, queue)
		b.mutex.Unlock()
		for _, payload := range payloads {
			b.send(queue.serverName, payload)
		}
		b.mutex.Lock()
	}
	b.isFlushing = false
	b.scheduleFlush()
}

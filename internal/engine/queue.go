package engine

import (
	"sync"
	"time"
)

// maxGroupDuration is the time after which a changeQueue starts no further change in one hold of the engine's mutex.
const maxGroupDuration = 20 * time.Millisecond

// changeQueue makes the changes of many peers one waiter for the engine's mutex, so that no other
// input waits behind them all. One goroutine runs them in order, a group for each hold. If they took turns instead,
// each turn would wait for all runnable goroutines; see journal/lock-convoys.md.
type changeQueue struct {
	engine *Engine

	mutex      sync.Mutex // guards the fields below
	waiting    []*queuedChange
	isDraining bool
}

type queuedChange struct {
	change func() error
	// err is valid once done is closed.
	err  error
	done chan struct{}
}

// tryLock takes the engine's mutex if that passes no change of the queue, and reports whether it did.
func (q *changeQueue) tryLock() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.isDraining && q.engine.mu.TryLock()
}

// stage is Engine.stage in the order of the queue. change may run on another goroutine.
func (q *changeQueue) stage(change func() error) error {
	if q.tryLock() {
		defer q.engine.mu.Unlock()
		return q.engine.runChange(change)
	}
	queued := &queuedChange{change: change, done: make(chan struct{})}
	q.mutex.Lock()
	if q.waiting = append(q.waiting, queued); !q.isDraining {
		q.isDraining = true
		go q.drainChanges()
	}
	q.mutex.Unlock()
	<-queued.done
	return queued.err
}

func (q *changeQueue) drainChanges() {
	for waiting := q.takeWaiting(); len(waiting) > 0; waiting = q.takeWaiting() {
		for len(waiting) > 0 {
			count := q.runGroup(waiting)
			for _, queued := range waiting[:count] {
				close(queued.done)
			}
			waiting = waiting[count:]
		}
	}
}

// runGroup runs a prefix of waiting in one hold of the engine's mutex, and returns its length.
func (q *changeQueue) runGroup(waiting []*queuedChange) int {
	e := q.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	deadline := e.options.Clock.Now().Add(maxGroupDuration)
	for index, queued := range waiting {
		if queued.err = e.runChange(queued.change); e.options.Clock.Now() >= deadline {
			return index + 1
		}
	}
	return len(waiting)
}

// takeWaiting ends the draining if it returns nothing.
func (q *changeQueue) takeWaiting() (waiting []*queuedChange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting, q.waiting, q.isDraining = q.waiting, nil, len(q.waiting) > 0
	return waiting
}

// WaitForQueues returns when the messages that are waiting for the engine have been applied.
func (e *Engine) WaitForQueues() {
	_ = e.peerQueue.stage(func() error { return nil }) // A stopped engine has no backlog.
}

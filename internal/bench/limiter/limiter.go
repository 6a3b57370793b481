// Package limiter delays the new work of a load generator while that process is behind with the input of its open connections.
package limiter

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Policy sets how many callers a Limiter admits between two measurements of the backlog.
type Policy struct {
	MinGroupSize, MaxGroupSize int
	// After a backlog above TargetBacklog, half as many callers are admitted. Any other adds a quarter to the group.
	TargetBacklog time.Duration
}

func (p Policy) resizeGroup(size, admittedCount int, backlog time.Duration) int {
	if backlog > p.TargetBacklog {
		return max(admittedCount/2, p.MinGroupSize)
	}
	return min(size+max(size/4, 1), p.MaxGroupSize)
}

// Limiter admits callers in order, a group at a time. A group starts when the process has handled the input that
// preceded the previous one, so an idle process adds no delay. A nil Limiter admits everything at once.
type Limiter struct {
	policy         Policy
	waitForBacklog func()

	mutex sync.Mutex // guards the fields below
	// waiters has a chan struct{} for each waiting caller, oldest first.
	waiters list.List
	// freeCount is the unused part of the present group.
	groupSize, freeCount     int
	isMeasuring, isSuspended bool
}

// New returns a Limiter whose backlog is the duration of waitForBacklog.
func New(policy Policy, waitForBacklog func()) *Limiter {
	return &Limiter{policy: policy, waitForBacklog: waitForBacklog, groupSize: policy.MaxGroupSize, freeCount: policy.MaxGroupSize}
}

// Wait returns when the caller is admitted, or the error of ctx if it still waits when that ends.
func (l *Limiter) Wait(ctx context.Context) error {
	if l == nil {
		return nil
	}
	admitted := make(chan struct{})
	var waiter *list.Element
	l.update(func() { waiter = l.waiters.PushBack(admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		l.update(func() { l.waiters.Remove(waiter) })
	}
	select {
	case <-admitted:
		return nil
	default:
		return ctx.Err()
	}
}

// Suspend makes later callers wait until resume is called.
func (l *Limiter) Suspend() (resume func()) {
	if l == nil {
		return func() {}
	}
	l.update(func() { l.isSuspended = true })
	return func() { l.update(func() { l.isSuspended = false }) }
}

// update runs change under l.mutex, and then admits the waiters that fit the group.
func (l *Limiter) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	if l.isSuspended || l.waiters.Len() == 0 {
		return
	}
	for ; l.freeCount > 0 && l.waiters.Len() > 0; l.freeCount-- {
		close(l.waiters.Remove(l.waiters.Front()).(chan struct{}))
	}
	if !l.isMeasuring {
		l.isMeasuring = true
		go l.startNextGroup()
	}
}

func (l *Limiter) startNextGroup() {
	start := time.Now()
	l.waitForBacklog()
	backlog := time.Since(start)
	l.update(func() {
		l.groupSize = l.policy.resizeGroup(l.groupSize, l.groupSize-l.freeCount, backlog)
		l.freeCount, l.isMeasuring = l.groupSize, false
	})
}

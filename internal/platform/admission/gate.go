// Package admission gives new work a lower priority than the input of open connections.
//
// Goroutines have no priorities, and a busy Go process polls its sockets only about 100 times a second,
// for at most 128 of them each time. New work that keeps the threads busy therefore starves every
// connection. See journal/overload.md.
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Policy sets how many callers a Gate admits between two measurements of the backlog.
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

// Gate admits callers in order, a group at a time. A group starts when the process has handled the input that
// preceded the previous one, so an idle process adds no delay. A nil Gate admits everything at once.
type Gate struct {
	policy         Policy
	waitForBacklog func()

	mutex sync.Mutex // guards the fields below
	// waiters has a chan struct{} for each waiting caller, oldest first.
	waiters list.List
	// freeCount is the unused part of the present group.
	groupSize, freeCount     int
	isMeasuring, isSuspended bool
}

// NewGate returns a Gate whose backlog is the duration of waitForBacklog.
func NewGate(policy Policy, waitForBacklog func()) *Gate {
	return &Gate{policy: policy, waitForBacklog: waitForBacklog, groupSize: policy.MaxGroupSize, freeCount: policy.MaxGroupSize}
}

// Wait returns when the caller is admitted, or the error of ctx if it still waits when that ends.
func (g *Gate) Wait(ctx context.Context) error {
	if g == nil {
		return nil
	}
	admitted := make(chan struct{})
	var waiter *list.Element
	g.update(func() { waiter = g.waiters.PushBack(admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		g.update(func() { g.waiters.Remove(waiter) })
	}
	select {
	case <-admitted:
		return nil
	default:
		return ctx.Err()
	}
}

// Suspend makes later callers wait until resume is called.
func (g *Gate) Suspend() (resume func()) {
	if g == nil {
		return func() {}
	}
	g.update(func() { g.isSuspended = true })
	return func() { g.update(func() { g.isSuspended = false }) }
}

// update runs change under g.mutex, and then admits the waiters that fit the group.
func (g *Gate) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	if g.isSuspended || g.waiters.Len() == 0 {
		return
	}
	for ; g.freeCount > 0 && g.waiters.Len() > 0; g.freeCount-- {
		close(g.waiters.Remove(g.waiters.Front()).(chan struct{}))
	}
	if !g.isMeasuring {
		g.isMeasuring = true
		go g.startNextGroup()
	}
}

func (g *Gate) startNextGroup() {
	start := time.Now()
	g.waitForBacklog()
	backlog := time.Since(start)
	g.update(func() {
		g.groupSize = g.policy.resizeGroup(g.groupSize, g.groupSize-g.freeCount, backlog)
		g.freeCount, g.isMeasuring = g.groupSize, false
	})
}

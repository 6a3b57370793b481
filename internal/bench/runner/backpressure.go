package runner

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/bench/runclock"
)

const (
	// progressInterval is the pause between a worker's messages with Progress, each of which follows its backlog.
	progressInterval = 250 * time.Millisecond
	// maxProgressAge is the age of that message from which the worker is starved.
	maxProgressAge = 1500 * time.Millisecond
)

// runBackpressure suspends the joins of all workers while one is starved. The kernel shares a saturated machine
// unevenly among them, so the others' own limiters stay open; see journal/decisions/failures/overload.md. It runs until the run ends.
func (r *run) runBackpressure() {
	for wasStarved := false; runclock.Sleep(r.ctx, progressInterval) == nil; {
		if isStarved := slices.ContainsFunc(r.children, (*child).isStarved); isStarved != wasStarved {
			wasStarved = isStarved
			for _, c := range r.children {
				c.sendMessage(parentMessage{IsSuspended: isStarved})
			}
		}
	}
}

// isStarved is false for a proxy, which sends no Progress.
func (c *child) isStarved() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.progressAt.IsZero() && time.Since(c.progressAt) > maxProgressAge
}

// Package runclock measures time from the start of a run, on the Go runtime's monotonic clock,
// which is virtual inside testing/synctest.
package runclock

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

// beforeStart is the reading of a Clock whose start is not known yet.
const beforeStart = -time.Hour

// Clock is safe for concurrent use. The zero value has no start yet.
type Clock struct {
	start atomic.Pointer[time.Time]
}

// SetStart sets time 0. Later steps of the wall clock have no effect.
func (c *Clock) SetStart(start time.Time) {
	now := time.Now()
	c.start.Store(new(now.Add(start.Sub(now))))
}

// GetElapsed returns the time of the run, which is negative before its start.
func (c *Clock) GetElapsed() time.Duration {
	if start := c.start.Load(); start != nil {
		return time.Since(*start)
	}
	return beforeStart
}

// WaitUntil blocks until a time of the run, or returns the error of ctx. The start must be set.
func (c *Clock) WaitUntil(ctx context.Context, at time.Duration) error {
	return Sleep(ctx, at-c.GetElapsed())
}

// Sleep blocks for duration, or returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	return clock.System{}.Sleep(ctx, duration)
}

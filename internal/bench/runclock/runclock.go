// Package runclock measures time from the start of a run, on the Go runtime's monotonic clock,
// which is virtual inside testing/synctest.
package runclock

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// beforeStart is the reading of a Clock whose start is not known yet.
	beforeStart = -time.Hour
	// slewDivisor limits a correction during the run to 1 ms each second.
	slewDivisor = 1000
)

// Clock is safe for concurrent use. The zero value has no start yet.
type Clock struct {
	state atomic.Pointer[clockState]
}

// clockState reads the time since start, plus as much of correction as has accrued since slewFrom.
type clockState struct {
	start                time.Time
	correction, slewFrom time.Duration
}

func (s *clockState) getAccruedCorrection(sinceStart time.Duration) time.Duration {
	limit := max(sinceStart-s.slewFrom, 0) / slewDivisor
	return min(max(s.correction, -limit), limit)
}

// SetStart sets time 0. Later steps of the wall clock have no effect.
func (c *Clock) SetStart(start time.Time) {
	now := time.Now()
	c.state.Store(&clockState{start: now.Add(start.Sub(now))})
}

// Adjust adds correction to the clock, in place of what remains of the previous one. Before time 0
// it does so at once, and afterwards gradually, so that the run's time never goes back. The start
// must be set, and only one goroutine may adjust a clock.
func (c *Clock) Adjust(correction time.Duration) {
	previous := c.state.Load()
	sinceStart := time.Since(previous.start)
	if sinceStart < 0 {
		c.state.Store(&clockState{start: previous.start.Add(-correction)})
		return
	}
	accrued := previous.getAccruedCorrection(sinceStart)
	c.state.Store(&clockState{start: previous.start.Add(-accrued), correction: correction, slewFrom: sinceStart + accrued})
}

// GetElapsed returns the time of the run, which is negative before its start.
func (c *Clock) GetElapsed() time.Duration {
	state := c.state.Load()
	if state == nil {
		return beforeStart
	}
	sinceStart := time.Since(state.start)
	return sinceStart + state.getAccruedCorrection(sinceStart)
}

// WaitUntil blocks until a time of the run, or returns the error of ctx. The start must be set.
func (c *Clock) WaitUntil(ctx context.Context, at time.Duration) error {
	for {
		// A correction can make one sleep too short.
		if err := Sleep(ctx, at-c.GetElapsed()); err != nil || c.GetElapsed() >= at {
			return err
		}
	}
}

// Sleep blocks for duration, or returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	return clock.System{}.Sleep(ctx, duration)
}

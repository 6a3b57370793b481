package simulation

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// processClock is the clock.Clock of one process. Its readings have nothing in common with another
// process's, and its timers wait while the host is paused.
type processClock struct {
	host       *memnet.Host
	startedAt  time.Time
	origin     clock.Time
	rate       float64
	wallOffset atomic.Int64
}

func (f *Federation) newClock(host *memnet.Host, wallOffset time.Duration) *processClock {
	c := &processClock{
		host:      host,
		startedAt: time.Now(),
		origin:    clock.Epoch.Add(f.drawDuration(0, time.Hour)),
		rate:      1 + maxRateError*(2*f.drawFraction()-1),
	}
	c.wallOffset.Store(int64(wallOffset))
	return c
}

func (c *processClock) Now() clock.Time {
	return c.origin.Add(time.Duration(float64(time.Since(c.startedAt)) * c.rate))
}

func (c *processClock) WallTime() time.Time {
	return time.Now().Add(time.Duration(c.wallOffset.Load()))
}

func (c *processClock) Sleep(ctx context.Context, duration time.Duration) error {
	if err := (clock.System{}).Sleep(ctx, time.Duration(math.Ceil(float64(duration)/c.rate))); err != nil {
		return err
	}
	return c.host.WaitResumed(ctx)
}

// AfterFunc implements clock.Scheduler.
func (c *processClock) AfterFunc(delay time.Duration, run func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	fire := func() {
		if c.host.WaitResumed(ctx) == nil && ctx.Err() == nil {
			run()
		}
	}
	// synctest fires an expired timer on its caller's thread, and the race detector crashes if two do so at once.
	if delay <= 0 {
		go fire()
		return cancel
	}
	timer := time.AfterFunc(time.Duration(math.Ceil(float64(delay)/c.rate)), fire)
	return func() {
		timer.Stop()
		cancel()
	}
}

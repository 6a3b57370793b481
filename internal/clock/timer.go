package clock

import (
	"context"
	"time"
)

// Timer runs a function on its own goroutine after a delay on a Clock. It is not safe for concurrent use.
type Timer struct {
	clock Clock
	run   func()
	// The runtime's timer serves the clocks of this package, and needs no goroutine while it waits. Any
	// other clock sleeps until cancelSleep.
	timer       *time.Timer
	cancelSleep context.CancelFunc
}

// NewTimer returns a stopped Timer.
func NewTimer(source Clock, run func()) Timer { return Timer{clock: source, run: run} }

// Reset schedules one run after delay, in place of any that has not begun.
func (t *Timer) Reset(delay time.Duration) {
	if t.timer != nil {
		t.timer.Reset(delay)
		return
	}
	switch source, run := t.clock, t.run; source.(type) {
	case System, Runtime:
		t.timer = time.AfterFunc(delay, run)
	default:
		t.Stop()
		ctx, cancel := context.WithCancel(context.Background())
		t.cancelSleep = cancel
		go func() {
			if source.Sleep(ctx, delay) == nil {
				run()
			}
		}()
	}
}

// Stop cancels a run that has not begun.
func (t *Timer) Stop() {
	if t.timer != nil {
		t.timer.Stop()
	} else if t.cancelSleep != nil {
		t.cancelSleep()
	}
}

package clock

import (
	"context"
	"time"
)

// Scheduler is a Clock with timers of its own.
type Scheduler interface {
	// AfterFunc has the contract of the package's function.
	AfterFunc(delay time.Duration, run func()) (stop func())
}

// AfterFunc calls run on its own goroutine after delay on source, unless stop comes first. With a
// clock of this package or a Scheduler, no goroutine exists until then.
func AfterFunc(source Clock, delay time.Duration, run func()) (stop func()) {
	switch scheduler := source.(type) {
	case Scheduler:
		return scheduler.AfterFunc(delay, run)
	case System, Runtime:
		timer := time.AfterFunc(delay, run)
		return func() { timer.Stop() }
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		if source.Sleep(ctx, delay) == nil {
			run()
		}
	}()
	return cancel
}

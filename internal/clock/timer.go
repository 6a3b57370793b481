package clock

import (
	"context"
	"time"
)

// AfterFunc calls run on its own goroutine after delay on source, unless stop comes first. With a
// clock of this package, no goroutine exists until then.
func AfterFunc(source Clock, delay time.Duration, run func()) (stop func()) {
	switch source.(type) {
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

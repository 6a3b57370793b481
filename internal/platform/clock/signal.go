package clock

import (
	"context"
	"time"
)

// WaitForSignal returns after a read from signal, which may be nil, or after timeout. It fails only if ctx ends.
func WaitForSignal(ctx context.Context, timer Clock, signal <-chan struct{}, timeout time.Duration) error {
	sleepContext, endSleep := context.WithCancel(ctx)
	defer endSleep()
	go func() {
		select {
		case <-signal:
			endSleep()
		case <-sleepContext.Done():
		}
	}()
	_ = timer.Sleep(sleepContext, timeout) // Only ctx makes its end an error.
	return ctx.Err()
}

// RaiseSignal wakes the present or next WaitForSignal of signal, which must have a capacity of one.
func RaiseSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

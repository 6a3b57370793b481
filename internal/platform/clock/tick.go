package clock

import (
	"context"
	"time"
)

// minTickDelay keeps a loop from running twice for one tick if its timer fires just before the clock shows that time.
const minTickDelay = time.Millisecond

// GetNextTick returns the next multiple of interval after now.
func GetNextTick(now Time, interval time.Duration) Time {
	earliest := now.Add(minTickDelay)
	return earliest.Add(interval - earliest.Sub(0)%interval)
}

// WaitForTick sleeps until GetNextTick, or returns the error of ctx. The periodic loops of a process then share one
// wake-up, which costs more than their work; see journal/decisions/speed/server-cost.md.
func WaitForTick(ctx context.Context, source Clock, interval time.Duration) error {
	now := source.Now()
	return source.Sleep(ctx, GetNextTick(now, interval).Sub(now))
}

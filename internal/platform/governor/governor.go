// Package governor starts garbage collections by a policy of the caller's, which the runtime's one ratio cannot express.
package governor

import (
	"context"
	"runtime"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Options configure Run.
type Options struct {
	// Garbage, unless it is nil, decides when to collect.
	Garbage GarbagePolicy
	// PollInterval is the time between two readings of the heap.
	PollInterval time.Duration
	// KeepsGCPercent leaves GOGC as it is. Otherwise it bounds the garbage of a burst that outruns the governor.
	KeepsGCPercent bool
}

// Run governs the heap until ctx ends.
func Run(ctx context.Context, options Options) {
	heap := collector{policy: options.Garbage, hasGoal: !options.KeepsGCPercent}
	defer heap.goroutines.Wait()
	for heap.policy != nil && clock.WaitForTick(ctx, clock.System{}, options.PollInterval) == nil {
		isCollectionDue := heap.observeHeap(readHeap())
		if isCollectionDue {
			heap.goroutines.Go(runtime.GC)
		}
	}
}

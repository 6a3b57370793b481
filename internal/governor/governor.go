// Package governor adapts the Go runtime's settings to the load of the process.
//
// With a spare thread, the runtime wakes it for each goroutine that becomes runnable, which costs more than
// handling a message. A governed process therefore has one thread, and more only while work waits or while
// a large heap is collected; see journal/thread-wake-ups.md.
package governor

import (
	"context"
	"runtime"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/clock"
)

// probeInterval is no divisor of the grids that keep-alives and flushes use, so probes meet their bursts.
const probeInterval = 37 * time.Millisecond

var maxThreadCount = runtime.GOMAXPROCS(0)

// GetMaxThreadCount returns GOMAXPROCS as of the start of the process.
func GetMaxThreadCount() int { return maxThreadCount }

// Options configure Run.
type Options struct {
	// MinThreadCount is the number of threads of an idle process. The default is 1.
	MinThreadCount int
	// Garbage, unless it is nil, decides when to collect.
	Garbage GarbagePolicy
	// KeepsGCPercent leaves GOGC as it is. Otherwise it bounds the garbage of a burst that outruns the governor.
	KeepsGCPercent bool
}

// Run governs the process until ctx ends. GOMAXPROCS stays within GetMaxThreadCount.
func Run(ctx context.Context, options Options) error {
	probe, err := admission.NewProbe()
	if err != nil {
		return err
	}
	defer probe.Close()
	defer runtime.GOMAXPROCS(maxThreadCount)
	heap := collector{policy: options.Garbage, hasGoal: !options.KeepsGCPercent}
	defer heap.goroutines.Wait()
	threads := threadPolicy{count: maxThreadCount, maxCount: maxThreadCount}
	for {
		start, startCPUTime := time.Now(), readCPUTime()
		if (clock.System{}).Sleep(ctx, probeInterval) != nil {
			return nil //nolint:nilerr // The end of ctx is a normal shutdown.
		}
		// A backlog of seconds must delay neither more threads nor a collection.
		select {
		case <-probe.Start():
		case <-time.After(stormDelay):
		}
		elapsed := time.Since(start)
		load := (readCPUTime() - startCPUTime).Seconds() / elapsed.Seconds()
		count := max(threads.observeProbe(elapsed-probeInterval, load), options.MinThreadCount)
		isDue := heap.policy != nil && heap.observeHeap(readHeap())
		if isDue || heap.runningCount.Load() > 0 {
			count = max(count, heap.countThreads())
		}
		if runtime.GOMAXPROCS(min(count, maxThreadCount)); isDue {
			heap.startCollection()
		}
	}
}

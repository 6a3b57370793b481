// Package governor adapts the Go runtime's settings to the load of the process.
package governor

import (
	"context"
	"runtime"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/clock"
)

const (
	// probeInterval is no divisor of the grids that keep-alives and flushes use, so probes meet their bursts.
	probeInterval = 37 * time.Millisecond
	// A probe that waits highDelay doubles the threads, and one that waits stormDelay takes all.
	highDelay  = 25 * time.Millisecond
	stormDelay = 100 * time.Millisecond
	// calmProbeCount probes in a row below highDelay halve the threads.
	calmProbeCount = 16
	// heapSizePerThread keeps the threads that a garbage collection needs. On one thread, marking
	// 150 MB delays all input for 400 ms, which a probe would report only afterwards.
	heapSizePerThread = 32 << 20
)

var maxThreadCount = runtime.GOMAXPROCS(0)

// GetMaxThreadCount returns GOMAXPROCS as of the start of the process.
func GetMaxThreadCount() int { return maxThreadCount }

// AdjustThreads keeps GOMAXPROCS at the least value that runs goroutines without delay, and at most at
// GetMaxThreadCount, until ctx ends. With a spare thread, the runtime wakes it for each goroutine that
// becomes runnable, which costs more than handling a message; see journal/thread-wake-ups.md.
func AdjustThreads(ctx context.Context) error {
	probe, err := admission.NewGate(1, 0)
	if err != nil {
		return err
	}
	defer probe.Close()
	policy := threadPolicy{count: maxThreadCount, maxCount: maxThreadCount}
	defer runtime.GOMAXPROCS(policy.maxCount)
	for {
		dueAt := time.Now().Add(probeInterval)
		if (clock.System{}).Sleep(ctx, probeInterval) != nil || probe.Wait(ctx) != nil {
			return nil //nolint:nilerr // The end of ctx is a normal shutdown.
		}
		runtime.GOMAXPROCS(policy.observeDelay(time.Since(dueAt), readLiveSize()))
	}
}

type threadPolicy struct{ count, maxCount, calmCount int }

// observeDelay returns the number of threads after a probe that waited for delay.
func (p *threadPolicy) observeDelay(delay time.Duration, liveSize int64) int {
	switch p.calmCount++; {
	case delay >= stormDelay:
		p.count, p.calmCount = p.maxCount, 0
	case delay >= highDelay:
		p.count, p.calmCount = min(2*p.count, p.maxCount), 0
	case p.calmCount == calmProbeCount:
		p.count, p.calmCount = (p.count+1)/2, 0
	}
	return max(p.count, min(1+int(liveSize/heapSizePerThread), p.maxCount))
}

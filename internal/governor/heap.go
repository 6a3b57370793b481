package governor

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

const (
	// minGCPercent is below Go's 100 because most of a large heap is idle connections, which stay live.
	minGCPercent = 50
	// startGCPercent applies for startDuration, in which all devices reconnect and the heap only grows.
	startGCPercent = 100
	startDuration  = 10 * time.Second
	// minGarbageSize keeps a small heap from being collected several times a second.
	minGarbageSize = 48 << 20
	// minHeapSize is the least size by which the runtime scales its heap goal.
	minHeapSize       = 4 << 20
	heapCheckInterval = 250 * time.Millisecond
)

// AdjustHeap sets GOGC from the size of the live heap until ctx ends.
func AdjustHeap(ctx context.Context) {
	for previous, startedAt := 0, time.Now(); ; {
		percent := computeGCPercent(readLiveSize())
		if time.Since(startedAt) < startDuration {
			percent = max(percent, startGCPercent)
		}
		if percent != previous {
			previous = percent
			debug.SetGCPercent(percent)
		}
		if (clock.System{}).Sleep(ctx, heapCheckInterval) != nil {
			return
		}
	}
}

// readLiveSize returns the bytes of heap and stacks that the last collection marked.
func readLiveSize() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64()
}

func computeGCPercent(liveSize uint64) int {
	return max(minGCPercent, int(100*minGarbageSize/max(liveSize, minHeapSize)))
}

package governor

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
)

const (
	// minHeapSize is the least size by which the runtime scales its heap goal.
	minHeapSize       = 4 << 20
	heapCheckInterval = 250 * time.Millisecond
)

// GarbagePolicy returns how many bytes may be allocated between two collections.
type GarbagePolicy func(liveSize int64) int64

// Apply sets GOGC for the present live heap.
func (p GarbagePolicy) Apply() {
	liveSize := max(readLiveSize(), minHeapSize)
	debug.SetGCPercent(int(100 * p(liveSize) / liveSize))
}

// AdjustHeap keeps applying policy until ctx ends.
func AdjustHeap(ctx context.Context, policy GarbagePolicy) {
	// Setting GOGC stops the world, so it is done only after a collection.
	for previous := int64(-1); ; {
		if liveSize := readLiveSize(); liveSize != previous {
			previous = liveSize
			policy.Apply()
		}
		if (clock.System{}).Sleep(ctx, heapCheckInterval) != nil {
			return
		}
	}
}

// readLiveSize returns the bytes of heap and stacks that the last collection marked.
func readLiveSize() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

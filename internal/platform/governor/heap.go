package governor

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// minHeapSize is the least size by which the runtime scales its heap goal.
	minHeapSize = 4 << 20
	// goalPercent is the runtime's limit on garbage, as a share of the policy's. The runtime starts a
	// collection by itself at 70% of its limit or later, and one of the governor's would then follow it at once.
	goalPercent = 200
)

// GarbagePolicy returns how many bytes are allocated between two collections.
type GarbagePolicy func(liveSize int64) int64

type heapSample struct {
	collectionCount int64
	// liveSize is the bytes of heap and stacks that the last collection marked.
	liveSize int64
	// allocatedSize counts from the start of the process.
	allocatedSize int64
}

func readHeap() heapSample {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	return heapSample{collectionCount: getValue(0), liveSize: getValue(1) + getValue(2), allocatedSize: getValue(3)}
}

// collector decides when to collect.
type collector struct {
	policy  GarbagePolicy
	hasGoal bool
	// base is the first sample after the last collection, and garbageSize the policy's answer to it.
	base        heapSample
	garbageSize int64
	// isMarking is set from the start of a collection until a sample shows its result.
	isMarking bool
	// goroutines has the calls of runtime.GC. One that is still sweeping must not delay the next.
	goroutines sync.WaitGroup
}

// observeHeap reports whether to start a collection.
func (c *collector) observeHeap(sample heapSample) bool {
	if sample.collectionCount != c.base.collectionCount || c.garbageSize == 0 {
		c.base, c.garbageSize, c.isMarking = sample, c.policy(sample.liveSize), false
		if c.hasGoal {
			debug.SetGCPercent(int(goalPercent * c.garbageSize / max(sample.liveSize, minHeapSize)))
		}
	}
	isDue := !c.isMarking && sample.allocatedSize-c.base.allocatedSize >= c.garbageSize
	c.isMarking = c.isMarking || isDue
	return isDue
}

package governor

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// minHeapSize is the least size by which the runtime scales its heap goal.
	minHeapSize = 4 << 20
	// heapSizePerThread sets the threads of a collection. On one thread, marking 150 MB delays input for 400 ms.
	heapSizePerThread = 32 << 20
)

// GarbagePolicy returns how many bytes may be allocated between two collections.
type GarbagePolicy func(liveSize int64) int64

// Apply sets GOGC for the present live heap.
func (p GarbagePolicy) Apply() {
	liveSize := max(readHeap().liveSize, minHeapSize)
	debug.SetGCPercent(int(100 * p(liveSize) / liveSize))
}

type heapSample struct {
	collectionCount uint64
	// liveSize is the bytes of heap and stacks that the last collection marked.
	liveSize int64
	// allocatedSize counts from the start of the process, and maxGarbageSize from the last collection to the heap goal.
	allocatedSize, maxGarbageSize uint64
}

func readHeap() heapSample {
	samples := [...]metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples[:])
	cycles, live, stack, allocated, goal := samples[0].Value, samples[1].Value, samples[2].Value, samples[3].Value, samples[4].Value
	return heapSample{
		collectionCount: cycles.Uint64(), liveSize: int64(live.Uint64() + stack.Uint64()),
		allocatedSize: allocated.Uint64(), maxGarbageSize: goal.Uint64() - min(live.Uint64(), goal.Uint64()),
	}
}

// collector starts the collections of a large heap before the runtime does, which gives no notice of one.
type collector struct {
	policy GarbagePolicy
	// base is the first sample after the last collection.
	base         heapSample
	isCollecting atomic.Bool
	goroutines   sync.WaitGroup
}

// observeHeap reports whether to call startCollection.
func (c *collector) observeHeap(sample heapSample) bool {
	if sample.collectionCount != c.base.collectionCount || c.base == (heapSample{}) {
		// Setting GOGC stops the world, so it is done only after a collection.
		if c.base = sample; c.policy != nil {
			c.policy.Apply()
		}
		return false
	}
	// The runtime starts a collection at 70% of maxGarbageSize or later.
	return c.countThreads() > 1 && !c.isCollecting.Load() && sample.allocatedSize-c.base.allocatedSize >= sample.maxGarbageSize/3*2
}

// countThreads returns the threads that a collection needs.
func (c *collector) countThreads() int { return 1 + int(c.base.liveSize/heapSizePerThread) }

func (c *collector) startCollection() {
	c.isCollecting.Store(true)
	c.goroutines.Go(func() {
		defer c.isCollecting.Store(false)
		runtime.GC()
	})
}

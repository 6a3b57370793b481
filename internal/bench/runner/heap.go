package runner

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/rollcall/rollcall/internal/platform/governor"
)

const (
	// These three are about twice what stays live, so that collections are rare.
	heapSizePerDevice      = 160 << 10
	heapSizePerPair        = 3072
	heapSizePerRosterEntry = 640
	// headroomPerThread is for what a busy thread allocates during a collection.
	headroomPerThread = 256 << 20
	// lazyReleaseSetting leaves the pages that the scavenger releases resident, until the system needs them.
	lazyReleaseSetting = "GODEBUG=madvdontneed=0"
	// minReservedHeapSize is the least heap that is worth reserving.
	minReservedHeapSize = 64 << 20
	// maxReservedPercent is the workers' share of the available memory. Servers and sockets need the rest.
	maxReservedPercent = 50
)

// planHeapSizes returns the bytes that each worker reserves, which are zero for a small one.
func planHeapSizes(workers []*shard, availableSize int64) []int64 {
	sizes := make([]int64, len(workers))
	var totalSize int64
	for index, worker := range workers {
		for _, call := range worker.calls {
			sizes[index] += int64(len(call.Slots))*heapSizePerDevice + int64(countRosterEntries(call))*heapSizePerRosterEntry + int64(countPairs(call))*heapSizePerPair
		}
		totalSize += sizes[index]
	}
	scale := min(1, float64(availableSize/100*maxReservedPercent)/float64(max(totalSize, 1)))
	for index, size := range sizes {
		sizes[index] = int64(float64(size) * scale)
		if sizes[index] < minReservedHeapSize {
			sizes[index] = 0
		}
	}
	return sizes
}

// readAvailableMemorySize returns zero on a system without /proc.
func readAvailableMemorySize() int64 {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := filesystem.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	return int64(*memory.MemAvailableBytes)
}

// reserveHeap makes size bytes of free heap resident, and returns a policy that keeps the heap within them.
// In a virtual machine the first access to a page costs more than the work that fills it; see
// journal/decisions/speed/generator-speed.md.
func reserveHeap(size int64, threadCount int) governor.GarbagePolicy {
	// The scavenger keeps only the memory that was in use at the last collection. With GOGC off, the runtime
	// starts none after two idle minutes.
	debug.SetGCPercent(-1)
	touchPages(make([]byte, size))
	runtime.GC()
	// The random share keeps equal workers from collecting at the same time.
	usableSize := size - min(int64(threadCount)*headroomPerThread, size/2)
	return func(liveSize int64) int64 { return max(usableSize-liveSize-rand.N(size/8), liveSize/2) }
}

func touchPages(memory []byte) {
	adviseHugePages(memory)
	var touchers sync.WaitGroup
	for share := range slices.Chunk(memory, divideRoundingUp(len(memory), runtime.GOMAXPROCS(0))) {
		touchers.Go(func() {
			for offset := 0; offset < len(share); offset += os.Getpagesize() {
				share[offset] = 1
			}
		})
	}
	touchers.Wait()
}

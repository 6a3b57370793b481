package governor

import (
	"bytes"
	"os"
	"runtime/debug"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// hugeHeapSize covers the leader of 100,000 devices, which has 1 GiB of live objects. The heap beyond it has ordinary pages.
	hugeHeapSize = 4 << 30
	// hugeChunkSize bounds what becomes resident if the runtime clears a chunk, as it does where one overlaps used memory.
	hugeChunkSize = 4 << 20
)

// UseHugePages gives the heap huge pages on a system that has them only on request. A server touches each connection
// seconds apart, so most accesses miss the TLB; see journal/decisions/speed/idle-connections.md.
//
// It allocates untouched memory, advises the kernel and frees it. The runtime then reuses those addresses first.
func UseHugePages() {
	pageMode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	// In overcommit mode 2, untouched memory counts against a limit.
	overcommitMode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if strconv.IntSize < 64 || !bytes.Contains(pageMode, []byte("[madvise]")) || bytes.HasPrefix(overcommitMode, []byte("2")) {
		return
	}
	adviseChunks()
	debug.FreeOSMemory()
}

func adviseChunks() {
	chunks := make([][]byte, hugeHeapSize/hugeChunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, hugeChunkSize)
	}
	for _, chunk := range chunks {
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // A failure costs only CPU time.
	}
}

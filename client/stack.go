package client

import "runtime"

// These are the sizes to pass to growStack. Each makes the runtime choose a stack of the next power of two, which
// suffices for writing, reading or a TLS handshake.
const (
	writerStackSize = 2 << 10
	readerStackSize = 4 << 10
	dialStackSize   = 16 << 10
)

// growStack grows a new goroutine's stack to hold a Frame in one step, while there is nothing to copy.
// Otherwise the runtime doubles it several times, and each time unwinds a deep call chain. Callers
// pass false, so that the memory is never touched.
//
//go:noinline
func growStack[Frame any](isUsed bool) {
	if isUsed {
		var frame Frame
		runtime.KeepAlive(&frame)
	}
}

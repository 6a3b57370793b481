package client

import "runtime"

// The frame sizes that make growStack select a stack of the next power of two, which is what writing,
// reading and a TLS handshake need.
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

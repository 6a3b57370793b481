//go:build unix

package server

import (
	"math"
	"syscall"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// reservedDescriptorCount is kept for the store, the links and the files that are reloaded.
const reservedDescriptorCount = 768

// limitConnections stops accepting before clients use up the process's open files. Otherwise a
// reconnection storm would fail the store, and with it every running call. It returns the limit, or zero.
func limitConnections(listener *tcp.Listener) (connectionCount int) {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	connectionCount = descriptorCount - min(reservedDescriptorCount, descriptorCount/2)
	listener.SetLimit(connectionCount)
	return connectionCount
}

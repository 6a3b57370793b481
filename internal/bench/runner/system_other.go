//go:build !linux

package runner

import (
	"net"
	"syscall"
)

// spreadSourceAddress does nothing, because only Linux routes all of 127.0.0.0/8 by default.
func spreadSourceAddress(*net.Dialer) {}

// limitSocketBuffer leaves the system's buffer sizes, so a capped link has a longer queue.
func limitSocketBuffer(_, _ string, _ syscall.RawConn) error { return nil }

// adviseHugePages leaves the page size to the system.
func adviseHugePages([]byte) {}

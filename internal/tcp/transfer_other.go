//go:build !linux || 386 || race

package tcp

import "net"

// transfers leaves Read and Write to the standard library, whose annotations the race detector needs.
type transfers struct{}

func (transfers) initialize(*net.TCPConn) {}

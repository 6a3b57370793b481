//go:build !linux || 386 || race

package tcp

import "net"

// transfers leaves Read and Write to the standard library, whose annotations the race detector needs.
type transfers struct{}

func (transfers) initialize(*net.TCPConn) {}

// tryWrite writes nothing, which leaves the data to Flush.
func (*Conn) tryWrite([]byte) (int, error) { return 0, nil }

func (c *Conn) writeAll(buffer []byte) (int, error) { return c.TCPConn.Write(buffer) }

//go:build !linux || 386

package tcp

import "net"

// transfers leaves Read and Write to the standard library.
type transfers struct{}

func (transfers) initialize(*net.TCPConn) {}

// tryWrite writes nothing, which leaves the data to Flush.
func (*Conn) tryWrite([]byte) (int, error) { return 0, nil }

func (c *Conn) writeAll(buffer []byte) (int, error) { return c.TCPConn.Write(buffer) }

func (c *Conn) waitAndRead(buffer []byte) (int, error) { return c.TCPConn.Read(buffer) }

// tryRead fails with errNoInput if a read would block.
func (c *Conn) tryRead(buffer []byte) (int, error) {
	isOpen := false
	controlSocket(c, func(uintptr) { isOpen = true })
	if isOpen && !HasInput(c) {
		return 0, errNoInput
	}
	return c.TCPConn.Read(buffer)
}

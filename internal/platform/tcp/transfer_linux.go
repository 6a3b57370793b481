//go:build !386

package tcp

import (
	"io"
	"net"
	"sync"
	"syscall"
)

type transfers struct {
	raw           syscall.RawConn
	input, output transfer
}

// transfer is the Read or the Write in progress. It is part of Conn so that neither allocates.
type transfer struct {
	systemCall uintptr
	// attempt and attemptOnce are the method values of callSystem and callSystemOnce.
	attempt, attemptOnce func(descriptor uintptr) bool

	mutex  sync.Mutex // guards the fields below
	buffer []byte
	size   uintptr
	errno  syscall.Errno
}

func (c *transfers) initialize(socket *net.TCPConn) {
	c.raw, _ = socket.SyscallConn() // It fails only for a nil connection.
	c.input.systemCall, c.input.attempt = syscall.SYS_RECVFROM, c.input.callSystem
	c.output.systemCall, c.output.attempt = syscall.SYS_SENDTO, c.output.callSystem
	c.input.attemptOnce, c.output.attemptOnce = c.input.callSystemOnce, c.output.callSystemOnce
}

// callSystemOnce leaves EAGAIN in errno if the socket is not ready.
func (t *transfer) callSystemOnce(descriptor uintptr) bool {
	t.callSystem(descriptor)
	return true
}

// callSystem reports false if the socket is not ready.
func (t *transfer) callSystem(descriptor uintptr) bool {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.size, t.errno = transferBytes(t.systemCall, descriptor, t.buffer)
	}
	return t.errno != syscall.EAGAIN
}

func (c *Conn) waitAndRead(buffer []byte) (int, error) { return c.readWith(c.input.attempt, buffer) }

// tryRead fails with errNoInput if a read would block.
func (c *Conn) tryRead(buffer []byte) (int, error) { return c.readWith(c.input.attemptOnce, buffer) }

func (c *Conn) readWith(attempt func(uintptr) bool, buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	t := &c.input
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer = buffer
	size, err := c.finishTransfer(t, "read", c.raw.Read(attempt))
	switch {
	case size > 0 || err != nil:
		return size, err
	case t.errno == syscall.EAGAIN:
		return 0, errNoInput
	}
	return 0, io.EOF
}

// tryWrite writes what the socket takes at once.
func (c *Conn) tryWrite(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	t := &c.output
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer = buffer
	return c.finishTransfer(t, "write", c.raw.Write(t.attemptOnce))
}

func (c *Conn) writeAll(buffer []byte) (writtenSize int, _ error) {
	t := &c.output
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for writtenSize < len(buffer) {
		t.buffer = buffer[writtenSize:]
		size, err := c.finishTransfer(t, "write", c.raw.Write(t.attempt))
		if err != nil {
			return writtenSize, err
		}
		writtenSize += size
	}
	return writtenSize, nil
}

// finishTransfer returns the result of t, which is nothing if the socket was not ready. waitErr is a deadline or a close.
func (c *Conn) finishTransfer(t *transfer, operation string, waitErr error) (int, error) {
	t.buffer = nil
	switch {
	case waitErr != nil:
		return 0, waitErr
	case t.errno == syscall.EAGAIN:
		return 0, nil
	case t.errno != 0:
		return 0, &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: t.errno}
	}
	return int(t.size), nil
}

// Package tcp provides TCP connections that are cheap for a process with many small messages.
//
// On Linux their reads and writes bypass the Go runtime's handling of blocking system calls, which
// wakes its monitor thread each time that an idle process gets a message. The sockets never block, so
// that handling has nothing to do; see journal/decisions/speed/thread-wake-ups.md. TCP keep-alives are off, because
// every protocol here has its own liveness check.
package tcp

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// Listen listens on address.
func Listen(address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	DelayAcknowledgements(listener)
	limitHandshakeRetransmissions(listener)
	return NewListener(listener), nil
}

// DialWith leaves the lookup and the order of addresses to dialer. The result is a *Conn.
func DialWith(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return newConn(socket), nil
}

// Conn is a TCP connection.
type Conn struct {
	*net.TCPConn
	transfers
	buffer outputBuffer
	// listener is nil for a dialled connection.
	listener *Listener
	isClosed atomic.Bool
	// registration is nil unless a Poller has the connection.
	registration atomic.Pointer[Registration]
	// isEvictionForbidden is guarded by the mutex of listener.evictions.
	isEvictionForbidden bool
}

// Counters describe what a connection has sent. All are zero where the system states none.
type Counters struct {
	// SegmentCount is the segments with data, and includes RetransmissionCount.
	SegmentCount, RetransmissionCount int
	// SegmentSize is the most bytes in one.
	SegmentSize int
	// IsRefusedLocally is set if data waits although none is in flight and the peer's window is open. This host has then dropped
	// it, as a firewall's rate limit does, and TCP counts no retransmission for that.
	IsRefusedLocally bool
	// Silence is the time since the last segment from the peer.
	Silence time.Duration
	// AcknowledgementWait is zero unless data is in flight. It is then the time since the last transmission.
	AcknowledgementWait time.Duration
	MinRoundTrip        time.Duration
}

func newConn(socket net.Conn) *Conn {
	c := &Conn{TCPConn: socket.(*net.TCPConn)}
	c.initialize(c.TCPConn)
	return c
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	holdsSlot := c.listener != nil && !c.isClosed.Swap(true)
	if holdsSlot {
		ForbidEviction(c)
		defer c.listener.slots.Release(1)
	}
	err := c.TCPConn.Close()
	if r := c.registration.Load(); r != nil {
		r.queue.removeConnection(r)
		r.wakeReader()
	}
	return err
}

// ResetOnClose makes the Close of connection discard its unsent data and send a reset, if it has the method SetLinger.
func ResetOnClose(connection net.Conn) {
	if socket, canLinger := connection.(interface{ SetLinger(seconds int) error }); canLinger {
		_ = socket.SetLinger(0) // After a failure, the close is orderly.
	}
}

// controlSocket calls control with the descriptor of owner, if it has an open one.
func controlSocket(owner any, control func(descriptor uintptr)) {
	if socket, isSocket := owner.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}

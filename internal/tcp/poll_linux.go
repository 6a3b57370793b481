package tcp

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether the peer has closed its side, even behind unread data.
func IsClosedByPeer(connection net.Conn) bool { return hasEvent(connection, unix.POLLRDHUP) }

// HasInput reports whether a read of the socket would return at once.
func HasInput(connection net.Conn) bool { return hasEvent(connection, unix.POLLIN) }

// peekBuffers fit a TLS hello with a post-quantum key share.
var peekBuffers = sync.Pool{New: func() any { return new([2048]byte) }}

// FindInFirstInput waits until deadline for input, and reports whether what has arrived contains text. It
// consumes nothing, and reports false at once for a connection without a socket.
func FindInFirstInput(connection net.Conn, text string, deadline time.Time) (isFound bool, err error) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false, nil
	}
	raw, err := socket.SyscallConn()
	if err := errors.Join(err, connection.SetReadDeadline(deadline)); err != nil {
		return false, err
	}
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		buffer := peekBuffers.Get().(*[2048]byte)
		defer peekBuffers.Put(buffer)
		// The next read reports the end of a failed connection.
		size, _, peekErr := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK)
		isFound = size > 0 && bytes.Contains(buffer[:size], []byte(text))
		return !errors.Is(peekErr, unix.EAGAIN)
	})
	return isFound, errors.Join(err, connection.SetReadDeadline(time.Time{}))
}

// hasEvent reports false for a connection without a socket, and on an error.
func hasEvent(connection net.Conn, event int16) (isSet bool) {
	controlSocket(connection, func(descriptor uintptr) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0)
		isSet = count > 0
	})
	return isSet
}

// isAcceptQueueFull reports false for a listener without a socket, and on an error.
func isAcceptQueueFull(listener net.Listener) (isFull bool) {
	controlSocket(listener, func(descriptor uintptr) {
		// For a listener, Unacked is the length of the queue and Sacked its limit.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isFull = err == nil && info.Unacked > info.Sacked
	})
	return isFull
}

// controlSocket calls control with the descriptor of owner, if it has an open one.
func controlSocket(owner any, control func(descriptor uintptr)) {
	if socket, isSocket := owner.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}

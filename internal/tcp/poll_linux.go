package tcp

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether the peer has closed its side, even behind unread data.
func IsClosedByPeer(connection net.Conn) bool { return hasEvent(connection, unix.POLLRDHUP) }

// HasInput reports whether a read of the socket would return at once.
func HasInput(connection net.Conn) bool { return hasEvent(connection, unix.POLLIN) }

// hasEvent reports false for a connection without a socket, and on an error.
func hasEvent(connection net.Conn, event int16) (isSet bool) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: event}}
			count, _ := unix.Poll(polled, 0)
			isSet = count > 0
		})
	}
	return isSet
}

package server

import (
	"net"

	"golang.org/x/sys/unix"
)

// skipAbandonedConnections closes, without a handshake, each connection that its client closed while
// it was in the accept queue. After a pause the queue holds little else, and their key exchanges would
// take the grace period from the devices that are still there. The listener must be for TLS, where no
// client can finish after closing its side.
func skipAbandonedConnections(listener net.Listener) net.Listener { return liveListener{listener} }

type liveListener struct{ net.Listener }

func (l liveListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		socket, isTCP := accepted.(*net.TCPConn)
		if !isTCP || !isClosedByPeer(socket) {
			return accepted, err
		}
		// A reset takes one packet and leaves no state. Neither call has an error that matters.
		_ = socket.SetLinger(0)
		_ = socket.Close()
	}
}

// isClosedByPeer reports false on an error, which the first read then meets too.
func isClosedByPeer(socket *net.TCPConn) (isClosed bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
			count, _ := unix.Poll(polled, 0)
			isClosed = count > 0
		})
	}
	return isClosed
}

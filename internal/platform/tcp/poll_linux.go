package tcp

import (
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

var peekBuffers = sync.Pool{New: func() any { return new([maxPeekSize]byte) }}

// maxPeekSize fits a browser's TLS hello with a post-quantum key share.
const maxPeekSize = 4096

// PeekInput calls inspect with all the input so far whenever more arrives, until that reports true, maxPeekSize
// bytes have arrived or deadline passes. It consumes nothing, and returns at once for a connection without a socket.
func PeekInput(connection net.Conn, deadline time.Time, inspect func(input []byte) (isDone bool)) error {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err := errors.Join(err, connection.SetReadDeadline(deadline)); err != nil {
		return err
	}
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		buffer := peekBuffers.Get().(*[maxPeekSize]byte)
		defer peekBuffers.Put(buffer)
		size, _, peekErr := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK)
		if size <= 0 {
			// The next read reports the end of a failed connection.
			return !errors.Is(peekErr, unix.EAGAIN)
		}
		return inspect(buffer[:size]) || size == maxPeekSize
	})
	return errors.Join(err, connection.SetReadDeadline(time.Time{}))
}

// hasEvent reports false for a connection without a socket, and on an error.
func hasEvent(connection net.Conn, event int16) (isSet bool) {
	controlSocket(connection, func(descriptor uintptr) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0)
		isSet = count > 0
	})
	return isSet
}

// ReadCounters returns zeros for a closed connection.
func (c *Conn) ReadCounters() (counters Counters) {
	controlSocket(c, func(descriptor uintptr) { counters = convertTCPInfo(readTCPInfo(descriptor)) })
	return counters
}

func convertTCPInfo(info unix.TCPInfo) Counters {
	counters := Counters{SegmentCount: int(info.Data_segs_out), RetransmissionCount: int(info.Total_retrans), SegmentSize: int(info.Snd_mss)}
	counters.Silence = time.Duration(min(info.Last_data_recv, info.Last_ack_recv)) * time.Millisecond
	counters.MinRoundTrip = time.Duration(info.Min_rtt) * time.Microsecond
	if info.Unacked > 0 {
		counters.AcknowledgementWait = time.Duration(info.Last_data_sent) * time.Millisecond
	}
	counters.IsRefusedLocally = info.Notsent_bytes > 0 && info.Unacked == 0 && info.Snd_wnd >= min(info.Snd_mss, info.Notsent_bytes)
	return counters
}

// DelayAcknowledgements makes a connection, or those of a listener, interactive. An answer then carries the
// acknowledgement of its request, which saves a third of a handshake's packets.
func DelayAcknowledgements(socket any) {
	controlSocket(socket, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure only costs those packets.
	})
}

// handshakeRetransmissionCount replaces Linux's 5, and keeps a half-open connection for 7 s. A client repeats its own part, so
// further ones mostly answer dials that it has given up, and add to the congestion that lost the first.
const handshakeRetransmissionCount = 2

func limitHandshakeRetransmissions(listener net.Listener) {
	controlSocket(listener, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_SYNCNT, handshakeRetransmissionCount) // A failure only costs those packets.
	})
}

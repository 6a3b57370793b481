//go:build !linux

package tcp

import (
	"net"
	"time"
)

// IsClosedByPeer reports false, because only Linux shows a close behind unread data.
func IsClosedByPeer(net.Conn) bool { return false }

// HasInput reports false, which callers must allow for anyway.
func HasInput(net.Conn) bool { return false }

// PeekInput returns at once.
func PeekInput(net.Conn, time.Time, func(input []byte) (isDone bool)) error { return nil }

// ReadCounters returns zeros.
func (*Conn) ReadCounters() Counters { return Counters{} }

// DelayAcknowledgements does nothing.
func DelayAcknowledgements(any) {}

func limitHandshakeRetransmissions(net.Listener) {}

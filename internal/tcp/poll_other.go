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

// FindInFirstInput reports false at once.
func FindInFirstInput(net.Conn, string, time.Time) (isFound bool, err error) { return false, nil }

func isAcceptQueueFull(net.Listener) bool { return false }

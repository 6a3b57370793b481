//go:build !linux

package tcp

import "net"

// IsClosedByPeer reports false, because only Linux shows a close behind unread data.
func IsClosedByPeer(net.Conn) bool { return false }

// HasInput reports false, which callers must allow for anyway.
func HasInput(net.Conn) bool { return false }

func isAcceptQueueFull(net.Listener) bool { return false }

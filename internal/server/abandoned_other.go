//go:build !linux

package server

import "net"

// skipAbandonedConnections does nothing where poll has no POLLRDHUP.
func skipAbandonedConnections(listener net.Listener) net.Listener { return listener }

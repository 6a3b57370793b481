//go:build !unix

package server

import "net"

// limitConnections does nothing where sockets and files do not share a limit.
func limitConnections(listener net.Listener) net.Listener { return listener }

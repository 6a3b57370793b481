//go:build !unix

package server

import "github.com/rollcall/rollcall/internal/platform/tcp"

// limitConnections does nothing where sockets and files do not share a limit.
func limitConnections(*tcp.Listener) (limit int) { return 0 }

package gateway

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/rollcall/rollcall/internal/tcp"
)

// When the descriptors run out, the listener closes the connections that have shown no valid token. An unmarked
// one that waits at a gate is closed at once, and the others after these delays.
const (
	// silentEvictionDelay runs from the accept, which a client's first bytes follow without a round trip.
	silentEvictionDelay = 500 * time.Millisecond
	// admittedEvictionDelay runs from the admission, and covers the TLS handshake and the WebSocket upgrade.
	admittedEvictionDelay = 3 * time.Second
	// markedEvictionDelay runs from the first bytes, and covers the longest wait at a gate too.
	markedEvictionDelay = helloTimeout + admittedEvictionDelay
)

type socketKey struct{}

// attachSocket is an http.Server.ConnContext.
func attachSocket(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, unwrapSocket(socket))
}

// forbidEviction protects the connection of an authenticated request.
func forbidEviction(request *http.Request) {
	socket, _ := request.Context().Value(socketKey{}).(net.Conn)
	tcp.ForbidEviction(socket)
}

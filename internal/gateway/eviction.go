package gateway

import (
	"context"
	"net"
	"net/http"
	"time"
)

// When the descriptors run out, the listener spares only authenticated WebSockets, of which an account has a limited
// number, and the admin's connections. An unmarked one that waits for admission is closed at once, and the others after these delays.
const (
	// silentEvictionDelay runs from the accept, which a client's first bytes follow without a round trip.
	silentEvictionDelay = 500 * time.Millisecond
	// admittedEvictionDelay runs from the admission, and covers the TLS handshake and the WebSocket upgrade.
	admittedEvictionDelay = 3 * time.Second
	// markedEvictionDelay runs from the first bytes, and covers the longest wait for admission too.
	markedEvictionDelay = helloTimeout + admittedEvictionDelay
	// requestEvictionDelay runs from a user's last API request, so the account's request rate bounds its descriptors.
	requestEvictionDelay = 10 * time.Second
)

type socketKey struct{}

// attachSocket is an http.Server.ConnContext.
func attachSocket(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, unwrapSocket(socket))
}

// getSocket returns the value of attachSocket, or nil.
func getSocket(request *http.Request) net.Conn {
	socket, _ := request.Context().Value(socketKey{}).(net.Conn)
	return socket
}

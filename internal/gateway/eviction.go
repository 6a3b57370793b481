package gateway

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// When the descriptors run out, the listener spares only the live WebSockets in the phase InCall, of which an account has a limited
// number, and the admin's connections. An unmarked one that waits for admission is closed at once, and the others after these delays.
const (
	// silentEvictionDelay runs from the accept, which a client's first bytes follow without a round trip.
	silentEvictionDelay = 500 * time.Millisecond
	// admittedEvictionDelay runs from the admission, and covers the TLS handshake and the WebSocket upgrade.
	admittedEvictionDelay = 3 * time.Second
	// markedEvictionDelay runs from the first bytes, and covers the longest wait for admission too. It runs again from the Hello.
	markedEvictionDelay = helloTimeout + admittedEvictionDelay
	// requestEvictionDelay runs from a user's last API request, so the account's request rate bounds its descriptors.
	requestEvictionDelay = 10 * time.Second
	// idleEvictionDelay runs from the Hello or the end of a membership, and covers the round trip before a resume or a rejoin.
	idleEvictionDelay = 3 * time.Second
	// refusedEvictionDelay runs from the refusal of a Join, and covers its write. It is below the retry hints, since each retry restarts it.
	refusedEvictionDelay = 100 * time.Millisecond
	// memberEvictionSilence takes a member's connection for dead, as after a change of its network. The membership keeps its claim
	// on a connection, and more than half of its lease.
	memberEvictionSilence = 2 * limits.KeepAliveInterval
)

// Phase decides whether a device's connection yields its descriptor to new ones, which may be resumes (P6).
type Phase uint8

const (
	// Idle is without a membership, as in a lobby.
	Idle Phase = iota
	// InCall is with a membership, a resume, or a Join that the core has yet to decide.
	InCall
	// Refused is after the refusal of any other Join.
	Refused
	// returning replaces Idle after the Hello of a device that has dialled with its own resume mark.
	returning
)

// SetPhase implements Connection.
func (c *connection) SetPhase(phase Phase) {
	switch socket := unwrapSocket(c.socket); phase {
	case Idle:
		tcp.AllowEviction(socket, idleEvictionDelay, c.notifyEviction)
	case returning:
		tcp.AllowEviction(socket, markedEvictionDelay, c.notifyEviction)
	case InCall:
		tcp.AllowEvictionAfterSilence(socket, memberEvictionSilence)
	case Refused:
		tcp.AllowEviction(socket, refusedEvictionDelay, c.notifyEviction)
	}
}

// errEvicted has a retry hint, so that evicted joiners do not refill the accept queue at once. An SDK with a membership shortens it.
var errEvicted = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second, "the node is at its limit of open files, and this connection has no membership")

// notifyEviction uses Write, because the frame of beginClose is written by a goroutine, after the socket has closed.
func (c *connection) notifyEviction() {
	c.Write(Frame{Messages: encodeMessage(NewRefusal(0, c.gateway.recordRefusal(errEvicted)))})
}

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

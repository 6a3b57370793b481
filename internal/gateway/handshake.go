package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/tcp"
)

const (
	// maxHandshakeCount admits 10,000 handshakes a second at a round trip of 100 ms.
	maxHandshakeCount = 1024
	// maxHandshakeSlotTime is how long a handshake counts, so that stalled ones cannot hold every slot.
	maxHandshakeSlotTime = 500 * time.Millisecond
)

var errAbandoned = errors.New("the client closed the connection before the key exchange")

// handshakeGate admits TLS handshakes in order of arrival, so that a reconnection storm sets neither
// the server's peak memory nor the latency of running calls.
type handshakeGate struct {
	// slots bounds the handshakes in progress, each of which has a stack of tens of KiB.
	slots     chan struct{}
	admission *admission.Gate
}

func newHandshakeGate(gate *admission.Gate) handshakeGate {
	return handshakeGate{slots: make(chan struct{}, maxHandshakeCount), admission: gate}
}

// admitHandshake is a tls.Config.GetConfigForClient, which runs before the key exchange.
func (g handshakeGate) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// After a pause the accept queue holds little but dials that their devices have given up.
	if tcp.IsClosedByPeer(hello.Conn) {
		return nil, errAbandoned
	}
	// The context ends with the handshake, and at shutdown.
	ctx, cancel := context.WithTimeout(hello.Context(), helloTimeout)
	defer cancel()
	if err := g.admission.Wait(ctx); err != nil {
		return nil, err
	}
	if err := g.holdSlot(hello.Context()); err != nil {
		return nil, err
	}
	if tcp.IsClosedByPeer(hello.Conn) {
		return nil, errAbandoned
	}
	// The wait must not count against the client, or a key exchange could end just after its deadline.
	return nil, hello.Conn.SetDeadline(time.Now().Add(helloTimeout))
}

// holdSlot takes a slot until ctx ends or maxHandshakeSlotTime passes.
func (g handshakeGate) holdSlot(ctx context.Context) error {
	select {
	case g.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, release := context.WithTimeout(ctx, maxHandshakeSlotTime)
	context.AfterFunc(ctx, func() {
		release()
		<-g.slots
	})
	return nil
}

package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

const (
	// maxHandshakeCount admits 10,000 handshakes a second at a round trip of 100 ms.
	maxHandshakeCount = 1024
	// maxHandshakeSlotTime is how long a handshake counts, so that stalled ones cannot hold every slot.
	maxHandshakeSlotTime = 500 * time.Millisecond
)

var errAbandoned = errors.New("the client closed the connection before the key exchange")

// handshakeGate admits TLS handshakes in order of arrival, so that a reconnection storm does not set
// the server's peak memory.
type handshakeGate struct {
	// slots bounds the handshakes in progress, each of which has a stack of tens of KiB.
	slots chan struct{}
	// keyExchanges bounds those that are runnable.
	keyExchanges semaphore
}

func newHandshakeGate(keyExchanges semaphore) handshakeGate {
	return handshakeGate{slots: make(chan struct{}, maxHandshakeCount), keyExchanges: keyExchanges}
}

// admitHandshake is a tls.Config.GetConfigForClient, which runs before the key exchange.
func (g handshakeGate) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// The context ends with the handshake, and at shutdown.
	err := g.holdSlot(hello.Context())
	if err == nil {
		err = g.holdThread(hello.Context(), hello.Conn)
	}
	if err == nil && tcp.IsClosedByPeer(hello.Conn) {
		err = errAbandoned
	}
	return nil, err
}

// holdThread takes a turn of keyExchanges until the server's answer, before which it never waits for the client.
func (g handshakeGate) holdThread(ctx context.Context, socket net.Conn) error {
	raw, isTCP := socket.(*tcp.Conn)
	if !isTCP {
		return nil
	}
	select {
	case g.keyExchanges <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	release := sync.OnceFunc(g.keyExchanges.release)
	raw.CallBeforeWrite(release)
	context.AfterFunc(ctx, release)
	return nil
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

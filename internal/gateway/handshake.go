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

// handshakeLimiter admits TLS handshakes in order of arrival, so that a reconnection storm does not set
// the server's peak memory.
type handshakeLimiter struct {
	// slots bounds the handshakes in progress, each of which has a stack of tens of KiB.
	slots semaphore
	// keyExchanges bounds those that are runnable.
	keyExchanges semaphore
}

func newHandshakeLimiter(keyExchanges semaphore) handshakeLimiter {
	return handshakeLimiter{slots: make(semaphore, maxHandshakeCount), keyExchanges: keyExchanges}
}

// admitHandshake is a tls.Config.GetConfigForClient, which runs before the key exchange.
func (l handshakeLimiter) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// The context ends with the handshake, and at shutdown.
	err := l.holdSlot(hello.Context())
	if err == nil {
		err = l.holdThread(hello.Context(), hello.Conn)
	}
	if err == nil && tcp.IsClosedByPeer(hello.Conn) {
		err = errAbandoned
	}
	return nil, err
}

// holdThread takes a slot of keyExchanges until the server's answer, before which it never waits for the client.
func (l handshakeLimiter) holdThread(ctx context.Context, socket net.Conn) error {
	raw, isTCP := socket.(*tcp.Conn)
	if !isTCP {
		return nil
	}
	if err := l.keyExchanges.acquireUntilDone(ctx); err != nil {
		return err
	}
	release := sync.OnceFunc(l.keyExchanges.release)
	raw.CallBeforeWrite(release)
	context.AfterFunc(ctx, release)
	return nil
}

// holdSlot takes a slot until ctx ends or maxHandshakeSlotTime passes.
func (l handshakeLimiter) holdSlot(ctx context.Context) error {
	if err := l.slots.acquireUntilDone(ctx); err != nil {
		return err
	}
	ctx, release := context.WithTimeout(ctx, maxHandshakeSlotTime)
	context.AfterFunc(ctx, func() {
		release()
		l.slots.release()
	})
	return nil
}

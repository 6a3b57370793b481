package gateway

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"time"
)

const (
	// maxHandshakeCount admits 10,000 handshakes a second at a round trip of 100 ms.
	maxHandshakeCount = 1024
	// maxHandshakeSlotTime is how long a handshake counts, so that stalled ones cannot hold every slot.
	maxHandshakeSlotTime = 500 * time.Millisecond
	// maxExchangeTime does the same for a client that is asked for another key share and stays silent.
	maxExchangeTime = 2 * time.Millisecond
)

// handshakeGate admits TLS handshakes in order of arrival, so that a reconnection storm sets neither
// the server's peak memory nor the latency of running calls.
type handshakeGate struct {
	// slots bounds the handshakes in progress, each of which has a stack of tens of KiB.
	slots chan struct{}
	// exchanges bounds the key exchanges being computed. Goroutines have no priorities, so otherwise
	// every keep-alive and peer message would wait for a core behind a thousand of them.
	exchanges chan struct{}
	// exchangeEnds maps a connection to the context.CancelFunc that ends its key exchange.
	exchangeEnds sync.Map
}

func newHandshakeGate() *handshakeGate {
	return &handshakeGate{slots: make(chan struct{}, maxHandshakeCount), exchanges: make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))}
}

// admitHandshake is a tls.Config.GetConfigForClient, which runs before the key exchange.
func (g *handshakeGate) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// The context ends with the handshake, and at shutdown.
	if _, err := holdSlot(hello.Context(), g.slots, maxHandshakeSlotTime); err != nil {
		return nil, err
	}
	endExchange, err := holdSlot(hello.Context(), g.exchanges, maxExchangeTime)
	if err == nil {
		g.exchangeEnds.Store(hello.Conn, endExchange)
		context.AfterFunc(hello.Context(), func() { g.endExchange(hello) })
	}
	return nil, err
}

// endExchange runs when the certificate is chosen, which in TLS 1.3 follows the key exchange.
func (g *handshakeGate) endExchange(hello *tls.ClientHelloInfo) {
	if end, isHeld := g.exchangeEnds.LoadAndDelete(hello.Conn); isHeld {
		end.(context.CancelFunc)()
	}
}

// holdSlot takes one of slots until ctx ends, timeout passes or release is called.
func holdSlot(ctx context.Context, slots chan struct{}, timeout time.Duration) (release context.CancelFunc, err error) {
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, release = context.WithTimeout(ctx, timeout)
	context.AfterFunc(ctx, func() {
		release()
		<-slots
	})
	return release, nil
}

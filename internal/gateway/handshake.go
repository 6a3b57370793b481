package gateway

import (
	"context"
	"crypto/tls"
	"time"
)

const (
	// maxHandshakeCount admits 10,000 handshakes a second at a round trip of 100 ms.
	maxHandshakeCount = 1024
	// maxHandshakeSlotTime is how long a handshake counts, so that stalled ones cannot hold every slot.
	maxHandshakeSlotTime = 500 * time.Millisecond
)

// handshakeGate bounds the TLS handshakes in progress, each of which has a stack of tens of KiB.
// Without it, the reconnection of every device after a restart sets the server's peak memory.
type handshakeGate chan struct{}

func newHandshakeGate() handshakeGate { return make(handshakeGate, maxHandshakeCount) }

// admitHandshake is a tls.Config.GetConfigForClient, which runs before the key exchange. It waits
// for a slot, in order of arrival.
func (g handshakeGate) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// The context ends with the handshake, and at shutdown.
	return nil, g.holdSlot(hello.Context())
}

// holdSlot takes a slot until ctx or maxHandshakeSlotTime ends.
func (g handshakeGate) holdSlot(ctx context.Context) error {
	select {
	case g <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeSlotTime)
	context.AfterFunc(ctx, func() {
		cancel()
		<-g
	})
	return nil
}

package server

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/node/link"
)

// providerKeysInterval is the time between two rounds of requests. A request may take two of them.
const providerKeysInterval = time.Second

// runProviderKeyExchange answers the other nodes until ctx ends, and asks them while this node lacks the keys of an OIDC
// provider. A node that starts empty during an outage of the provider could otherwise accept no device (P8).
func runProviderKeyExchange(ctx context.Context, s *server, listAddresses func() []string) {
	authenticator := s.health.authenticator
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		s.nodes.links.HandleConnections(ctx, link.PurposeProviderKeys, func(accepted net.Conn) {
			_ = authenticator.ExportKeys(accepted) // The other node asks again.
		})
	})
	for isRunning := true; isRunning && authenticator.LacksKeys(); isRunning = s.Clock.Sleep(ctx, providerKeysInterval) == nil {
		for _, address := range listAddresses() {
			tasks.Go(func() {
				if err := requestProviderKeys(ctx, s.nodes.links, address, authenticator); err != nil {
					s.Logger.Debug("another node has not sent the keys of the OIDC providers", "node", address, "error", err)
				}
			})
		}
	}
}

func requestProviderKeys(ctx context.Context, links *link.Endpoint, address string, authenticator *auth.Authenticator) error {
	ctx, cancel := context.WithTimeout(ctx, 2*providerKeysInterval)
	defer cancel()
	dialed, err := links.Dial(ctx, address, link.PurposeProviderKeys)
	if err != nil {
		return err
	}
	defer link.CloseWhenDone(ctx, dialed)()
	return authenticator.ImportKeys(dialed)
}

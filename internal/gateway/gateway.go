// Package gateway is a server's HTTPS listener: the device WebSocket, the Connect services, health
// checks, metrics and pages. Whatever it passes on is authenticated, decoded and within the size
// and rate limits. It knows nothing of rooms or leases.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// Options configures a Gateway.
type Options struct {
	Config        config.Config
	Backend       Backend
	Rooms         rollcallv1connect.RoomServiceHandler
	Admin         rollcallv1connect.AdminServiceHandler
	Authenticator *auth.Authenticator
	CheckReady    func() error
	Gatherer      prometheus.Gatherer
	Pages         http.Handler
	Clock         clock.Clock
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Gateway serves one listener.
type Gateway struct{}

// New returns a Gateway.
func New(options Options) (*Gateway, error) { return &Gateway{}, nil }

// Serve serves listener until ctx ends.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	return errors.ErrUnsupported
}

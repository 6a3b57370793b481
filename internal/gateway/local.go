package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/rollcall/rollcall/internal/platform/localsocket"
)

// serveLocalCommands answers the commands of this machine with handler until ctx ends. They need the same tokens as on
// the device listener, but no certificate, and no slot among its connections or handshakes.
func (g *Gateway) serveLocalCommands(ctx context.Context, handler http.Handler) {
	listener, err := localsocket.Listen(g.options.Config.GetLocalSocketName())
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			g.options.Logger.Warn("cannot open the local socket, so commands on this machine use the device listener", "error", err)
		}
		return
	}
	connections := &localConnectionTable{getUser: localsocket.GetPeerUser}
	server := &http.Server{
		ConnState:         connections.observeState,
		ReadHeaderTimeout: helloTimeout,
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	_ = server.Serve(listener) // That listener fails only when it is closed.
}

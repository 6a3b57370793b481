// Package gateway connects the calls of Rollcall to the rooms of a LiveKit server. A LiveKit room has the name of a room ID,
// and a participant the identity of a membership ID. It leaves every other room and participant alone.
//
// It keeps no state but its open connections, so a restart loses nothing. Two rules hold:
//
//   - A new participant is admitted only while the Rollcall server lists its membership, and with its present right to send.
//     LiveKit cannot revoke a token and refreshes it for as long as a participant stays, so every signalling connection
//     passes this check, and a token proves only an identity.
//   - A participant is evicted only if the server has evidence that its membership has ended.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/rs/cors"

	"github.com/rollcall/rollcall/internal/sfuticket"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/sfu"
)

// Options configure a Gateway. All are required.
type Options struct {
	// Admin has the roster token of the Rollcall server.
	Admin rollcallv1connect.AdminServiceClient
	// PublicURL is the gateway's own, and the audience of tickets.
	PublicURL string
	// LiveKitURL has the scheme http or https.
	LiveKitURL        *url.URL
	APIKey, APISecret string
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Gateway is safe for concurrent use.
type Gateway struct {
	options     Options
	monitor     *sfu.Monitor
	liveKit     *liveKitClient
	reconciler  *reconciler
	connections connectionTable
	metrics     *metrics
	// watchLog belongs to the goroutine of monitor.Run.
	watchLog statusLog
}

// New validates options. It does no I/O.
func New(options Options) (_ *Gateway, err error) {
	if options.PublicURL, err = sfuticket.NormalizeURL(options.PublicURL); err != nil {
		return nil, err
	}
	g := &Gateway{options: options, liveKit: newLiveKitClient(options), watchLog: statusLog{logger: options.Logger, peer: "Rollcall"}}
	g.monitor, err = sfu.NewMonitor(sfu.MonitorOptions{
		Admin: options.Admin, SFUURL: options.PublicURL, HandleStatus: g.watchLog.logStatus,
		HandleChange: func(roomID string) { g.reconciler.requestPass(roomID) },
	})
	if err != nil {
		return nil, err
	}
	g.metrics = newMetrics(options.Registerer, g.CheckReady)
	g.connections.byRoom = make(map[string]map[*connection]bool)
	g.reconciler = newReconciler(g.monitor, g.liveKit, &g.connections, g.metrics, options.Logger)
	return g, nil
}

// Run follows the rosters and applies them to LiveKit until ctx ends.
func (g *Gateway) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { g.monitor.Run(ctx) })
	g.reconciler.run(ctx)
	tasks.Wait()
}

// CheckReady returns why the gateway cannot follow the rosters or evict, or nil.
func (g *Gateway) CheckReady() error {
	return errors.Join(g.monitor.CheckWatch(), g.reconciler.checkLiveKit())
}

// NewHandler returns the handler of the public URL.
func (g *Gateway) NewHandler() http.Handler {
	router := http.NewServeMux()
	router.Handle("POST /token", g.handleRefusals("token", g.exchangeTicket))
	for _, path := range []string{"/rtc", "/rtc/validate", "/rtc/v1", "/rtc/v1/validate"} {
		router.Handle("GET "+path, g.handleRefusals("signalling", g.proxySignalling))
	}
	router.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	router.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := g.CheckReady(); err != nil {
			http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	// Any origin may call, because the credential is never a cookie.
	return cors.New(cors.Options{
		AllowedMethods: []string{http.MethodGet, http.MethodPost}, AllowedHeaders: []string{"Authorization", "Content-Type"},
		ExposedHeaders: []string{"Retry-After"}, MaxAge: int(2 * time.Hour / time.Second),
	}).Handler(router)
}

// statusLog logs whether a peer answers, when that changes, and a lasting failure once a minute.
type statusLog struct {
	logger    *slog.Logger
	peer      string
	isFailing bool
	loggedAt  time.Time
}

func (l *statusLog) logStatus(err error) {
	switch {
	case err == nil && (l.isFailing || l.loggedAt.IsZero()):
		l.logger.Info("connected", "peer", l.peer)
	case err != nil && (!l.isFailing || time.Since(l.loggedAt) >= time.Minute):
		l.logger.Warn("not connected", "peer", l.peer, "error", err)
	default:
		return
	}
	l.isFailing, l.loggedAt = err != nil, time.Now()
}

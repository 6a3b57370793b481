// Package gateway is a server's HTTPS listener: the device WebSocket, the Connect services, health
// checks, metrics and pages. Whatever it passes on is authenticated, decoded and within the size
// and rate limits. It knows nothing of rooms or leases.
//
// An idle WebSocket holds no frame buffer, and on Linux no goroutine.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// Options configures a Gateway. Only Nodes, Registerer and the services other than Rooms and Admin may be nil.
type Options struct {
	// Config supplies the server name, the TLS files and the limits.
	Config        config.Config
	Backend       Backend
	Rooms         rollcallv1connect.RoomServiceHandler
	SFU           rollcallv1connect.SfuServiceHandler
	Stage         rollcallv1connect.StageServiceHandler
	Guests        rollcallv1connect.GuestServiceHandler
	MyRooms       rollcallv1connect.MyRoomsServiceHandler
	Events        rollcallv1connect.EventServiceHandler
	Admin         rollcallv1connect.AdminServiceHandler
	Authenticator *auth.Authenticator
	// MarkSecret is the secret from which the keys of resume marks are derived. It must survive a restart.
	MarkSecret []byte
	// Budget paces heartbeats, and the handshakes of new connections.
	Budget Budget
	// HasLocalSocket also serves the API to this machine, under Config.GetLocalSocketName.
	HasLocalSocket bool
	// Nodes is nil for a server of one node.
	Nodes Nodes
	// CheckReady answers /readyz, which shows its error to anyone.
	CheckReady func() error
	// IsFollowing, if set, reports whether another node leads.
	IsFollowing func() bool
	// LacksMembership reports whether a device is in no call. It fails if this node cannot know, which only a leader can.
	LacksMembership func(ctx context.Context, userID, deviceID string) (bool, error)
	// RefuseSupersededWrite returns writeepoch.ErrSuperseded only if no earlier process or leader has executed the write of ctx.
	RefuseSupersededWrite func(ctx context.Context) error
	// ShouldMoveDevices, if set, reports whether a device that has just joined should move to another node.
	ShouldMoveDevices func() bool
	// ShouldRedirectJoin, if set, reports whether another node would admit a join that this one has just shed.
	ShouldRedirectJoin func() bool
	// ShouldRedirectHandshake, if set, reports whether this node lacks the CPU time for any joiner, and another node has it.
	ShouldRedirectHandshake func() bool
	// IsEvacuating, if set, reports whether this node sends its members to other nodes.
	IsEvacuating func() bool
	// InspectDevices describes the devices of a room on this node.
	InspectDevices func(roomID string) *pb.NodeInspection
	// IsDeviceListed reports whether a device is in a roster that this node has from the last leader.
	IsDeviceListed func(userID, deviceID string) bool
	// ReportResumeProbe is called before a likely redial: for a health check with a valid resume mark, and by checkMayResume.
	ReportResumeProbe func(markDigest uint32)
	// Gatherer answers /metrics.
	Gatherer prometheus.Gatherer
	// Pages answers every path that the gateway does not know.
	Pages      http.Handler
	Clock      clock.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Gateway serves one listener.
type Gateway struct {
	options         Options
	metrics         *metrics
	accounts        *accountTable
	shares          connectionShares
	writeEpochs     writeepoch.Table
	admittedWrites  writeepoch.RequestSet
	marks           *markAuthority
	memberAddresses memberAddressTable
	cpu             cpuQueues
	heartbeats      heartbeatWheel
	redirects       redirectLimiter
	poller          tcp.Poller
	// nodeTransport is nil for a server of one node.
	nodeTransport *http.Transport
	// certificate is nil for plain HTTP.
	certificate *certificateReloader

	// tasks counts the HTTP handlers, connection readers and periodic loops that Serve waits for.
	tasks sync.WaitGroup
	// mutex guards the fields below.
	mutex       sync.Mutex
	isStopping  bool
	connections map[*connection]struct{}
	// abortContext ends with the next call of AbortRequests.
	abortContext context.Context
	abort        context.CancelFunc
}

var errStopping = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the server is shutting down")

// New returns a Gateway, or an error if the configured certificate cannot be loaded.
func New(options Options) (*Gateway, error) {
	g := &Gateway{
		options:     options,
		cpu:         newCPUQueues(),
		metrics:     newMetrics(options.Registerer),
		accounts:    newAccountTable(options.Config.Limits),
		connections: map[*connection]struct{}{},
	}
	g.abortContext, g.abort = context.WithCancel(context.Background())
	if options.Config.Devices.HasTLS() {
		var err error
		g.certificate, err = newCertificateReloader(options)
		if err != nil {
			return nil, err
		}
	}
	g.marks = newMarkAuthority(options.MarkSecret, options.Config.Limits)
	return g, nil
}

// Serve serves listener, adding TLS if it is configured, until ctx ends or the listener fails. It
// then closes the listener and tells every device to reconnect. When it returns, every session is
// closed and no handler is running. It may be called once.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := &http.Server{
		Handler:           g.trackRequests(g.newRouter(ctx)),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       attachSocket,
		ReadHeaderTimeout: helloTimeout,
		ReadTimeout:       idleTimeout,
		WriteTimeout:      idleTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		// Anyone can cause these messages, for example with a failed TLS handshake.
		ErrorLog: slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelDebug),
	}
	if g.options.Nodes != nil {
		g.nodeTransport = NewNodeTransport(func(_ context.Context, address string) (net.Conn, error) { return g.options.Nodes.Dial(ctx, address) })
		defer g.nodeTransport.CloseIdleConnections()
		g.tasks.Go(func() { g.serveForwardedRequests(ctx, server.Handler) })
		g.tasks.Go(func() { g.runHeartbeats(ctx) })
	}
	if g.options.HasLocalSocket {
		g.tasks.Go(func() { g.serveLocalCommands(ctx, server.Handler) })
	}
	serve := server.Serve
	if g.certificate != nil {
		server.TLSConfig = g.certificate.newTLSConfig(newHandshakeLimiter(g.cpu.keyExchanges))
		serve = func(listener net.Listener) error { return server.ServeTLS(listener, "", "") }
		g.tasks.Go(func() { g.certificate.run(ctx) })
		g.tasks.Go(func() { g.reserveThreadsUntilReady(ctx) })
	} else {
		server.Protocols = &http.Protocols{}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetUnencryptedHTTP2(true) // gRPC needs HTTP/2.
	}
	g.tasks.Go(func() {
		for g.options.Clock.Sleep(ctx, idleTimeout) == nil {
			g.accounts.removeIdle(g.options.Clock.Now())
			g.marks.removeFullBudgets(g.options.Clock.Now())
			g.memberAddresses.removeExpired(g.options.Clock.Now())
		}
	})
	g.tasks.Go(func() { g.runIdleChecks(ctx) })

	err := serve(g.startAdmissionListener(ctx, listener))
	// The listener closes before the connections do, so that no device redials this server.
	_ = listener.Close()
	if ctx.Err() == nil {
		err = fmt.Errorf("device listener: %w", err)
	} else {
		err = nil
	}
	cancel()

	g.closeConnections()
	shutdownCtx, cancelShutdown := context.WithTimeout(context.Background(), closeTimeout)
	defer cancelShutdown()
	if server.Shutdown(shutdownCtx) != nil {
		_ = server.Close() // Its only errors are those of the listener, which is closed already.
	}
	g.tasks.Wait()
	g.poller.Close()
	return err
}

// trackRequests makes Serve wait for next, which http.Server.Close does not.
func (g *Gateway) trackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !g.startTask(nil) {
			g.writeError(writer, request, errStopping)
			return
		}
		defer g.finishTask(nil)
		next.ServeHTTP(writer, request)
	})
}

// startTask counts a task, which reads c if that is not nil. It reports false after shutdown began.
func (g *Gateway) startTask(c *connection) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopping {
		return false
	}
	g.tasks.Add(1)
	if c != nil {
		g.connections[c] = struct{}{}
		g.metrics.connections.Inc()
	}
	return true
}

func (g *Gateway) finishTask(c *connection) {
	if c != nil {
		g.mutex.Lock()
		delete(g.connections, c)
		g.mutex.Unlock()
		g.metrics.connections.Dec()
	}
	g.tasks.Done()
}

func (g *Gateway) runIdleChecks(ctx context.Context) {
	for g.options.Clock.Sleep(ctx, idleCheckInterval) == nil {
		g.checkIdleTimes()
	}
}

func (g *Gateway) checkIdleTimes() {
	g.mutex.Lock()
	connections := slices.Collect(maps.Keys(g.connections))
	g.mutex.Unlock()
	now := g.options.Clock.Now()
	for _, c := range connections {
		c.checkIdleTime(now)
	}
}

func (g *Gateway) closeConnections() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isStopping = true
	for c := range g.connections {
		c.beginClose(reasonShutdown, errStopping)
	}
}

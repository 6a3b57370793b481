package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/rs/cors"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/writeepoch"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// ServerNameHeader names the server in the response of /healthz.
const ServerNameHeader = "Rollcall-Server-Name"

const devicePath = "/v1/device"

// rosterProcedures are what an SFU needs.
var rosterProcedures = []string{
	rollcallv1connect.AdminServiceWatchRostersProcedure,
	rollcallv1connect.AdminServiceGetMembershipStatesProcedure,
	rollcallv1connect.AdminServiceGetDirectoryProcedure,
}

// newRouter returns the handler of every path. WebSockets outlive their request, and end with ctx.
func (g *Gateway) newRouter(ctx context.Context) http.Handler {
	router := http.NewServeMux()
	router.HandleFunc(devicePath, func(writer http.ResponseWriter, request *http.Request) {
		g.acceptWebSocket(ctx, writer, request)
	})

	// Any origin may call the API, because the credential is a token and never a cookie.
	crossOrigin := cors.New(cors.Options{
		AllowedMethods: []string{http.MethodPost},
		AllowedHeaders: []string{"Authorization", "Content-Type", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Timeout", "X-Grpc-Web", "X-User-Agent", writeepoch.QueryHeader},
		ExposedHeaders: []string{"Retry-After", "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin", limits.WatchKeepAliveHeader, writeepoch.StaleHeader},
		MaxAge:         int(2 * time.Hour / time.Second),
	})
	addUserService := func(path string, service http.Handler) {
		router.Handle(path, crossOrigin.Handler(g.requireUser(g.limitBody(g.limitUserWatch(g.forwardToLeader(g.attachWriteEpoch(service))), maxRoomRequestSize))))
	}
	addUserService(rollcallv1connect.NewRoomServiceHandler(g.options.Rooms, g.newServiceOptions(maxRoomRequestSize)))
	if g.options.SFU != nil {
		addUserService(rollcallv1connect.NewSfuServiceHandler(g.options.SFU, g.newServiceOptions(maxRoomRequestSize)))
	}
	if g.options.Stage != nil {
		addUserService(rollcallv1connect.NewStageServiceHandler(g.options.Stage, g.newServiceOptions(maxRoomRequestSize)))
	}
	if g.options.Guests != nil {
		g.addGuestService(router, crossOrigin.Handler)
	}
	if g.options.MyRooms != nil {
		addUserService(rollcallv1connect.NewMyRoomsServiceHandler(g.options.MyRooms, g.newServiceOptions(maxRoomRequestSize)))
	}
	if g.options.Events != nil {
		path, events := rollcallv1connect.NewEventServiceHandler(g.options.Events, g.newServiceOptions(maxAdminRequestSize), connect.WithInterceptors(auditInterceptor{g.options.Logger}))
		router.Handle(path, crossOrigin.Handler(g.requireScope(auth.ScopeEvents, g.limitBody(g.forwardToLeader(events), maxAdminRequestSize))))
	}
	path, admin := rollcallv1connect.NewAdminServiceHandler(g.options.Admin, g.newServiceOptions(maxAdminRequestSize), connect.WithInterceptors(auditInterceptor{g.options.Logger}))
	admin = g.limitBody(g.forwardToLeader(announceKeepAlives(g.attachWriteEpoch(admin))), maxAdminRequestSize)
	router.Handle(path, crossOrigin.Handler(g.requireScope(auth.ScopeAdmin, admin)))
	for _, procedure := range rosterProcedures {
		router.Handle(procedure, crossOrigin.Handler(g.requireScope(auth.ScopeRoster, admin)))
	}

	router.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		if digest, hasMark := g.marks.decodeMark([]byte(request.URL.RawQuery), g.options.Clock.WallTime()); hasMark {
			g.options.ReportResumeProbe(digest.toUint32())
		}
		writer.Header().Set("Access-Control-Allow-Origin", "*") // See Welcome.has_cross_origin_health_check.
		writer.Header().Set(ServerNameHeader, g.options.Config.ServerName)
		fmt.Fprintln(writer, "ok")
	})
	router.HandleFunc("GET /readyz", g.serveReadiness)
	router.Handle("GET /metrics", g.requireScope(auth.ScopeMetrics, promhttp.HandlerFor(g.options.Gatherer, promhttp.HandlerOpts{})))
	router.Handle("/", g.options.Pages)
	return router
}

func (g *Gateway) newServiceOptions(maxRequestSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestSize),
		connect.WithCompressMinBytes(4<<10),
		withBoundedGzip(maxRequestSize),
		withStrictJSON(),
		connect.WithInterceptors(errorInterceptor{g}, connect.UnaryInterceptorFunc(refuseOtherRooms), connect.UnaryInterceptorFunc(g.refuseStaleWrites)),
	)
}

// announceKeepAlives must not wrap the proxy, since the leader's release decides whether the stream has keep-alives.
func announceKeepAlives(local http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == rollcallv1connect.AdminServiceWatchRostersProcedure {
			writer.Header().Set(limits.WatchKeepAliveHeader, strconv.FormatInt(limits.WatchKeepAliveInterval.Milliseconds(), 10))
		}
		local.ServeHTTP(writer, request)
	})
}

// limitBody stops Connect from reading an oversized request to its end just to report its size.
func (g *Gateway) limitBody(next http.Handler, maxRequestSize int64) http.Handler {
	const envelopeHeaderSize = 5
	return http.MaxBytesHandler(g.addErrorDetails(next), maxRequestSize+envelopeHeaderSize)
}

func (g *Gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := g.options.CheckReady(); err != nil {
		http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// requireUser authenticates and rate-limits a request before its body is read.
func (g *Gateway) requireUser(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := g.options.Authenticator.AuthenticateUser(request.Context(), getBearerToken(request))
		if err == nil {
			err = cmp.Or(g.accounts.admitRequest(identity.UserID, g.options.Clock.Now()), checkGuestProcedure(identity, request.URL.Path))
		}
		if err = g.recordAdmission(request, err); err != nil {
			g.writeError(writer, request, err)
			return
		}
		tcp.AllowEviction(getSocket(request), requestEvictionDelay, func() {})
		next.ServeHTTP(writer, request.WithContext(auth.WithIdentity(request.Context(), identity)))
	})
}

func getBearerToken(request *http.Request) string {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// writeError refuses a request in the RPC protocol that it uses, or else in Connect's JSON.
func (g *Gateway) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	refusal := g.recordRefusal(err)
	converted := newConnectError(refusal)
	if converted.Code() == connect.CodeUnauthenticated {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	if milliseconds := int(refusal.GetRetryAfterMs()); milliseconds > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa((milliseconds+999)/1000))
	}
	_ = connect.NewErrorWriter().Write(writer, request, converted) // Nobody is left to tell.
}

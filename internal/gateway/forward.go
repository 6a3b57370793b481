package gateway

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// Nodes is what a Gateway needs on a server of several nodes.
type Nodes interface {
	// ListURLs returns the URLs at which devices reach the nodes.
	ListURLs() []string
	// RouteRequest returns the leader that must answer an API request, or nil if this node does. It may wait for an election.
	RouteRequest(request *http.Request) *Leader
	// Listen returns the connections on which other nodes forward requests.
	Listen() net.Listener
	// ListOtherAddresses returns those of the other nodes, and Dial connects to the result of Listen on one of them.
	ListOtherAddresses() []string
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Leader is another node.
type Leader struct {
	// Context ends with its term.
	Context   context.Context
	Transport http.RoundTripper
}

const (
	nodeIdleTimeout = 30 * time.Second
	// nodePingTimeout is the silence on a connection to another node before a ping, and then before its close.
	nodePingTimeout = 2 * time.Second
)

// NewNodeTransport returns a transport for requests to other nodes, such as Leader.Transport.
func NewNodeTransport(dial func(ctx context.Context, address string) (net.Conn, error)) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		Protocols:   NewForwardingProtocols(), MaxConnsPerHost: 1,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: nodePingTimeout, PingTimeout: nodePingTimeout},
		IdleConnTimeout: nodeIdleTimeout, DisableCompression: true,
		ExpectContinueTimeout: math.MaxInt64, // See fencedTransport.
	}
}

// NewForwardingProtocols returns those between nodes. HTTP/2 needs one connection for all requests, and only the device
// listener's connections count towards the limit on open files.
func NewForwardingProtocols() *http.Protocols {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true) // The connection between the nodes has TLS.
	return protocols
}

type forwardedKey struct{}

var errLeaderLost = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 200*time.Millisecond,
	"the server's leader changed during the request, which may or may not have taken effect")

// forwardToLeader passes on an authenticated request, which the leader authenticates again. No request is forwarded twice.
func (g *Gateway) forwardToLeader(local http.Handler) http.Handler {
	if g.options.Nodes == nil {
		return local
	}
	errorLog := slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelDebug)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket := getSocket(request); socket != nil {
			defer context.AfterFunc(g.getAbortContext(), func() { socket.Close() })()
		}
		leader, isForwarded := g.options.Nodes.RouteRequest(request), request.Context().Value(forwardedKey{}) != nil
		if !isForwarded && g.options.CheckReady() != nil {
			// P8: a load balancer moves only new connections, and a script cannot close a pooled one. HTTP/2 sends GOAWAY.
			writer.Header().Set("Connection", "close")
		}
		if leader == nil || isForwarded {
			local.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), readStartKey{}, g.options.Clock.Now())))
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(leader.Context, cancel)()
		transport := leader.Transport
		if writeepoch.IsWrite(request.URL.Path) {
			transport = fencedTransport{transport, g.options.Clock, request.Context()}
		}
		proxy := httputil.ReverseProxy{
			Rewrite: func(proxied *httputil.ProxyRequest) {
				proxied.Out.URL.Scheme, proxied.Out.URL.Host = "http", "leader"
				proxied.Out.Header.Del("Origin") // This node has added the CORS headers.
				// HTTP/2 forbids these, with which a client offers h2c.
				proxied.Out.Header.Del("Connection")
				proxied.Out.Header.Del("Upgrade")
				proxied.SetXForwarded()
			},
			Transport:      transport,
			ModifyResponse: bufferUnaryResponse,
			ErrorLog:       errorLog,
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
				g.writeError(writer, request, convertForwardingError(err))
			},
		}
		proxy.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// bufferUnaryResponse lets the loss of the leader in a response's body be answered with an error. Once the proxy has sent
// the headers, it can only reset the stream.
func bufferUnaryResponse(response *http.Response) error {
	if path := response.Request.URL.Path; limits.IsWatch(path) || path == rollcallv1connect.AdminServiceCreateBackupProcedure {
		return nil
	}
	return bufferBody(&response.Body)
}

// AbortRequests closes the connections of the running API requests, for a node whose handlers cannot return.
func (g *Gateway) AbortRequests() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.abort()
	g.abortContext, g.abort = context.WithCancel(context.Background())
}

func (g *Gateway) getAbortContext() context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.abortContext
}

// convertForwardingError returns what the caller is told of a request that the leader has not answered.
func convertForwardingError(err error) error {
	if excess, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newTooLargeError("the request's body is larger than %d bytes", excess.Limit)
	}
	return errLeaderLost
}

// serveForwardedRequests answers the other nodes with handler until ctx ends.
func (g *Gateway) serveForwardedRequests(ctx context.Context, handler http.Handler) {
	router := http.NewServeMux()
	router.HandleFunc(connectionCountPath, g.serveConnectionCount)
	router.HandleFunc(lacksMembershipPath, g.serveLacksMembership)
	router.HandleFunc(inspectionPath, g.serveInspection)
	router.HandleFunc(requestReportPath, g.serveRequestReport)
	router.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = net.JoinHostPort(request.Header.Get("X-Forwarded-For"), "0")
		handler.ServeHTTP(writer, request)
	})
	server := &http.Server{
		Handler:           router,
		BaseContext:       func(net.Listener) context.Context { return context.WithValue(ctx, forwardedKey{}, true) },
		Protocols:         NewForwardingProtocols(),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: math.MaxInt32},
		ReadHeaderTimeout: helloTimeout,
		// The other node closes an idle connection first, so that no request crosses the close.
		IdleTimeout: 2 * idleTimeout,
		ErrorLog:    slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	_ = server.Serve(g.options.Nodes.Listen()) // That listener fails only when it is closed.
}

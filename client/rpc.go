package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client/internal/transport"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/writeepoch"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	idleConnectionTimeout = 30 * time.Second
	// failoverTimeout bounds the TCP handshake, and the TLS handshake, of a server that has other URLs.
	failoverTimeout = 3 * time.Second
	// pingInterval is the silence on an HTTP/2 connection before a ping, and pingTimeout the wait for its answer.
	pingInterval, pingTimeout = 3 * time.Second, 5 * time.Second
)

// Services are the Connect clients of one server, which share a connection pool. Admin needs the
// server's admin token, Events that or its events token, and the others a user's token.
type Services struct {
	Rooms   rollcallv1connect.RoomServiceClient
	SFU     rollcallv1connect.SfuServiceClient
	Stage   rollcallv1connect.StageServiceClient
	Guests  rollcallv1connect.GuestServiceClient
	MyRooms rollcallv1connect.MyRoomsServiceClient
	Events  rollcallv1connect.EventServiceClient
	Admin   rollcallv1connect.AdminServiceClient

	authorized *authorizedClient
}

// NewServices returns the Connect clients for options, of which it uses ServerURL, FallbackURLs, Token,
// TLSConfig and Dial.
func NewServices(options Options) (*Services, error) {
	if options.Token == nil {
		return nil, errNoTokenSource
	}
	addresses, err := transport.NewAddressBook(options.ServerURL, options.FallbackURLs)
	if err != nil {
		return nil, err
	}
	options.TLSConfig = options.TLSConfig.Clone()
	authorized := &authorizedClient{addresses: addresses, options: options}
	authorized.pool.Store(authorized.newPool())
	// The host is a placeholder, which authorizedClient replaces.
	const baseURL = "https://server.invalid"
	stage := rollcallv1connect.NewStageServiceClient(authorized, baseURL)
	return &Services{
		Rooms:      rollcallv1connect.NewRoomServiceClient(authorized, baseURL, connect.WithInterceptors(newReleaseCheck(stage))),
		SFU:        rollcallv1connect.NewSfuServiceClient(authorized, baseURL),
		Stage:      stage,
		Guests:     rollcallv1connect.NewGuestServiceClient(authorized, baseURL),
		MyRooms:    rollcallv1connect.NewMyRoomsServiceClient(authorized, baseURL),
		Events:     rollcallv1connect.NewEventServiceClient(authorized, baseURL),
		Admin:      rollcallv1connect.NewAdminServiceClient(authorized, baseURL),
		authorized: authorized,
	}, nil
}

// Close closes the idle connections.
func (s *Services) Close() { s.authorized.pool.Load().CloseIdleConnections() }

// authorizedClient adds the server's URL and the bearer token to each request. It follows no redirect, so the
// token goes to no other host.
type authorizedClient struct {
	// pool has the connections for new requests.
	pool      atomic.Pointer[http.Transport]
	addresses *transport.AddressBook
	options   Options
}

func (a *authorizedClient) newPool() *http.Transport {
	pool := &http.Transport{
		TLSClientConfig: a.options.TLSConfig.Clone(), DialContext: a.dialTCP, ForceAttemptHTTP2: true, IdleConnTimeout: idleConnectionTimeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
	if a.options.Dial == nil {
		pool.Proxy = http.ProxyFromEnvironment
	}
	if len(a.options.FallbackURLs) > 0 {
		pool.TLSHandshakeTimeout = failoverTimeout
	}
	return pool
}

// Do adds the token to request, and the epoch if it is a write that states none.
func (a *authorizedClient) Do(request *http.Request) (*http.Response, error) {
	token, err := a.options.Token(request.Context())
	if err != nil {
		return nil, fmt.Errorf("get token: %w", err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if !writeepoch.IsWrite(request.URL.Path) || request.Header.Get(writeepoch.QueryHeader) != "" {
		response, _, err := a.sendToAnyURL(request)
		if errors.Is(err, errLostNode) && !writeepoch.IsWrite(request.URL.Path) && request.GetBody != nil {
			response, _, err = a.sendToAnyURL(request)
		}
		return response, err
	}
	request = request.Clone(request.Context())
	if request.ContentLength > 0 {
		// Connect's GetBody rewinds one reader, which the previous attempt may still be reading.
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	}
	hasReplacedID := false
	for attempt := writeepoch.ProcessCounter.BeginWrite(a.options.ServerURL); ; attempt = attempt.BeginRetry() {
		request.URL.RawQuery = attempt.EncodeQuery()
		removeMarker := attempt.MarkPending()
		response, wasConnected, err := a.sendToAnyURL(request)
		if err == nil && response.Header.Get(writeepoch.StaleHeader) != "" {
			// One replacement suffices, because only the server has seen the new ID.
			if isReplaced := attempt.HandleStaleEpoch(); !isReplaced || !hasReplacedID {
				hasReplacedID = hasReplacedID || isReplaced
				response.Body.Close()
				removeMarker()
				continue
			}
		}
		if err != nil && wasConnected || err == nil && response.StatusCode >= http.StatusInternalServerError {
			attempt.Abandon()
		}
		removeMarker()
		return response, err
	}
}

// sendToAnyURL sends request to the server's URLs in order. It tries the next one only if the request never had a
// connection, so no request is executed twice. After any other failure of a node, the next request goes to another.
func (a *authorizedClient) sendToAnyURL(request *http.Request) (response *http.Response, wasConnected bool, err error) {
	for _, serverURL := range a.addresses.ListURLs() {
		pool := a.pool.Load()
		if getUploadDuration(request) > 0 {
			// A ping would time out behind the body. So an upload has its own connection without pings, and relies on the probes.
			pool = a.newPool()
			pool.HTTP2 = nil
		}
		response, wasConnected, err = a.sendRequest(pool, request, serverURL)
		if err == nil {
			a.rankURL(pool, serverURL, response)
			break
		}
		a.avoidURL(pool, serverURL)
		if wasConnected || request.GetBody == nil || request.Context().Err() != nil {
			break
		}
	}
	if err == nil && isMethodMissing(response) {
		response.Body.Close()
		return nil, false, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("the server lacks %s; upgrade it, or check its URL", request.URL.Path))
	}
	return response, wasConnected, convertTransportError(request.Context(), err)
}

// rankURL decides from response whether later requests go to serverURL.
func (a *authorizedClient) rankURL(pool *http.Transport, serverURL string, response *http.Response) {
	// The status of a stream is 200 even if its body has only an error. The other statuses are those of UNAVAILABLE.
	if isStream(response) || slices.Contains([]int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode) {
		response.Body = observedBody{response.Body, func() { a.avoidURL(pool, serverURL) }}
	} else {
		a.addresses.Prefer(serverURL)
		response.Body = observedBody{response.Body, func() { a.closeIfReplaced(pool) }}
	}
}

// avoidURL also replaces pool, that of the failed request, so that the next request dials and can select another IP address
// of the same host. Closing the idle connections would leave an HTTP/2 connection in use while requests overlap.
func (a *authorizedClient) avoidURL(pool *http.Transport, serverURL string) {
	a.addresses.Avoid(serverURL)
	a.pool.CompareAndSwap(pool, a.newPool())
	a.closeIfReplaced(pool)
}

// closeIfReplaced follows each request, and closes only connections that have no other.
func (a *authorizedClient) closeIfReplaced(pool *http.Transport) {
	if pool != a.pool.Load() {
		pool.CloseIdleConnections()
	}
}

// observedBody calls handleEnd when the body has been read or closed, which is when its connection can become idle.
type observedBody struct {
	io.ReadCloser
	handleEnd func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil {
		b.handleEnd()
	}
	return count, err
}

func (b observedBody) Close() error {
	defer b.handleEnd()
	return b.ReadCloser.Close()
}

// sendRequest sends a copy of request to serverURL.
func (a *authorizedClient) sendRequest(pool *http.Transport, request *http.Request, serverURL string) (_ *http.Response, wasConnected bool, _ error) {
	var isConnected atomic.Bool
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	copied := request.Clone(ctx)
	var err error
	copied.URL, err = url.Parse(serverURL + request.URL.RequestURI())
	if err == nil && request.GetBody != nil {
		copied.Body, err = request.GetBody()
	}
	if err != nil {
		return nil, false, err
	}
	copied.Host = ""
	var response *http.Response
	if !limits.IsWatch(request.URL.Path) {
		response, err = a.sendWithProbes(pool, copied, serverURL)
	} else if response, err = a.openWatch(pool, copied, serverURL); err == nil {
		response, err = prepareBody(ctx, response)
	}
	return response, isConnected.Load(), err
}

func (a *authorizedClient) dialTCP(ctx context.Context, network, address string) (net.Conn, error) {
	if len(a.options.FallbackURLs) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, failoverTimeout)
		defer cancel()
	}
	if a.options.Dial != nil {
		return a.options.Dial(ctx, network, address)
	}
	result := a.addresses.DialHost(ctx, address)
	// net/http does not report it if this connection fails later. In case it does, the next dial starts with
	// another address.
	a.addresses.Avoid(result.Address)
	return result.Socket, result.Err
}

package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/client/internal/transport"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	idleConnectionTimeout = 30 * time.Second
	// failoverTimeout bounds the TCP handshake, and the TLS handshake, of a server that has other URLs.
	failoverTimeout = 3 * time.Second
)

// Services are the Connect clients of one server, which share a connection pool. Admin needs the
// server's admin token, and Rooms a user's token.
type Services struct {
	Rooms rollcallv1connect.RoomServiceClient
	Admin rollcallv1connect.AdminServiceClient

	transport *http.Transport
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
	authorized := &authorizedClient{addresses: addresses, options: options}
	authorized.transport = &http.Transport{
		TLSClientConfig: options.TLSConfig.Clone(), DialContext: authorized.dialTCP, ForceAttemptHTTP2: true, IdleConnTimeout: idleConnectionTimeout,
	}
	if options.Dial == nil {
		authorized.transport.Proxy = http.ProxyFromEnvironment
	}
	if len(options.FallbackURLs) > 0 {
		authorized.transport.TLSHandshakeTimeout = failoverTimeout
	}
	// The host is a placeholder, which authorizedClient replaces.
	const baseURL = "https://server.invalid"
	return &Services{
		Rooms:     rollcallv1connect.NewRoomServiceClient(authorized, baseURL),
		Admin:     rollcallv1connect.NewAdminServiceClient(authorized, baseURL),
		transport: authorized.transport,
	}, nil
}

// Close closes the idle connections.
func (s *Services) Close() { s.transport.CloseIdleConnections() }

// authorizedClient adds the server's URL and the bearer token to each request. It follows no redirect, so the
// token goes to no other host.
type authorizedClient struct {
	transport *http.Transport
	addresses *transport.AddressBook
	options   Options
}

// Do sends request to the server's URLs in order. It tries the next one only if the request never had a
// connection, so no request is executed twice.
func (a *authorizedClient) Do(request *http.Request) (response *http.Response, err error) {
	token, err := a.options.Token(request.Context())
	if err != nil {
		return nil, fmt.Errorf("get token: %w", err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	for _, serverURL := range a.addresses.ListURLs() {
		var wasConnected bool
		response, wasConnected, err = a.sendRequest(request, serverURL)
		if err == nil {
			a.addresses.Prefer(serverURL)
			break
		}
		a.addresses.Avoid(serverURL)
		if wasConnected || request.GetBody == nil || request.Context().Err() != nil {
			break
		}
	}
	return response, err
}

// sendRequest sends a copy of request to serverURL.
func (a *authorizedClient) sendRequest(request *http.Request, serverURL string) (_ *http.Response, wasConnected bool, _ error) {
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
	response, err := a.transport.RoundTrip(copied)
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

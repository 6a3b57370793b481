package client

import (
	"fmt"
	"net/http"
	"time"

	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const idleConnectionTimeout = 30 * time.Second

// Services are the Connect clients of one server, which share a connection pool. Admin needs the
// server's admin token, and Rooms a user's token.
type Services struct {
	Rooms rollcallv1connect.RoomServiceClient
	Admin rollcallv1connect.AdminServiceClient

	transport *http.Transport
}

// NewServices returns the Connect clients for options, of which it uses ServerURL, Token, TLSConfig
// and Dial.
func NewServices(options Options) (*Services, error) {
	if err := validateEndpoint(options); err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: options.TLSConfig.Clone(), DialContext: options.Dial, ForceAttemptHTTP2: true, IdleConnTimeout: idleConnectionTimeout,
	}
	if options.Dial == nil {
		transport.Proxy = http.ProxyFromEnvironment
	}
	authorized := &authorizedClient{transport: transport, getToken: options.Token}
	return &Services{
		Rooms:     rollcallv1connect.NewRoomServiceClient(authorized, options.ServerURL),
		Admin:     rollcallv1connect.NewAdminServiceClient(authorized, options.ServerURL),
		transport: transport,
	}, nil
}

// Close closes the idle connections.
func (s *Services) Close() { s.transport.CloseIdleConnections() }

// authorizedClient adds the bearer token to each request. It follows no redirect, so the token goes
// to no other host.
type authorizedClient struct {
	transport http.RoundTripper
	getToken  TokenSource
}

func (a *authorizedClient) Do(request *http.Request) (*http.Response, error) {
	token, err := a.getToken(request.Context())
	if err != nil {
		return nil, fmt.Errorf("get token: %w", err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	return a.transport.RoundTrip(request)
}

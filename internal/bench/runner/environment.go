package runner

import (
	"context"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// networkEnvironment is a driver.Environment on TCP and real time.
type networkEnvironment struct {
	federation *cluster.Federation
	endpoints  []driver.Endpoint
	addresses  map[fault.Node]*net.TCPAddr
	// clock is read without a system call. Unlike clock.System it stops during a suspend, as the run's does.
	clock client.Clock
}

func newNetworkEnvironment(options cluster.Options) (*networkEnvironment, error) {
	federation, err := cluster.New(options)
	if err != nil {
		return nil, err
	}
	// TCP keep-alives end a roster stream whose server lost power without closing it.
	apiDialer := &net.Dialer{Timeout: time.Second, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3}}
	httpClient := &http.Client{Transport: &http.Transport{
		TLSClientConfig: federation.NewTLSConfig(), DialContext: retryDialTimeouts(apiDialer.DialContext), DisableCompression: true,
		MaxIdleConnsPerHost: 32, IdleConnTimeout: 2 * time.Second,
	}}
	e := &networkEnvironment{federation: federation, addresses: map[fault.Node]*net.TCPAddr{}, clock: clock.NewRuntime()}
	for _, server := range federation.Servers {
		var urls []string
		for _, node := range server.Nodes {
			address, err := net.ResolveTCPAddr("tcp", node.DeviceAddress)
			if err != nil {
				return nil, err
			}
			e.addresses[fault.Node{Server: server.Index, Index: node.NodeIndex}], urls = address, append(urls, node.URL)
		}
		e.endpoints = append(e.endpoints, driver.Endpoint{
			Name: server.Name, URL: urls[0], OtherURLs: urls[1:], AdminToken: server.Secrets.AdminToken, TLSConfig: federation.NewTLSConfig(), HTTPClient: httpClient,
		})
	}
	return e, nil
}

// apiDialCount bounds the dials of one API request.
const apiDialCount = 3

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// retryDialTimeouts keeps a starved worker from taking its own delay for a server that does not answer.
func retryDialTimeouts(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (connection net.Conn, err error) {
		for range apiDialCount {
			connection, err = dial(ctx, network, address)
			if !os.IsTimeout(err) || ctx.Err() != nil {
				break
			}
		}
		return connection, err
	}
}

func (e *networkEnvironment) GetEndpoint(server int) driver.Endpoint { return e.endpoints[server] }

func (e *networkEnvironment) IssueToken(server int, localpart string) (string, error) {
	return e.federation.Servers[server].IssueToken(localpart)
}

func (e *networkEnvironment) DialDevice(ctx context.Context, node fault.Node) (net.Conn, error) {
	dialer := &net.Dialer{KeepAlive: -1}
	address := e.addresses[node]
	if address.IP.IsLoopback() && address.IP.To4() != nil {
		spreadSourceAddress(dialer)
	}
	socket, err := tcp.DialWith(ctx, dialer, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	device := &deviceSocket{Conn: socket.(*tcp.Conn)}
	_ = device.Conn.SetLinger(0) // A failure only leaves a socket in TIME_WAIT.
	return device, nil
}

// deviceSocket is reset when the worker exits, so that a run leaves no socket in TIME_WAIT for each
// device. Close is the usual orderly one, unless SetLinger has been called.
type deviceSocket struct {
	*tcp.Conn
	hasOwnLinger atomic.Bool
}

func (s *deviceSocket) SetLinger(seconds int) error {
	s.hasOwnLinger.Store(true)
	return s.Conn.SetLinger(seconds)
}

func (s *deviceSocket) Close() error {
	if !s.hasOwnLinger.Load() {
		_ = s.Conn.SetLinger(-1) // It fails only if the socket is closed already, which Close reports.
	}
	return s.Conn.Close()
}

func (e *networkEnvironment) GetDeviceClock() client.Clock { return e.clock }

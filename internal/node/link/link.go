// Package link opens mutual-TLS connections between the nodes of one server.
//
// Every node derives the same credential from the server's storage secret and name, so a copy of the key file is
// all that a node needs, and nothing else can connect. A connection has one Purpose, which is its ALPN name.
package link

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/platform/admission"
)

// Purpose says what a connection carries. An incompatible change of its content gets a new name.
type Purpose string

// The purposes of a connection.
const (
	// PurposeRaft carries NodeMessages from the dialer.
	PurposeRaft Purpose = "rollcall-node-raft/1"
	// PurposeSnapshot carries one copy of the store from the leader.
	PurposeSnapshot Purpose = "rollcall-node-snapshot/1"
	// PurposeEdge joins a node's edge to the leader's core.
	PurposeEdge Purpose = "rollcall-node-edge/1"
	// PurposeKeys joins the key routers of two nodes.
	PurposeKeys Purpose = "rollcall-node-keys/1"
	// PurposeDeviceNode carries DeviceNodeMessages between a node that only serves devices, which dials, and a voter.
	PurposeDeviceNode Purpose = "rollcall-node-device-node/1"
	// PurposePeer passes another server's connection on to the leader.
	PurposePeer Purpose = "rollcall-node-peer/1"
	// PurposeAPI passes HTTP requests on to the leader.
	PurposeAPI Purpose = "rollcall-node-api/1"
	// PurposeOrphans passes records of the mirrored log to a leader that was elected without them.
	PurposeOrphans Purpose = "rollcall-node-orphans/2"
	// PurposeLeases passes an edge's replica of the leases to a new leader.
	PurposeLeases Purpose = "rollcall-node-leases/1"
	// PurposeKeepAlives passes the same between nodes that have no leader, also from one that was cut off.
	PurposeKeepAlives Purpose = "rollcall-node-keep-alives/1"
	// PurposeProviderKeys passes the public keys of the OIDC providers to a node that has none.
	PurposeProviderKeys Purpose = "rollcall-node-provider-keys/1"
)

var purposes = []Purpose{
	PurposeProviderKeys,
	PurposeRaft, PurposeSnapshot, PurposeEdge, PurposePeer, PurposeAPI, PurposeOrphans, PurposeLeases, PurposeKeepAlives, purposeSpare,
	PurposeKeys, PurposeDeviceNode, purposeTunnel, purposeOutbound,
}

const (
	// handshakeTimeout bounds a dial, and the wait of an accepted connection for its listener.
	handshakeTimeout = 2 * time.Second
	// maxHandshakeCount bounds inbound handshakes. One more cancels the oldest.
	maxHandshakeCount = 1024
	// maxPendingCount bounds the accepted connections that no listener has taken yet, authenticated or not.
	maxPendingCount  = 2 * maxHandshakeCount
	acceptRetryDelay = 100 * time.Millisecond
)

// ErrOtherServer marks an address at which a node with another key file or server name listens.
var ErrOtherServer = errors.New("it belongs to another server")

// IsUnknownPurpose reports whether err, which may be nil, is that of a dial to a node whose release lacks the purpose.
func IsUnknownPurpose(err error) bool {
	// crypto/tls does not export the type of a received alert.
	return err != nil && strings.HasSuffix(err.Error(), "tls: no application protocol")
}

// Options configure an Endpoint.
type Options struct {
	ServerName string
	// Address is this node's.
	Address string
	// Secret is the server's storage secret.
	Secret []byte
	// AddressOverrides replaces the address of a node.
	AddressOverrides map[string]string
	Dial             func(ctx context.Context, network, address string) (net.Conn, error)
}

// Endpoint is one node's end of all its connections. It is safe for concurrent use.
type Endpoint struct {
	options   Options
	publicKey ed25519.PublicKey
	config    *tls.Config
	accepted  map[Purpose]chan net.Conn
	// spares maps an address to the chan net.Conn on which KeepSpare offers its connection.
	spares sync.Map
	// forwarded has each open *forwardedConnection as a key.
	forwarded  sync.Map
	handshakes admission.HandshakeLimiter
}

// New derives the credential from options, and returns an Endpoint that uses it.
func New(options Options) (*Endpoint, error) {
	secret := kdf.Extract(options.Secret)
	seed := kdf.Expand(&secret, []byte("rollcall.v1 node credential"))
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: options.ServerName}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the node credential: %w", err)
	}
	e := &Endpoint{options: options, publicKey: key.Public().(ed25519.PublicKey), accepted: map[Purpose]chan net.Conn{}}
	e.config = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		// TLS proves that each end holds the key in its certificate, and verifyConnection checks that key.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		VerifyConnection:            e.verifyConnection,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	for _, purpose := range purposes {
		e.config.NextProtos, e.accepted[purpose] = append(e.config.NextProtos, string(purpose)), make(chan net.Conn)
	}
	return e, nil
}

// GetPublicKey returns the public half of the credential.
func (e *Endpoint) GetPublicKey() ed25519.PublicKey { return e.publicKey }

func (e *Endpoint) verifyConnection(state tls.ConnectionState) error {
	certificate := state.PeerCertificates[0]
	switch name := certificate.Subject.CommonName; {
	case state.NegotiatedProtocol == "":
		return errors.New("the other end is not the node listener of a Rollcall server")
	case name != e.options.ServerName:
		return fmt.Errorf("%w: its server_name is %.80q, and this node's is %q", ErrOtherServer, name, e.options.ServerName)
	case !e.publicKey.Equal(certificate.PublicKey):
		return fmt.Errorf("%w: its key file has another storage_secret; all nodes need a copy of the same key file", ErrOtherServer)
	}
	return nil
}

// connection closes its socket with no TLS alert, whose write could block. It hides the TLS state, with which net/http
// would insist on negotiating HTTP/2 by ALPN.
type connection struct {
	net.Conn
	socket net.Conn
}

func (c connection) Close() error { return c.socket.Close() }

// Dial connects to the node at address. The connection outlives ctx.
func (e *Endpoint) Dial(ctx context.Context, address string, purpose Purpose) (net.Conn, error) {
	if purpose == PurposeEdge {
		spare := e.claimSpare(address)
		if spare != nil {
			return spare, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := e.connectSocket(ctx, cmp.Or(e.options.AddressOverrides[address], address))
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	return e.startClient(ctx, socket, address, purpose)
}

// startClient runs the dialer's handshake with the node at address, and closes socket if it fails.
func (e *Endpoint) startClient(ctx context.Context, socket net.Conn, address string, purpose Purpose) (net.Conn, error) {
	config := e.config.Clone()
	config.NextProtos = []string{string(purpose)}
	if purpose == PurposePeer {
		config.ServerName = computeNodeLabel(e.options.Address)
	}
	dialed := tls.Client(socket, config)
	if err := dialed.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, fmt.Errorf("node %s: %w", address, err)
	}
	return connection{dialed, socket}, nil
}

// Serve authenticates the connections of listener and passes each to a listener of its purpose, until ctx ends. It closes listener.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener) {
	AcceptConnections(ctx, listener, maxPendingCount, func(socket net.Conn) {
		isDelivered := e.deliverSocket(ctx, socket)
		if !isDelivered {
			socket.Close()
		}
	})
}

// AcceptConnections calls handle on a new goroutine for each connection of listener, and closes those that would exceed
// maxCallCount running calls. When ctx ends it closes listener, and returns after the last call.
func AcceptConnections(ctx context.Context, listener net.Listener, maxCallCount int, handle func(net.Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	semaphore := make(chan struct{}, maxCallCount)
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // For example, the process is out of file descriptors.
			time.Sleep(acceptRetryDelay)
		case len(semaphore) == maxCallCount:
			socket.Close()
		default:
			semaphore <- struct{}{}
			handlers.Go(func() {
				handle(socket)
				<-semaphore
			})
		}
	}
}

func (e *Endpoint) deliverSocket(ctx context.Context, socket net.Conn) bool {
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	accepted := tls.Server(socket, e.config)
	handshakeContext, finish := e.handshakes.AdmitHandshake(handshakeContext, maxHandshakeCount)
	err := accepted.HandshakeContext(handshakeContext)
	finish()
	if err != nil {
		return false // The dialer reports the cause.
	}
	purpose := Purpose(accepted.ConnectionState().NegotiatedProtocol)
	if purpose == purposeSpare {
		isClaimed := awaitClaim(ctx, connection{accepted, socket})
		if !isClaimed {
			return false
		}
		purpose = PurposeEdge
	}
	var delivered net.Conn = connection{accepted, socket}
	if purpose == PurposePeer {
		delivered = e.trackForwarded(delivered, accepted.ConnectionState().ServerName)
	}
	select {
	case e.accepted[purpose] <- delivered:
		return true
	case <-time.After(handshakeTimeout):
	case <-ctx.Done():
	}
	delivered.Close()
	return false
}

// Listen returns a listener for the connections of one purpose.
func (e *Endpoint) Listen(purpose Purpose) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &listener{accepted: e.accepted[purpose], ctx: ctx, cancel: cancel}
}

// Deliver passes a connection that did not come from a node to a listener of purpose. It closes the connection if ctx ends first.
func (e *Endpoint) Deliver(ctx context.Context, purpose Purpose, local net.Conn) {
	select {
	case e.accepted[purpose] <- local:
	case <-ctx.Done():
		local.Close()
	}
}

// HandleConnections calls handle on a new goroutine for each connection of purpose, and closes the connection when handle
// returns or ctx ends. It returns when ctx has ended and every call has returned.
func (e *Endpoint) HandleConnections(ctx context.Context, purpose Purpose, handle func(net.Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		select {
		case accepted := <-e.accepted[purpose]:
			handlers.Go(func() {
				defer CloseWhenDone(ctx, accepted)()
				handle(accepted)
			})
		case <-ctx.Done():
			return
		}
	}
}

// CloseWhenDone closes opened when ctx ends or the result is called.
func CloseWhenDone(ctx context.Context, opened net.Conn) (closeNow func()) {
	stop := context.AfterFunc(ctx, func() { opened.Close() })
	return func() {
		stop()
		opened.Close()
	}
}

type listener struct {
	accepted <-chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error { l.cancel(); return nil }

func (*listener) Addr() net.Addr { return &net.TCPAddr{} }

package federation

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// connection is one TLS connection with a peer. It is a net.Conn, so that it can carry a relayed one.
type connection struct {
	*tls.Conn
	socket net.Conn
	reader *bufio.Reader
	// lastReadAt is the clock.Time at which the latest bytes came out of TLS.
	lastReadAt atomic.Int64

	// The fields below are set by the handshake, and constant afterwards.
	openedAt          clock.Time
	echo              clock.Echo
	localKey, peerKey ed25519.PublicKey
	peerHello         *pb.LinkHello
	// roundTrip is the shortest step of the handshake. transferDelay is how much longer TLS took, which only a dialer can tell.
	roundTrip, transferDelay time.Duration
	// relayName is empty on a direct path.
	relayName string
	// peerDirectoryVersion is the newest version that the peer is known to have or to have been sent.
	peerDirectoryVersion uint64
	// verdict is written before the first frame.
	verdict []byte

	// The fields below are guarded by the mutex of the session that owns the connection.
	successor *connection
	// switchCount counts the directions that have moved to successor.
	switchCount int
}

func (c *connection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// Close closes the socket with no TLS alert, whose write could block. Frames delimit themselves, so
// truncation is detected without one.
func (c *connection) Close() error { return c.socket.Close() }

// discardUnsent makes Close drop what the kernel still holds.
func (c *connection) discardUnsent() {
	switch socket := c.socket.(type) {
	case *connection:
		socket.discardUnsent()
	case lingeringSocket:
		_ = socket.SetLinger(0) // On failure the kernel sends the data, which is only slower.
	}
}

type lingeringSocket interface{ SetLinger(seconds int) error }

// getInputSilence is tcp.Conn.GetInputSilence for the socket below all wrappers, if it has that method.
func getInputSilence(socket net.Conn) (silence time.Duration, isKnown bool) {
	switch socket := socket.(type) {
	case *connection:
		return getInputSilence(socket.socket)
	case *peekedSocket:
		return getInputSilence(socket.Conn)
	case interface{ GetInputSilence() (time.Duration, bool) }:
		return socket.GetInputSilence()
	}
	return 0, false
}

func (c *connection) writeMessage(message proto.Message) error {
	_, err := c.Write(appendControl(nil, message))
	return err
}

func (c *connection) readMessage(message proto.Message, maxSize int64) error {
	header, err := readFrame(c.reader)
	if err != nil {
		return err
	}
	if header.kind != frameControl {
		return fmt.Errorf("%w: frame kind %d in the handshake", errProtocol, header.kind)
	}
	return readControlPayload(c.reader, header.fields[0], maxSize, message)
}

// authenticate checks both ends, so that two servers with one directory reach the same result.
func (c *connection) authenticate(current *directory.Directory, localName string) error {
	if err := current.AuthenticateServer(c.peerHello.ServerName, c.peerKey); err != nil {
		return err
	}
	return current.AuthenticateServer(localName, c.localKey)
}

// timedReader records when a connection last received bytes.
type timedReader struct {
	connection *connection
	clock      clock.Clock
}

func (r timedReader) Read(buffer []byte) (int, error) {
	size, err := r.connection.Conn.Read(buffer)
	if size > 0 {
		r.connection.lastReadAt.Store(int64(r.clock.Now()))
	}
	return size, err
}

// identity is the TLS configuration for one signing key.
type identity struct {
	publicKey  ed25519.PublicKey
	privateKey ed25519.PrivateKey
	config     *tls.Config
}

// loadIdentity returns the identity that the current directory names for this server.
func (n *Network) loadIdentity() (*identity, error) {
	current := n.options.Directory.Get()
	server, _ := current.GetServer(n.options.ServerName)
	if cached := n.identity.Load(); cached != nil && cached.publicKey.Equal(server.CurrentKey) {
		return cached, nil
	}
	key, err := current.SelectSigningKey(n.options.ServerName, n.options.GetSigningKeys())
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create link certificate: %w", err)
	}
	loaded := &identity{publicKey: server.CurrentKey, privateKey: key, config: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		NextProtos:   []string{n.getProtocolName()},
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		// TLS proves that each end holds the key in its certificate. The key is checked against the
		// directory after the hellos, because the peer may bring the version that lists it.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}
	n.identity.Store(loaded)
	return loaded, nil
}

func (n *Network) getProtocolName() string {
	if n.carriesOnlyKeys {
		return keyProtocolName
	}
	return protocolName
}

// startTLS runs the TLS handshake on socket. newTLS is tls.Client or tls.Server.
func (n *Network) startTLS(socket net.Conn, newTLS func(net.Conn, *tls.Config) *tls.Conn) (*connection, error) {
	local, err := n.loadIdentity()
	if err != nil {
		return nil, err
	}
	now := n.options.Clock.Now()
	c := &connection{Conn: newTLS(socket, local.config), socket: socket, openedAt: now, echo: clock.NewEcho(now), localKey: local.publicKey}
	c.reader = bufio.NewReader(timedReader{c, n.options.Clock})
	if err := c.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake for protocol %s: %w", n.getProtocolName(), err)
	}
	c.roundTrip = n.options.Clock.Now().Sub(now)
	state := c.ConnectionState()
	if state.NegotiatedProtocol != n.getProtocolName() {
		return nil, fmt.Errorf("the other end does not support protocol %s, so it is not a federation endpoint", n.getProtocolName())
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, errors.New("the certificate of the other end has no Ed25519 key")
	}
	c.peerKey = key
	if confirm := n.options.ConfirmLeadership; confirm != nil {
		return c, confirm()
	}
	return c, nil
}

// socketGuard closes a socket when its context ends or when the handshake on it fails.
type socketGuard struct {
	socket    net.Conn
	stop      func() bool
	isHandled bool
}

func guardSocket(ctx context.Context, socket net.Conn) *socketGuard {
	return &socketGuard{socket: socket, stop: context.AfterFunc(ctx, func() { socket.Close() })}
}

// releaseSocket passes ownership to the caller. It returns false if the context has ended.
func (g *socketGuard) releaseSocket() bool {
	g.isHandled = g.stop()
	return g.isHandled
}

// Close closes the socket unless it was released.
func (g *socketGuard) Close() {
	if !g.isHandled {
		g.stop()
		g.socket.Close()
	}
}

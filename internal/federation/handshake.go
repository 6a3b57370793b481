package federation

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	errDuplicate        = errors.New("the pair already has a link")
	errHandshakeTimeout = errors.New("timeout: no answer, so the server is paused or traffic is dropped")
)

// listAddresses returns the addresses at which this server dials the unrevoked server name.
func (n *Network) listAddresses(name string) ([]string, error) {
	return ListAddresses(n.options.Directory.Get(), n.options.AddressOverrides, name)
}

// ListAddresses returns the addresses of the unrevoked server name, in the order in which a new Network dials them.
func ListAddresses(current *directory.Directory, overrides map[string]string, name string) ([]string, error) {
	server, err := current.GetActiveServer(name)
	if err != nil {
		return nil, err
	}
	if addresses, ok := overrides[name]; ok {
		return strings.Split(addresses, " "), nil
	}
	return server.ListAddresses(), nil
}

// dialSocket dials the addresses of a server in turn, one in each call.
func (n *Network) dialSocket(ctx context.Context, name string) (net.Conn, error) {
	n.mutex.Lock()
	p := n.ensurePeer(name)
	addressIndex := p.socketCount
	p.socketCount++
	n.mutex.Unlock()
	return n.dialAddress(ctx, name, addressIndex)
}

// dialAddress takes addressIndex modulo the number of addresses of the server name.
func (n *Network) dialAddress(ctx context.Context, name string, addressIndex int) (net.Conn, error) {
	addresses, err := n.listAddresses(name)
	if err != nil {
		return nil, err
	}
	return n.options.Dial(ctx, "tcp", addresses[addressIndex%len(addresses)])
}

// takeOrDialSocket does not count a socket of TakeSocket as a dial. It may have died since, so a new one follows at the next tick.
func (n *Network) takeOrDialSocket(ctx context.Context, name string, addressIndex int) (net.Conn, error) {
	if n.options.TakeSocket != nil && addressIndex == 0 {
		if socket := n.options.TakeSocket(ctx, name); socket != nil {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.ensurePeer(name).direct.lastStartedAt = 0
			return socket, nil
		}
	}
	return n.dialAddress(ctx, name, addressIndex)
}

// explainFailure replaces the error of an operation that failed because ctx closed its socket.
func explainFailure(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// completeHello fills the fields that both ends send.
func (n *Network) completeHello(c *connection, hello *pb.LinkHello, current *directory.Directory) *pb.LinkHello {
	hello.ServerName, hello.Incarnation, hello.DirectoryVersion = n.options.ServerName, n.incarnation, current.GetVersion()
	hello.PreviousIncarnation = n.options.PreviousIncarnation
	hello.Version, hello.InstanceId, hello.HasOtherNodes = n.options.Version, n.options.InstanceID, n.options.ConfirmLeadership != nil
	hello.RoomVersion = event.LatestRoomVersion
	hello.LogEpoch, hello.ProtocolVersion = n.options.GetLogEpoch(), limits.ProtocolVersion
	boot := n.options.ElapsedSource.GetBoot()
	hello.BootId, hello.UptimeOffsetUs = boot.ID, boot.UptimeAtEpoch.Microseconds()-int64(clock.Epoch)
	n.mutex.Lock()
	if p := n.peers[hello.PeerName]; p != nil {
		hello.LinkNumber, hello.IsLinkOpen = p.lastLinkNumber, p.getOpenSession() != nil
		p.measureBoot(n.options.PeerBoots, n.options.Clock.Now())
		if hello.InstanceChange == nil && hello.DuplicateProof == nil && p.duplicate.directoryVersion == current.GetVersion() {
			hello.InstanceChange, hello.DuplicateProof = p.duplicate.change, p.duplicate.signature
		}
	}
	n.mutex.Unlock()
	hello.PeerBoots = encodeMeasurements(n.options.PeerBoots.ListMeasurements(hello.PeerName, n.options.Clock.Now()))
	hello.Stamp, hello.WallTimeMs = c.echo.CreateStamp(n.options.Clock.Now()), n.options.Clock.WallTime().UnixMilli()
	return hello
}

func (n *Network) readHello(c *connection, maxSize int64) error {
	c.peerHello = &pb.LinkHello{}
	if err := c.readMessage(c.peerHello, maxSize); err != nil {
		return fmt.Errorf("read hello: %w", err)
	}
	if err := event.ValidateServerName(c.peerHello.ServerName); err != nil {
		return fmt.Errorf("%w: %w", errProtocol, err)
	}
	c.echo.ObserveStamp(c.peerHello.Stamp, n.options.Clock.Now())
	c.peerDirectoryVersion, c.peerHello.Version = c.peerHello.DirectoryVersion, fmt.Sprintf("%.64s", c.peerHello.Version)
	return n.checkDuplicateProof(c)
}

// needsDirectory reports whether the peer's directory is older than current, which lists its key.
// The key may be retired or revoked: this is how its owner finds out.
func (c *connection) needsDirectory(current *directory.Directory) bool {
	keys := current.LookupKeys(c.peerHello.ServerName, event.ComputeKeyID(c.peerKey))
	return c.peerDirectoryVersion < current.GetVersion() && slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(c.peerKey) })
}

func createDirectoryMessage(current *directory.Directory) *pb.LinkDirectory {
	return &pb.LinkDirectory{Version: current.GetVersion(), Content: current.Encode()}
}

// installDirectory merges a directory from a peer into the current one.
func (n *Network) installDirectory(content []byte) error {
	if err := n.options.Directory.Merge(content); err != nil {
		return fmt.Errorf("install the peer's directory: %w", err)
	}
	return nil
}

// runDialerHandshake runs the dialer's half of the exchange of hellos and directories, and authenticates
// the server hello.PeerName.
func (n *Network) runDialerHandshake(c *connection, hello *pb.LinkHello) error {
	announced, startedAt := n.options.Directory.Get(), n.options.Clock.Now()
	c.relayName = hello.RelayName
	if err := c.writeMessage(n.completeHello(c, hello, announced)); err != nil {
		return err
	}
	if err := n.readHello(c, maxControlSize); err != nil {
		return err
	}
	c.transferDelay = max(c.roundTrip-n.options.Clock.Now().Sub(startedAt), 0)
	c.roundTrip -= c.transferDelay
	answer := c.peerHello
	if answer.ServerName != hello.PeerName {
		return fmt.Errorf("the address belongs to server %q, expected %q", answer.ServerName, hello.PeerName)
	}
	if len(answer.Directory) > 0 {
		if err := n.installDirectory(answer.Directory); err != nil {
			return err
		}
		answer.Directory = nil
	}
	if answer.Refusal != "" {
		return fmt.Errorf("server %q refused: %.500q", answer.ServerName, answer.Refusal)
	}
	if c.needsDirectory(announced) {
		if err := c.writeMessage(createDirectoryMessage(announced)); err != nil {
			return err
		}
		c.peerDirectoryVersion = announced.GetVersion()
	}
	return n.admitPeer(c, n.options.Directory.Get())
}

// runAcceptorHandshake runs the acceptor's half of that exchange, and authenticates the dialer.
func (n *Network) runAcceptorHandshake(ctx context.Context, c *connection) error {
	if err := n.readHello(c, maxSmallMessageSize); err != nil {
		return err
	}
	hello, current := c.peerHello, n.options.Directory.Get()
	c.relayName = hello.RelayName
	isDialerNewer := hello.DirectoryVersion > current.GetVersion()
	answer := &pb.LinkHello{PeerName: hello.ServerName}
	var refusal error
	switch {
	case hello.PeerName != n.options.ServerName || hello.ServerName == n.options.ServerName:
		refusal = fmt.Errorf("server %q dialled %.80q and reached %q", hello.ServerName, hello.PeerName, n.options.ServerName)
	case hello.RelayName != "" && event.ValidateServerName(hello.RelayName) != nil:
		refusal = fmt.Errorf("%w: relay_name %.80q is not a server name", errProtocol, hello.RelayName)
	case !isDialerNewer:
		refusal = n.admitPeer(c, current)
		if refusal == nil {
			n.proveDuplicate(c, answer)
		}
	}
	if refusal != nil {
		answer.Refusal = formatReason(refusal)
	}
	if c.needsDirectory(current) {
		answer.Directory, c.peerDirectoryVersion = current.Encode(), current.GetVersion()
	}
	if err := c.writeMessage(n.completeHello(c, answer, current)); err != nil || refusal != nil {
		return errors.Join(refusal, err)
	}
	if !isDialerNewer {
		return nil
	}
	if err := n.readDialerDirectory(ctx, c); err != nil {
		return err
	}
	return n.admitPeer(c, n.options.Directory.Get())
}

func (n *Network) readDialerDirectory(ctx context.Context, c *connection) error {
	if c.authenticate(n.options.Directory.Get(), n.options.ServerName) != nil {
		select {
		case n.directoryReadSemaphore <- struct{}{}:
			defer func() { <-n.directoryReadSemaphore }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	newer := &pb.LinkDirectory{}
	if err := c.readMessage(newer, maxControlSize); err != nil {
		return fmt.Errorf("read directory version %d: %w", c.peerDirectoryVersion, err)
	}
	return n.installDirectory(newer.Content)
}

func (c *connection) readVerdict() (*pb.LinkVerdict, error) {
	verdict := &pb.LinkVerdict{}
	switch err := c.readMessage(verdict, maxSmallMessageSize); {
	case err != nil:
		return nil, fmt.Errorf("read verdict: %w", err)
	case verdict.IsDuplicate:
		return nil, errDuplicate
	case verdict.Refusal != "":
		return nil, fmt.Errorf("server %q refused: %.500q", c.peerHello.ServerName, verdict.Refusal)
	}
	return verdict, nil
}

// requestService runs a whole handshake for a probe or a relay on socket.
func (n *Network) requestService(socket net.Conn, hello *pb.LinkHello) (*connection, error) {
	c, err := n.startTLS(socket, tls.Client)
	if err != nil {
		return nil, err
	}
	if err := n.runDialerHandshake(c, hello); err != nil {
		return nil, err
	}
	_, err = c.readVerdict()
	return c, err
}

// admitHandshake returns the context of an inbound handshake.
func (n *Network) admitHandshake(ctx context.Context) (_ context.Context, finish func()) {
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	ctx, release := n.handshakes.AdmitHandshake(ctx, maxHandshakeCount)
	return ctx, func() {
		release()
		cancel()
	}
}

// serveSocket handles one accepted socket until a session or a relay owns it.
func (n *Network) serveSocket(ctx context.Context, socket net.Conn) error {
	if keys := n.options.KeyNetwork; keys != nil {
		if socket = keys.DivertSocket(ctx, socket); socket == nil {
			return nil
		}
	}
	guard := guardSocket(ctx, socket)
	defer guard.Close()
	c, err := n.startTLS(socket, tls.Server)
	if err != nil {
		return err
	}
	if err := n.runAcceptorHandshake(ctx, c); err != nil {
		return err
	}
	switch c.peerHello.Purpose {
	case pb.LinkPurpose_LINK_PURPOSE_LINK:
		return n.arbitrateConnection(c, guard)
	case pb.LinkPurpose_LINK_PURPOSE_PROBE:
		n.recordProbe(c)
		return c.writeMessage(&pb.LinkVerdict{})
	case pb.LinkPurpose_LINK_PURPOSE_LAPSE_REPORT:
		return serveLapseReport(c, n.options.HandleLapseReport)
	case pb.LinkPurpose_LINK_PURPOSE_RELAY:
		return n.serveRelay(ctx, c, guard)
	default:
		return c.refuseRequest(fmt.Errorf("%w: unknown purpose %d", errProtocol, c.peerHello.Purpose))
	}
}

// refuseRequest sends cause as the verdict, and returns it.
func (c *connection) refuseRequest(cause error) error {
	_ = c.writeMessage(&pb.LinkVerdict{Refusal: formatReason(cause), IsDuplicate: errors.Is(cause, errDuplicate)}) // The socket closes next.
	return cause
}

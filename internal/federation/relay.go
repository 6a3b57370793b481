package federation

import (
	"context"
	"fmt"
	"net"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// relayBufferSize is one TLS record. It is all that a relay buffers in each direction.
const relayBufferSize = 16 << 10

// relay is one connection that this server forwards. It has its own two sockets, so a slow end
// delays nothing else. What it carries is the TLS connection between source and target.
type relay struct {
	source, target *peer
	cancel         context.CancelFunc
}

// checkRelayCapacity returns an error if source may open no more relays. The caller holds n.mutex.
func (n *Network) checkRelayCapacity(source *peer) error {
	if len(n.relays) >= maxRelayCount || source.relayCount >= maxRelayCountPerSource {
		return fmt.Errorf("relay capacity is exhausted: %d of %d connections in all, %d of %d for server %q",
			len(n.relays), maxRelayCount, source.relayCount, maxRelayCountPerSource, source.name)
	}
	return nil
}

// admitRelay registers a relay, whose context ends when this server stops or revokes either end.
func (n *Network) admitRelay(sourceName, targetName string) (_ context.Context, finish func(), _ error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx == nil {
		return nil, nil, errStopping
	}
	if targetName == sourceName || targetName == n.options.ServerName {
		return nil, nil, fmt.Errorf("%w: relay_target %q is not a third server", errProtocol, targetName)
	}
	if _, err := n.listAddresses(targetName); err != nil {
		return nil, nil, err
	}
	source := n.ensurePeer(sourceName)
	if err := n.checkRelayCapacity(source); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(n.ctx)
	r := &relay{source: source, target: n.ensurePeer(targetName), cancel: cancel}
	n.relays[r] = struct{}{}
	source.relayCount++
	return ctx, func() {
		cancel()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.relays, r)
		source.relayCount--
	}, nil
}

// requestRelay returns a connection to the server name, inside socket, which leads to relayName.
func (n *Network) requestRelay(socket net.Conn, name, relayName string) (net.Conn, error) {
	return n.requestService(socket, &pb.LinkHello{PeerName: relayName, Purpose: pb.LinkPurpose_LINK_PURPOSE_RELAY, RelayTarget: name})
}

// serveRelay connects the authenticated connection c to the directory's address of its relay_target.
func (n *Network) serveRelay(handshakeCtx context.Context, c *connection, guard *socketGuard) error {
	ctx, finish, err := n.admitRelay(c.peerHello.ServerName, c.peerHello.RelayTarget)
	if err != nil {
		return c.refuseRequest(err)
	}
	target, err := n.dialSocket(handshakeCtx, c.peerHello.RelayTarget)
	if err != nil {
		finish()
		return c.refuseRequest(explainFailure(handshakeCtx, err))
	}
	if err := c.writeMessage(&pb.LinkVerdict{}); err != nil || !guard.releaseSocket() {
		finish()
		target.Close()
		return explainFailure(handshakeCtx, err)
	}
	n.goroutines.Go(func() {
		defer finish()
		ended := make(chan struct{}, 2)
		for _, ends := range [][2]net.Conn{{c, target}, {target, c}} {
			n.goroutines.Go(func() {
				n.forwardBytes(ends[0], ends[1])
				ended <- struct{}{}
			})
		}
		select {
		case <-ended:
		case <-ctx.Done():
		}
		c.Close()
		target.Close()
	})
	return nil
}

// forwardBytes copies until either end fails, or is blocked for longer than a live link can be.
func (n *Network) forwardBytes(source, destination net.Conn) {
	buffer := make([]byte, relayBufferSize)
	for {
		deadline := time.Now().Add(handshakeTimeout)
		if source.SetReadDeadline(deadline) != nil || destination.SetWriteDeadline(deadline) != nil {
			return
		}
		size, readErr := source.Read(buffer)
		n.counters.relayedSize.Add(int64(size))
		if _, writeErr := destination.Write(buffer[:size]); readErr != nil || writeErr != nil {
			return
		}
	}
}

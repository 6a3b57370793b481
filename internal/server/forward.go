package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// failoverTimeout is how long a request or a peer's connection waits for a leader.
	failoverTimeout = 4 * time.Second
	// maxPeerSilence exceeds the timeouts of a link and of its handshake.
	maxPeerSilence = 20 * time.Second
	// lostForwarderTimeout replaces the timeout of a link that passes through an unreachable node. It exceeds a link's heartbeat
	// interval, because a node that only waits for its disk still forwards.
	lostForwarderTimeout = 1300 * time.Millisecond
	// maxForwardedPeerCount bounds the connections of other servers, which only the leader authenticates.
	maxForwardedPeerCount = 4096
)

// forwardPeers passes the key links of other servers to keys, and their other connections to the leader's run, until ctx ends.
func (n *nodeState) forwardPeers(ctx context.Context, keys *federation.KeyNetwork) {
	link.AcceptConnections(ctx, n.peerListener, maxForwardedPeerCount, func(socket net.Conn) {
		if socket = keys.DivertSocket(ctx, socket); socket == nil {
			return
		}
		waitContext, cancel := context.WithTimeout(ctx, failoverTimeout)
		defer cancel()
		switch leader := n.awaitLeader(waitContext); {
		case leader == nil:
			socket.Close()
		case leader.Leadership != nil:
			n.links.Deliver(waitContext, link.PurposePeer, socket)
		default:
			n.spliceToLeader(leader, socket)
		}
	})
}

// awaitLeader returns nil if none is known when ctx ends.
func (n *nodeState) awaitLeader(ctx context.Context) *node.Leader {
	local := n.getMember()
	if local == nil {
		return nil
	}
	leader, _ := local.AwaitLeader(ctx)
	return leader
}

func (n *nodeState) spliceToLeader(leader *node.Leader, socket net.Conn) {
	dialed, err := n.links.Dial(leader.Context, leader.Address, link.PurposePeer)
	if err != nil {
		socket.Close() // The peer dials again.
		return
	}
	ctx, cancel := context.WithCancel(leader.Context)
	defer cancel()
	n.splices.Store(socket, cancel)
	defer n.splices.Delete(socket)
	link.Splice(ctx, socket, dialed, maxPeerSilence)
}

// endLinksThroughLostNodes makes the leader dial those peers itself.
func (n *nodeState) endLinksThroughLostNodes(status node.Status) {
	for _, listed := range n.deviceNodes.ExtendStatus(status).Nodes {
		if status.IsLeader && !listed.IsReachable {
			n.links.CloseSilentForwards(listed.Address, lostForwarderTimeout)
		}
	}
}

// endSplices makes the peers dial again. They dial all nodes at once and keep the first link, which a slow node does not complete.
func (n *nodeState) endSplices() {
	n.splices.Range(func(_, cancel any) bool { cancel.(context.CancelFunc)(); return true })
}

// forwardingRoute has the connection to one leader.
type forwardingRoute struct {
	leader *node.Leader
	gateway.Leader
}

// gatewayNodes implements gateway.Nodes.
type gatewayNodes struct{ *server }

func (s gatewayNodes) Listen() net.Listener { return s.nodes.links.Listen(link.PurposeAPI) }

func (s gatewayNodes) ListURLs() []string { return s.getNodeStatus().DeviceURLs }

func (s gatewayNodes) ListOtherAddresses() []string { return s.listOtherNodes() }

func (s gatewayNodes) Dial(ctx context.Context, address string) (net.Conn, error) {
	return s.nodes.links.Dial(ctx, address, link.PurposeAPI)
}

func (s gatewayNodes) RouteRequest(request *http.Request) *gateway.Leader {
	ctx, cancel := context.WithTimeout(request.Context(), failoverTimeout)
	defer cancel()
	switch {
	case request.URL.Path == rollcallv1connect.AdminServiceListNodesProcedure:
		return nil
	case request.URL.Path == rollcallv1connect.AdminServiceGetStatusProcedure, s.nodes.majority.getStartTime(s.Clock.Now()) == 0:
		cancel() // Without a leader, the node says so at once. One that hears no majority expects no election.
	}
	for {
		leader := s.nodes.awaitLeader(ctx)
		if leader != nil && leader.Leadership == nil {
			return s.nodes.getRoute(leader)
		}
		// A failover is no reason to refuse a request, so it waits for the run of a new leader.
		if leader == nil || !s.isTakingOver() || s.Clock.Sleep(ctx, relinkDelay) != nil {
			return nil
		}
	}
}

func (s *server) isTakingOver() bool {
	current, err := s.peekRun()
	return errors.Is(err, errNoLeader) || err == nil && current.leadership.IsIntact && current.engine.CheckReady() != nil
}

func (n *nodeState) getRoute(leader *node.Leader) *gateway.Leader {
	route := n.forwarding.Load()
	if route == nil || route.leader != leader {
		transport := gateway.NewNodeTransport(func(context.Context, string) (net.Conn, error) {
			return n.links.Dial(leader.Context, leader.Address, link.PurposeAPI)
		})
		context.AfterFunc(leader.Context, transport.CloseIdleConnections)
		route = &forwardingRoute{leader, gateway.Leader{Context: leader.Context, Transport: transport}}
		n.forwarding.Store(route)
	}
	return &route.Leader
}

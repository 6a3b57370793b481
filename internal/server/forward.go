package server

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// failoverTimeout is how long a request or a peer's connection waits for a leader.
	failoverTimeout = 4 * time.Second
	// maxForwardedPeerCount bounds the connections of other servers, which only the leader authenticates.
	maxForwardedPeerCount = 4096
)

// forwardPeers passes the connections of other servers to the leader's run, until ctx ends. It closes listener.
func (n *nodeState) forwardPeers(ctx context.Context, listener net.Listener) {
	link.AcceptConnections(ctx, listener, maxForwardedPeerCount, func(socket net.Conn) {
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
	local := n.current.Load()
	if local == nil {
		return nil
	}
	leader, _ := local.AwaitLeader(ctx)
	return leader
}

func (n *nodeState) spliceToLeader(leader *node.Leader, socket net.Conn) {
	ctx, cancel := context.WithCancel(leader.Context)
	defer cancel()
	defer link.CloseWhenDone(ctx, socket)()
	dialed, err := n.links.Dial(ctx, leader.Address, link.PurposePeer)
	if err != nil {
		return // The peer dials again.
	}
	defer link.CloseWhenDone(ctx, dialed)()
	var copies sync.WaitGroup
	for _, ends := range [][2]net.Conn{{socket, dialed}, {dialed, socket}} {
		copies.Go(func() {
			_, _ = io.Copy(ends[0], ends[1]) // Both servers see the close.
			cancel()
		})
	}
	copies.Wait()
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

package simulation

import (
	"context"
	"net"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// firstURLPort tells the nodes' URLs apart, since plain HTTP needs the host localhost.
	firstURLPort   = 9000
	maxNodeLatency = 2 * time.Millisecond
	// leaderQueryTimeout bounds the wait for a paused node.
	leaderQueryTimeout = 10 * time.Millisecond
)

// newNodes returns the machines of one server, which share a site.
func (f *Federation) newNodes(identity *cluster.Server) (nodes []*Server, _ error) {
	for _, nodeIdentity := range identity.Nodes {
		node, err := newServer(f, nodeIdentity)
		if err != nil {
			return nil, err
		}
		f.Network.SetConditions(apiHostName, node.Name, memnet.Conditions{})
		f.Network.SetConditions(deviceHostName, node.Name, memnet.Conditions{Latency: f.drawDuration(time.Millisecond, maxDeviceLatency)})
		for _, other := range nodes {
			f.Network.SetConditions(node.Name, other.Name, memnet.Conditions{Latency: f.drawDuration(50*time.Microsecond, maxNodeLatency)})
		}
		nodes = append(nodes, node)
	}
	for _, node := range nodes {
		node.Nodes = nodes
	}
	return nodes, nil
}

func (f *Federation) listNodes() (nodes []*Server) {
	for _, s := range f.Servers {
		nodes = append(nodes, s.Nodes...)
	}
	return nodes
}

// findNode returns the node whose URL has the host and port address.
func (s *Server) findNode(address string) *Server {
	_, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return s.Nodes[max(port-firstURLPort, 0)]
}

// findLeader implements fault.LeaderFinder.
func (f *Federation) findLeader(ctx context.Context, server int, candidates []int) int {
	for _, index := range candidates {
		if f.Servers[server].Nodes[index].isLeader(ctx) {
			return index
		}
	}
	return fault.NoNode
}

// isLeader asks the node. One that does not answer does not lead.
func (s *Server) isLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: s.httpClient, Token: s.identity.Secrets.AdminToken}, s.URL)
	response, err := admin.ListNodes(ctx, &pb.ListNodesRequest{})
	return err == nil && response.IsLeader
}

// Terminate sends SIGTERM, and waits for the exit.
func (s *Server) Terminate() {
	if running := s.process.Load(); running != nil {
		s.logger.Info("FAULT terminate")
		running.terminate()
		<-running.exited
		s.stop("exit", func() { s.host.PowerOn() }, cloneWritten)
	}
}

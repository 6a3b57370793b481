package cluster

import (
	"cmp"
	"context"
	"fmt"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// leaderQueryTimeout bounds the wait for a node that may be paused or cut off.
const leaderQueryTimeout = 500 * time.Millisecond

// NodeOptions describes one node of a server. The fields are those of ServerOptions.
type NodeOptions struct {
	Host, ListenHost                     string
	DevicePort, FederationPort, NodePort int
	IsRemote                             bool
	// ServesOnlyDevices nodes must follow the voters. The directory does not list them.
	ServesOnlyDevices bool
}

// newServer returns the first node of a server.
func (f *Federation) newServer(index int, options ServerOptions) (*Server, error) {
	name := cmp.Or(options.Name, fmt.Sprintf("server%d.test", index))
	first := NodeOptions{
		Host: options.Host, ListenHost: options.ListenHost, IsRemote: options.IsRemote,
		DevicePort: options.DevicePort, FederationPort: options.FederationPort, NodePort: options.NodePort,
	}
	var nodes []*Server
	var addresses []string
	for nodeIndex, nodeOptions := range append([]NodeOptions{first}, options.OtherNodes...) {
		node, err := f.newNode(index, name, nodeIndex, nodeOptions, len(options.OtherNodes) > 0)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
		if node.Config.Nodes.ServesOnlyDevices = nodeOptions.ServesOnlyDevices; node.NodeAddress != "" && !nodeOptions.ServesOnlyDevices {
			addresses = append(addresses, node.NodeAddress)
		}
	}
	for _, node := range nodes {
		node.Nodes, node.Config.Nodes.Addresses = nodes, addresses
		if err := node.Config.Validate(); err != nil {
			return nil, err
		}
	}
	return nodes[0], nil
}

// ListLocalNodes returns the nodes of all servers that are not remote.
func (f *Federation) ListLocalNodes() []*Server {
	var local []*Server
	for _, server := range f.Servers {
		for _, node := range server.Nodes {
			if !node.IsRemote {
				local = append(local, node)
			}
		}
	}
	return local
}

// IsLeader asks the node whether it leads its server.
func (s *Server) IsLeader(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	response, err := s.NewAdminClient().ListNodes(ctx, &pb.ListNodesRequest{})
	return response.GetIsLeader(), err
}

// FindLeader polls the server's nodes until one of them leads, or ctx ends.
func (s *Server) FindLeader(ctx context.Context) (*Server, error) {
	for {
		for _, node := range s.Nodes {
			if isLeader, _ := node.IsLeader(ctx); isLeader { // A node that does not answer does not lead.
				return node, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no node of %s leads: %w", s.Name, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
}

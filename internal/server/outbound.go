package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// outboundTargetFormat names a server and an index of its addresses, since each node has its own address_overrides.
const outboundTargetFormat = "%s %d"

// peerDialer opens the sockets to other servers.
type peerDialer struct{ *server }

// dialPeer is the Dial of a run. A leader that does not reach address dials it through another voter (P8).
func (s peerDialer) dialPeer(ctx context.Context, network, address string) (net.Conn, error) {
	if s.nodes == nil {
		return s.Dial(ctx, network, address)
	}
	return link.RaceDials(ctx,
		func(ctx context.Context) (net.Conn, error) { return s.Dial(ctx, network, address) },
		func(ctx context.Context) (net.Conn, error) { return s.dialThroughVoter(ctx, address) })
}

// dialThroughVoter draws the voter, so that the repeated dials of a peer try each.
func (s peerDialer) dialThroughVoter(ctx context.Context, address string) (net.Conn, error) {
	voters := s.selectOtherNodes(func(listed *pb.NodeStatus) bool { return isVoting(listed) && isHealthy(listed) })
	current := s.Directory.Get()
	for _, peer := range current.ListServers() {
		addresses, _ := federation.ListAddresses(current, s.Config.Federation.AddressOverrides, peer.Name) // A revoked server has none.
		if index := slices.Index(addresses, address); index >= 0 && len(voters) > 0 {
			return s.nodes.links.DialOutbound(ctx, voters[rand.IntN(len(voters))], fmt.Sprintf(outboundTargetFormat, peer.Name, index))
		}
	}
	return nil, errors.New("no other voter is healthy, or the directory lacks the address")
}

// dialOutboundTarget opens the socket for another node's dialThroughVoter.
func (s peerDialer) dialOutboundTarget(ctx context.Context, target string) (net.Conn, error) {
	var name string
	var index uint
	if _, err := fmt.Sscanf(target, outboundTargetFormat, &name, &index); err != nil {
		return nil, err
	}
	addresses, err := federation.ListAddresses(s.Directory.Get(), s.Config.Federation.AddressOverrides, name)
	if err != nil {
		return nil, err
	}
	return s.Dial(ctx, "tcp", addresses[index%uint(len(addresses))])
}

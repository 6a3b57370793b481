package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/edgelink"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// keyLinkHandOverDelay is how long a new leader keeps the key links of peers. Until then their own links may be down.
const keyLinkHandOverDelay = 5 * time.Second

// keyRoutes is the part of a process that moves key messages. It needs neither the store nor a leader.
type keyRoutes struct {
	server  *server
	router  *keyroute.Router
	network *federation.KeyNetwork

	mutex sync.Mutex // guards the fields below
	// followedAt is the last time at which this node did not lead other voters, and connectedAt at which it could pass keys on.
	followedAt, connectedAt clock.Time
}

// newKeyRoutes precedes the creation of s.edge.
func newKeyRoutes(s *server, registerer prometheus.Registerer) *keyRoutes {
	k := &keyRoutes{server: s}
	k.router = keyroute.NewRouter(keyroute.RouterOptions{
		ServerName: s.Config.ServerName, HasOtherNodes: s.nodes != nil, Clock: s.Clock,
		Deliver: func(serverName string, payload []byte, writtenAt clock.Time) error {
			return s.edge.HandleKeys(serverName, payload, writtenAt)
		},
		ReportLoss:       func(serverName string) { s.edge.ReportKeyLoss(serverName) },
		ReportRivalClaim: func(roomID string, prefix uint64) { s.edge.RequestUnconfirmedKeys(roomID, prefix) },
		RequestKeyLink:   func(serverName string) { k.network.RequestLink(serverName) },
	})
	k.network = federation.NewKeyNetwork(federation.Options{
		ServerName: s.Config.ServerName, Version: s.Version, GetSigningKeys: s.listSigningKeys, Directory: s.Directory,
		Clock: s.Clock, Dial: s.Dial, AddressOverrides: s.Config.Federation.AddressOverrides, Logger: s.Logger, Registerer: registerer,
	}, federation.KeyOptions{
		AddLink: func(peerName string, isDialed bool, send, sendSealed func([]byte) bool) federation.KeyHandler {
			if isDialed {
				return k.router.AddPeerLink(peerName, keyroute.DialedLink, send, sendSealed)
			}
			return k.router.AddPeerLink(peerName, keyroute.AcceptedLink, send, sendSealed)
		},
		IsAccepting: k.isAccepting,
		CountNodes:  func() int { return len(s.getNodeStatus().Nodes) },
	})
	return k
}

// run returns when ctx has ended.
func (k *keyRoutes) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { k.router.Run(ctx) })
	tasks.Go(func() { k.network.Run(ctx) })
	s := k.server
	if s.nodes == nil {
		return
	}
	tasks.Go(func() {
		edgelink.Mesh{Router: k.router, Links: s.nodes.links, ListAddresses: k.listMeshAddresses, Clock: s.Clock}.Run(ctx)
	})
	tasks.Go(func() { s.nodes.forwardPeers(ctx, k.network) })
	tasks.Go(func() { runProviderKeyExchange(ctx, s, k.listMeshAddresses) })
	for s.Clock.Sleep(ctx, nodePollInterval) == nil {
		status, now := s.getNodeStatus(), s.Clock.Now()
		k.mutex.Lock()
		if !status.IsLeader || len(s.selectOtherNodes(isVoting)) == 0 {
			k.followedAt = now
		}
		if !status.IsCutOff && !s.nodes.isEvacuating.Load() && s.nodes.checkAccepting() == nil {
			k.connectedAt = now
		}
		k.mutex.Unlock()
	}
}

// listMeshAddresses includes the configured nodes, so that the streams are open before the first leader.
func (k *keyRoutes) listMeshAddresses() []string {
	if listed := k.server.selectOtherNodes(func(*pb.NodeStatus) bool { return true }); len(listed) > 0 {
		return listed
	}
	settings := k.server.Config.Nodes
	return slices.DeleteFunc(slices.Clone(settings.Addresses), func(address string) bool { return address == settings.Address })
}

// isAccepting reports whether this node should end key links. A leader leaves that work to the others, and a node that is cut
// off, slow or stopping could not pass the keys on in time.
func (k *keyRoutes) isAccepting() bool {
	s := k.server
	if s.nodes == nil {
		_, err := s.peekRun()
		return err == nil
	}
	now := s.Clock.Now()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return now.Sub(k.connectedAt) < cutOffTimeout && now.Sub(k.followedAt) < keyLinkHandOverDelay
}

// addCoreLink lets the router use the key lane of a run's link.
func (k *keyRoutes) addCoreLink(link federation.Link) *keyroute.PeerLink {
	send := func(message []byte) bool { return link.Send(federation.LaneKeys, message) }
	sendSealed := func(message []byte) bool { return link.Send(federation.LaneSealed, message) }
	if federation.AcknowledgesKeys(link) {
		return k.router.AddPeerLink(link.GetPeerName(), keyroute.CoreLink, send, sendSealed)
	}
	added := k.router.AddPeerLink(link.GetPeerName(), keyroute.PlainLink, send, sendSealed)
	added.SetLossSource(func() bool { return federation.TakeKeyLoss(link) })
	return added
}

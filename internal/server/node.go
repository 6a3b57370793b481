package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/edgelink"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/devicenode"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// nodePollInterval is how often a node checks whether it is cut off, and a leader whether it is ready.
	nodePollInterval = 100 * time.Millisecond
	// cutOffTimeout follows the second of silence after which a node counts as cut off. An election alone ends within it.
	cutOffTimeout = time.Second
	// unlinkedTimeout includes that second, in which a dead leader still counts as ready.
	unlinkedTimeout = time.Second + cutOffTimeout
	relinkDelay     = 50 * time.Millisecond
	// minNodeCount is the smallest group that survives the loss of a node.
	minNodeCount = 3
	// drainDuration, twice over, and the transfer of the leadership fit in the 10 s that service managers allow by default.
	drainDuration = 3 * time.Second
)

var (
	errCutOff   = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server is not ready: this node reaches no majority of its nodes")
	errUnlinked = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server is not ready: this node cannot open a connection to its leader")
	errDraining = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "this node is shutting down")
	errNoLeader = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 200*time.Millisecond, "the server is not ready: its leader is changing")
)

// nodeState is what a process keeps as one node of several.
type nodeState struct {
	links        *link.Endpoint
	peerListener net.Listener
	edgeID       uint64
	// observer is set if this node only serves devices. Otherwise deviceNodes lists those that do.
	observer    *devicenode.Observer
	deviceNodes devicenode.Registry
	// current is nil while the store is closed.
	current    atomic.Pointer[node.Node]
	isDraining atomic.Bool
	majority   majorityHistory
	steering   deviceSteering
	// availability is the latest measurement.
	availability atomic.Pointer[availability]
	// splices has the cancel function of each connection of a peer that this node passes to the leader, by its socket.
	splices sync.Map
	// forwarding is where API requests go, for the latest leader that got one.
	forwarding atomic.Pointer[forwardingRoute]
	// isEvacuating is set while this node sends its work to the others because it has stalled or lacks CPU time.
	isEvacuating atomic.Bool
	// reads are those of the store, and probes those of the core.
	reads, probes stallMonitor
	// predialed maps the name of a peer to a *predialedSocket.
	predialed sync.Map
	// keyProblem is empty while the key file has the current signing key.
	keyProblem atomic.Pointer[string]
	// readyMembers are the members when this node was last ready. Only executeNode and its watchNode use it.
	readyMembers []*pb.NodeStatus
}

// startNodeListeners returns nil for a server of one node.
func (s *server) startNodeListeners(ctx context.Context, group *errgroup.Group) (*nodeState, error) {
	settings := s.Config.Nodes
	if !settings.IsEnabled() {
		return nil, nil
	}
	links, err := link.New(link.Options{ServerName: s.Config.ServerName, Address: settings.Address, Secret: s.Secrets.StorageSecret, AddressOverrides: settings.AddressOverrides, Dial: s.Dial})
	if err != nil {
		return nil, err
	}
	nodeListener, err := s.Listen(cmp.Or(settings.ListenAddress, settings.Address))
	if err != nil {
		return nil, fmt.Errorf("listen for nodes: %w", err)
	}
	peerListener, err := s.Listen(s.Config.Federation.ListenAddress)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen for peers: %w", err), nodeListener.Close())
	}
	state := &nodeState{links: links, peerListener: peerListener, edgeID: rand.Uint64()}
	state.observer = s.newObserver(links)
	state.keyProblem.Store(new(""))
	state.availability.Store(&availability{share: 1})
	s.FS = monitoredFS{cmp.Or(s.FS, vfs.Default), &state.reads}
	group.Go(func() error { links.Serve(ctx, nodeListener); return nil })
	context.AfterFunc(ctx, func() { peerListener.Close() })
	for _, address := range settings.Addresses {
		if address != settings.Address {
			group.Go(func() error { links.KeepSpare(ctx, address); return nil })
		}
	}
	return state, nil
}

func (s *server) getEdgeLinkOptions() edgelink.Options {
	return edgelink.Options{
		Edge: s.edge, EdgeID: s.nodes.edgeID, Links: s.nodes.links, Clock: s.Clock,
		Load: &s.nodes.steering.load, ServesOnlyDevices: s.Config.Nodes.ServesOnlyDevices,
	}
}

// executeNode takes part in the server's nodes until ctx ends or the store fails.
func (s *server) executeNode(ctx context.Context, opened *store.Store) error {
	settings := s.Config.Nodes
	local, err := node.New(node.Options{
		ServerName: s.Config.ServerName, Address: settings.Address, Addresses: s.listNodeAddresses(), Version: s.Version, DeviceURL: settings.DeviceURL,
		Store: opened, Marker: s.Marker, Links: s.nodes.links, Directory: s.Directory, Clock: s.Clock, Logger: s.Logger,
	})
	if err != nil {
		return startError{error: err, isPermanent: errors.Is(err, node.ErrMisconfigured)}
	}
	s.nodes.current.Store(local)
	defer s.nodes.current.Store(nil)
	defer s.edge.CloseConnections(errCutOff)
	s.setRun(nil, errNoLeader)

	// The watch outlasts the group, whose end a blocked read can delay.
	watchContext, stopWatch := context.WithCancel(ctx)
	var watch sync.WaitGroup
	defer watch.Wait()
	defer stopWatch()
	watch.Go(func() { s.watchNode(watchContext, local) })

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := local.Run(ctx)
		if errors.Is(err, node.ErrMisconfigured) {
			return startError{error: err, isPermanent: true}
		}
		return err
	})
	group.Go(func() error { return s.serveTerms(ctx, local, opened) })
	group.Go(func() error { s.returnOrphans(ctx, opened); return nil })
	group.Go(func() error {
		edgelink.ServeLeases(ctx, s.getEdgeLinkOptions(), link.PurposeLeases, s.describeLeases)
		return nil
	})
	group.Go(func() error { s.exchangeKeepAlives(ctx); return nil })
	group.Go(func() error { s.predialPeers(ctx, func() bool { return local.GetStatus().IsLeaderSilent }); return nil })
	group.Go(func() error { s.observeCheckpoints(ctx, opened); return nil })
	group.Go(func() error { return s.watchAccountOwners(ctx, opened) })
	group.Go(func() error {
		s.nodes.deviceNodes.Serve(ctx, s.getDeviceNodeOptions(s.nodes.links), local, s.health.authenticator.GetAccountOwners)
		return nil
	})
	group.Go(func() error {
		s.nodes.links.ServeOutbound(ctx, peerDialer{s}.dialOutboundTarget, maxPeerSilence)
		return nil
	})
	group.Go(func() error { s.probeCore(ctx); return nil })
	group.Go(func() error { s.watchSigningKey(ctx); return nil })
	return group.Wait()
}

// listNodeAddresses returns the nodes that this one waits for when it opens its store. Nodes are added and removed without
// a restart, so the members in memory replace nodes.addresses. Unlike the stored ones, they cannot have been rolled back.
func (s *server) listNodeAddresses() (addresses []string) {
	for _, listed := range s.nodes.readyMembers {
		addresses = append(addresses, listed.Address)
	}
	if len(addresses) == 0 {
		return s.Config.Nodes.Addresses
	}
	return addresses
}

// serveTerms runs the core while this node leads, and follows the leader otherwise.
func (s *server) serveTerms(ctx context.Context, local *node.Node, opened *store.Store) error {
	for {
		loader := preload.Start(graph.Options{ServerName: s.Config.ServerName, Store: opened, Clock: s.Clock, KeyOrder: s.Directory, Tuning: s.GraphTuning}, rooms.ReviewPreloaded)
		leader := s.followLeaders(ctx, local)
		startedAt, preloaded := s.Clock.Now(), loader.Stop()
		if leader == nil {
			preloaded.Pool.Close()
			return nil // Node.Run has the cause.
		}
		err := s.executeRun(leader.Context, &run{store: leader.Leadership.Store, leadership: leader.Leadership, preloaded: preloaded}, startedAt)
		// The next run needs no election. Like a new leader's, it continues from a run that had recovered.
		for errors.Is(err, mirror.ErrLateRecords) && leader.Context.Err() == nil {
			s.Logger.Warn("serving stops for a replay", "cause", err)
			s.setRun(nil, errReplaying)
			leader.Leadership.IsIntact = true
			err = s.executeRun(leader.Context, &run{store: leader.Leadership.Store, leadership: leader.Leadership}, s.Clock.Now())
		}
		if errors.Is(err, errKeyMissing) {
			leader.Leadership.SetUnreadyReason(err.Error())
			keyGuard{s}.awaitCurrentKey(leader.Context, err) // A node with the key takes over, if there is one.
		}
		s.setRun(nil, errNoLeader)
		if failure := leader.Leadership.Store.Close(); failure != nil {
			return failure
		}
		if !leader.Leadership.HasEnded() {
			return err
		}
		<-leader.Context.Done()
	}
}

// followLeaders links the edge to the core of each leader until this node leads. It returns nil if ctx ends or the node stops first.
func (s *server) followLeaders(ctx context.Context, local member) *node.Leader {
	for {
		leader, err := local.AwaitLeader(ctx)
		if err != nil {
			return nil
		}
		s.keys.router.SetLeaderAddress(leader.Address)
		if leader.Leadership != nil {
			return leader
		}
		term, cancel := context.WithCancel(leader.Context)
		stop := context.AfterFunc(ctx, cancel)
		err = edgelink.Follow(term, s.getEdgeLinkOptions(), leader.Address)
		s.Logger.Debug("the link to the leader has ended", "leader", leader.Address, "error", err)
		_ = s.Clock.Sleep(term, relinkDelay) // The next leader needs no delay.
		stop()
		if cancel(); ctx.Err() != nil {
			return nil
		}
	}
}

// isUnlinked reports whether the leader is ready, and so fires leases, while the edge cannot pass it keep-alives (P6).
// The edge has its own connection to the leader, which can fail while those of Raft work.
func (s *server) isUnlinked(status node.Status) bool {
	return status.UnreadyReason == "" && !s.edge.HasLink()
}

func describeError(err error) string {
	if err == nil {
		return ""
	}
	return apierror.Encode(err).Message
}

// checkAccepting returns why a device should fail over to another node, or nil.
func (n *nodeState) checkAccepting() error {
	switch {
	case n.isDraining.Load():
		return errDraining
	case n.getMember() == nil:
		return errCutOff
	default:
		return nil
	}
}

// drainNode hands over the leadership, and then the devices, while this node still relays their keys.
func (s *server) drainNode(ctx context.Context) {
	local := s.nodes.getMember()
	if local == nil {
		return
	}
	s.Logger.Info("handing over to the other nodes")
	s.nodes.isDraining.Store(true)
	local.HandOver(ctx)
	// A device that moves before the new leader has loaded would wait for it.
	deadline := s.Clock.Now().Add(drainDuration)
	for local.GetStatus().IsLeaderUnready && s.Clock.Now() < deadline && s.Clock.Sleep(ctx, relinkDelay) == nil {
	}
	s.edge.DrainConnections(ctx, drainDuration, errDraining)
}

package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/core"
	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxFirstCommitDelay bounds the wait of a new leader's first commit for the end of its recovery.
const maxFirstCommitDelay = 100 * time.Millisecond

// run is one incarnation of the server. It implements federation.Handler by lane.
type run struct {
	store        *store.Store
	engine       *core.Engine
	mirror       *mirror.Mirror
	elapsedClock *elapsed.Clock
	peerBoots    *elapsed.PeerBoots
	// beforeReplication is that of Options.
	beforeReplication func(lane federation.Lane, size int)
	// linkClosed wakes savePeerBoots.
	linkClosed chan struct{}
	// loaded is closed once engine is set, or the load has failed.
	loaded chan struct{}
	// leadership is nil for a server of one node.
	leadership *node.Leadership
	preloaded  preload.Rooms
	keys       *keyRoutes
	network    *federation.Network
	registry   *prometheus.Registry
	// links maps a peer's name to the *keyroute.PeerLink of its link.
	links sync.Map
	// quarantine is nil until recovery has ended. lostRecordChanges is read until ended is closed.
	quarantine        atomic.Pointer[pb.GetQuarantineResponse]
	lostRecordChanges chan lostRecordChange
	ended             <-chan struct{}
	// transferCount counts the nodes whose orphaned records are arriving, or are staged for the next run.
	transferCount atomic.Int32
	// hasOwnOrphans is set until this node has submitted the orphaned records that it had at the start of the run.
	hasOwnOrphans atomic.Bool
}

// startError is a failure to start a run.
type startError struct {
	error
	// isPermanent is set when another attempt cannot help.
	isPermanent bool
}

func (e startError) Unwrap() error { return e.error }

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isDiskFailure reports whether err shows a full or failing disk, which can recover without a change of the store.
func isDiskFailure(err error) bool {
	_, isPageError := errors.AsType[*paged.FileError](err)
	return isPageError || isDiskFull(err) || errors.Is(err, syscall.EIO)
}

// listSigningKeys reads the key file again, since a directory can name a new key before the
// periodic reload has seen it.
func (s *server) listSigningKeys() []ed25519.PrivateKey {
	if reloaded, err := config.LoadSecrets(s.Config.KeyFile); err == nil {
		return reloaded.SigningKeys
	}
	return s.secrets.Load().SigningKeys
}

// getSigningKey returns the key for events. Until the current one is loaded it keeps the previous
// one, which still verifies, so that a rotation never stops a due leave.
func (s *server) getSigningKey() ed25519.PrivateKey {
	if key, err := s.Directory.Get().SelectSigningKey(s.Config.ServerName, s.secrets.Load().SigningKeys); err == nil {
		s.signingKey.Store(&key)
	}
	return *s.signingKey.Load()
}

// serveStore opens the store and serves from it until ctx ends or the store fails.
func (s *server) serveStore(ctx context.Context) error {
	startedAt := s.Clock.Now()
	opened, err := store.Open(store.Options{Directory: s.Config.DataDirectory, FS: s.FS, Logger: s.Logger, BeforeApply: s.BeforeApply})
	if err != nil {
		return startError{error: err, isPermanent: errors.Is(err, store.ErrUnsupportedFormat)}
	}
	defer opened.Close() // Its error repeats the failure that ended the run.
	if err := s.checkInitialOwners(opened); err != nil {
		return err
	}
	s.saveDirectoryCopy()
	if err := s.checkPeerReleases(ctx, opened); err != nil {
		return err
	}
	if s.nodes != nil {
		if isCopy, err := opened.DetectNodeCopy(); err != nil {
			return startError{error: err}
		} else if isCopy {
			s.Logger.Warn("the data directory is a copy and may be old, so this node waits for every mirror if it leads before it has caught up", "data_directory", s.Config.DataDirectory)
		}
		return s.executeNode(ctx, opened)
	}
	if err := node.CheckDetached(opened); err != nil {
		return startError{error: err, isPermanent: errors.Is(err, node.ErrMisconfigured)}
	}
	isCopy, err := opened.DetectCopy()
	if err != nil {
		return startError{error: err}
	}
	if isCopy {
		s.Logger.Warn("the data directory is a copy and may be old, so this start waits for every mirror", "data_directory", s.Config.DataDirectory)
	}
	err = s.executeRun(ctx, &run{beforeReplication: s.BeforeReplication, store: opened}, startedAt)
	if ctx.Err() != nil {
		_ = opened.MarkStopped() // After a failure, a copy of the store counts as one of a running server.
	}
	return err
}

func (s *server) listenForPeers() (net.Listener, error) {
	if s.nodes != nil {
		return s.nodes.links.Listen(link.PurposePeer), nil
	}
	return s.Listen(s.Config.Federation.ListenAddress)
}

// executeRun serves from the store of r until ctx ends or that store fails.
func (s *server) executeRun(ctx context.Context, r *run, startedAt clock.Time) error {
	if r.leadership != nil && !r.isFailover() {
		if err := r.store.RestoreNodeCopy(); err != nil {
			return startError{error: err}
		}
	}
	if err := s.prepareStore(r); err != nil {
		return startError{error: err}
	}
	if r.leadership != nil {
		if err := s.checkAccountOwners(r.store, true); err != nil {
			return err
		}
	}
	_, hasOrphans, err := s.listOrphans(r.store)
	if err != nil {
		return startError{error: err}
	}
	r.hasOwnOrphans.Store(hasOrphans)
	incarnation := core.NewIncarnation()
	if err := s.createNetwork(r, incarnation); err != nil {
		return startError{error: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	r.lostRecordChanges, r.ended = make(chan lostRecordChange), ctx.Done()
	startNetwork := func() {
		group.Go(func() error {
			listener, err := s.listenForPeers()
			if err != nil {
				return startError{error: fmt.Errorf("listen for peers: %w", err)}
			}
			return r.network.Run(ctx, listener)
		})
	}
	// After a failover the links come up during the load.
	if r.isFailover() {
		startNetwork()
	}
	if err := s.loadEngine(ctx, r, incarnation, startedAt); err != nil {
		cancel()
		close(r.loaded)
		_ = group.Wait() // err is the cause.
		return startError{error: err}
	}
	defer r.engine.Close()
	serveEdges := s.connectEdges(r)
	close(r.loaded)
	s.setRun(r, nil)
	if !r.isFailover() {
		startNetwork()
	}

	group.Go(func() error { serveEdges(ctx); return nil })
	// A failover normally replays nothing, so its first commit can serve the edges.
	recovering, markRecovered := context.WithCancel(ctx)
	defer markRecovered()
	group.Go(func() error {
		if r.isFailover() {
			_ = s.Clock.Sleep(recovering, maxFirstCommitDelay) // Run sees the end of ctx too.
		}
		return r.engine.Run(ctx)
	})
	group.Go(func() error { r.savePeerBoots(ctx, s); return nil })
	group.Go(func() error { return s.runRetention(ctx, r) })
	group.Go(func() error { return keyGuard{s}.requireCurrentKey(ctx) })
	if r.leadership == nil {
		// A detached node may still have some.
		group.Go(func() error { s.returnOrphans(ctx, r.store); return nil })
	} else {
		group.Go(func() error { s.receiveOrphans(ctx, r); return nil })
	}
	group.Go(func() error {
		err := r.mirror.Run(ctx)
		if errors.Is(err, mirror.ErrNoMirror) {
			return startError{error: err, isPermanent: true}
		}
		return err
	})
	group.Go(func() error {
		if r.mirror.WaitRecovered(ctx) != nil {
			return nil //nolint:nilerr // Mirror.Run has the cause.
		}
		if err := cmp.Or(s.checkAccountOwners(r.store, true), r.loadQuarantine()); err != nil {
			return err
		}
		r.engine.MarkRecovered()
		markRecovered()
		if r.leadership != nil {
			r.leadership.MarkVerified()
		}
		return r.runLostRecordChanges(ctx)
	})
	group.Go(func() error {
		select {
		case <-r.store.Failed():
			r.engine.Fail(r.store.GetError())
		case <-ctx.Done():
		}
		return nil
	})
	return group.Wait()
}

// isFailover reports whether the store is known to have every write of the earlier runs.
func (r *run) isFailover() bool { return r.leadership != nil && r.leadership.IsIntact }

// isAwaitingNode is that of core.Options.
func (r *run) isAwaitingNode(now clock.Time) bool {
	return r.hasOwnOrphans.Load() || r.leadership != nil && (r.leadership.IsHeld(now) || r.transferCount.Load() > 0)
}

// createNetwork also creates the mirror.
func (s *server) createNetwork(r *run, incarnation event.Incarnation) (err error) {
	r.registry, r.loaded, r.keys = prometheus.NewRegistry(), make(chan struct{}), s.keys
	keyNetwork := s.keys.network
	var instanceID, previousIncarnation uint64
	var confirmLeadership func() error
	var inheritedClock *elapsed.Clock
	logMarker := s.Marker
	if r.leadership != nil {
		instanceID, confirmLeadership, inheritedClock, logMarker = r.leadership.GroupID, r.leadership.Confirm, r.elapsedClock, nil
		keyNetwork = nil // forwardPeers has taken the key links.
	}
	if err := r.loadPeerBoots(s); err != nil {
		return err
	}
	if r.isFailover() {
		previousIncarnation = r.leadership.PreviousLinkIncarnation
	}
	r.network = federation.New(federation.Options{
		ServerName:          s.Config.ServerName,
		Version:             s.Version,
		GetSigningKeys:      s.listSigningKeys,
		Directory:           s.Directory,
		Clock:               s.Clock,
		Dial:                peerDialer{s}.dialPeer,
		TakeSocket:          s.takeSocket,
		AddressOverrides:    s.Config.Federation.AddressOverrides,
		Handler:             r,
		KeyNetwork:          keyNetwork,
		ElapsedSource:       s.elapsedSource,
		PeerBoots:           r.peerBoots,
		HandleLapseReport:   r.handleLapseReport,
		InstanceID:          instanceID,
		PreviousIncarnation: previousIncarnation,
		GetLogEpoch:         func() uint64 { return 1 + r.mirror.GetMirroredEpoch() },
		ConfirmLeadership:   confirmLeadership,
		Logger:              s.Logger,
		Registerer:          r.registry,
	})
	if r.leadership != nil {
		r.leadership.SetLinkIncarnation(r.network.GetIncarnation())
	}
	r.mirror, err = mirror.New(mirror.Options{
		ServerName:       s.Config.ServerName,
		Secret:           s.Secrets.StorageSecret,
		GetAccountOwners: s.health.authenticator.GetAccountOwners,
		Incarnation:      incarnation,
		Quota:            cmp.Or(s.MirrorQuota, uint64(s.Config.Limits.MirrorQuotaMiB)<<20),
		Store:            r.store,
		IsLogComplete:    r.isFailover(),
		IsDiskVerified:   r.leadership != nil && r.leadership.HasEveryEntry(),
		Marker:           logMarker,
		LateReplays:      &s.lateReplays,
		BootID:           s.Boot.ID,
		ElapsedClock:     inheritedClock,
		HasOtherNodes:    func(peer string) bool { return r.leadership != nil || r.network.HasOtherNodes(peer) },
		SearchRelay:      r.network.SearchRelay,
		HasResponded:     r.network.HasResponded,
		WaitForPurge:     func(ctx context.Context) error { return s.waitForPurge(ctx, r) },
		Directory:        s.Directory,
		Require:          r.network.Require,
		Replay:           func(payloads ...[]byte) error { return r.engine.Replay(payloads...) },
		AddDepth:         account.AddLogDepth,
		Clock:            s.Clock,
		Logger:           s.Logger,
		Registerer:       r.registry,

		RecordPossibleLoss: r.recordPossibleLoss,
	})
	return err
}

func (s *server) loadEngine(ctx context.Context, r *run, incarnation event.Incarnation, startedAt clock.Time) (err error) {
	var inheritedLeases *pb.LeaseUpdate
	var leaseReplica call.LeaseReplica
	var getPublishedRoom func(roomID string) *pb.RoomUpdate
	if r.isFailover() {
		var hasOwnReplica bool
		if inheritedLeases, leaseReplica, hasOwnReplica = s.findNewestLeases(ctx); hasOwnReplica {
			getPublishedRoom = s.edge.DescribeRoom
			r.elapsedClock.MarkContinuous() // This node has followed the previous leader.
		}
	}
	var majorityStartedAt clock.Time
	if r.leadership != nil {
		majorityStartedAt = s.nodes.majority.getStartTime(s.Clock.Now())
		if !r.isFailover() {
			startedAt = max(startedAt, r.leadership.GuardEndsAt)
		}
	}
	bounds := s.Config.Limits
	r.engine, err = core.New(core.Options{
		ServerName:        s.Config.ServerName,
		Incarnation:       incarnation,
		StartedAt:         startedAt,
		MajorityStartedAt: majorityStartedAt,
		GetSigningKey:     s.getSigningKey,
		Directory:         s.Directory,
		ElapsedClock:      r.elapsedClock,
		Store:             r.store,
		Mirror:            r.mirror,
		GetLogDepth:       r.mirror.GetDepth,
		Panics:            &s.panics,
		DescribeRequest:   describeRequest,
		AdoptionDelay:     s.AdoptionDelay,
		BeforeJoin:        s.BeforeJoin,
		BeforeIteration:   s.BeforeIteration,
		GraphTuning:       s.GraphTuning,
		HasOtherNodes:     r.leadership != nil,
		IsAwaitingNode:    r.isAwaitingNode,
		InheritedLeases:   inheritedLeases,
		LeaseReplica:      leaseReplica,
		GetPublishedRoom:  getPublishedRoom,
		Preloaded:         r.preloaded,
		RequireLink:       r.network.Require,
		CheckQuarantine:   r.checkQuarantinedJoin,
		ComputeMarkDigest: s.gateway.ComputeMarkDigest,
		Limits: core.Limits{
			MaxCallSize: bounds.MaxCallSize, MaxDeviceCount: bounds.MaxDeviceCount,
			MaxDevicesPerUser: bounds.MaxDevicesPerUser, MaxRoomsPerUser: bounds.MaxRoomsPerUser,
		},
		Clock:   s.Clock,
		Logger:  s.Logger,
		Metrics: core.NewMetrics(r.registry),
	})
	if r.preloaded = (preload.Rooms{}); err != nil {
		return err
	}
	if err = s.continueEarlierRun(r); err != nil {
		r.engine.Close()
		r.engine = nil
	}
	return err
}

// continueEarlierRun replays the records that an earlier run has staged. A run that does so, or must restore its log, takes
// the leases of the previous run of this process, if there was one.
func (s *server) continueEarlierRun(r *run) error {
	hasReplayed, err := r.mirror.ReplayStaged()
	if err != nil {
		return err
	}
	needsRestore, err := r.store.NeedsRestore()
	if err != nil || !needsRestore && !hasReplayed {
		return err
	}
	return r.engine.ContinueLeases(s.edge.DescribeLeases(limits.LeaseDelay))
}

// awaitEngine reports false if the load has failed.
func (r *run) awaitEngine() bool {
	<-r.loaded
	return r.engine != nil
}

// HandleLinkUp implements federation.Handler.
func (r *run) HandleLinkUp(link federation.Link) {
	if !r.awaitEngine() {
		return
	}
	r.links.Store(link.GetPeerName(), r.keys.addCoreLink(link))
	r.mirror.HandleLinkUp(link)
	r.engine.HandleLinkUp(link)
}

// HandleLinkDown implements federation.Handler.
func (r *run) HandleLinkDown(link federation.Link) {
	clock.RaiseSignal(r.linkClosed)
	if !r.awaitEngine() {
		return
	}
	keyLink, _ := r.links.LoadAndDelete(link.GetPeerName())
	keyLink.(*keyroute.PeerLink).Close()
	r.mirror.HandleLinkDown(link)
	r.engine.HandleLinkDown(link)
}

// HandleMessages implements federation.Handler.
func (r *run) HandleMessages(link federation.Link, lane federation.Lane, messages []federation.Message) error {
	if !r.awaitEngine() {
		return errNoLeader
	}
	switch lane {
	case federation.LaneKeys, federation.LaneSealed:
		keyLink, _ := r.links.Load(link.GetPeerName())
		return federation.PassKeyMessages(keyLink.(*keyroute.PeerLink), lane, messages)
	case federation.LaneMirror, federation.LaneMirrorBacklog:
		return r.mirror.HandleMessages(link, lane, messages)
	default:
		if r.beforeReplication != nil {
			for _, message := range messages {
				r.beforeReplication(lane, len(message.Payload))
			}
		}
		return r.engine.HandleMessages(link, lane, messages)
	}
}

// describeRequest is that of core.Options.
func describeRequest(ctx context.Context) (userID, procedure string) {
	if info, isRequest := connect.CallInfoForHandlerContext(ctx); isRequest {
		return auth.GetIdentity(ctx).UserID, info.Spec().Procedure
	}
	return "", ""
}

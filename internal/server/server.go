// Package server composes one Rollcall server from its store, engine, federation links and gateway.
//
// The device listener, the edge and the key routes live as long as the process. Everything behind it is a run: one incarnation,
// with its own store handle, engine, mirror and links. A storage failure ends the run, callers get
// STORAGE_FAILED, and a new run recovers exactly as after a crash once the disk works again. So does a panic on the core's event loop.
//
// On a server of several nodes only the leader has a run, one for each term (node.go). The other nodes link their edges to
// it, and pass on API requests and the connections of peers (forward.go). Some may only do that, and have no store (device_node.go).
package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/panics"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/pages"
	"github.com/rollcall/rollcall/internal/platform/admission"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/platform/scrape"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// reopenInterval is the wait between two attempts to open a failing store.
const reopenInterval = time.Second

// Options configure a server. Those after Logger default to the operating system's.
type Options struct {
	Config  config.Config
	Secrets *config.Secrets
	Version string
	// Terminate, when closed, ends Run as the end of its context does, but one of several nodes first hands its work to the others.
	Terminate <-chan struct{}
	// ReadCPUUsage keeps a reserve of CPU time for running calls. It is called concurrently, and is nil if the server shares its process.
	ReadCPUUsage func() cpu.Usage
	// GetLogDropCount returns the number of lines that Logger has dropped. It is nil if Logger drops none.
	GetLogDropCount func() uint64
	Logger          *slog.Logger

	Clock clock.Clock
	// Boot relates Clock to the machine's uptime. With a Clock and without a Boot, the elapsed clock counts no downtime.
	Boot elapsed.Boot
	// Marker defaults to one in the runtime directory. It follows the Raft log on one of several nodes, and otherwise the mirrored log.
	Marker *marker.Marker
	// FS holds the store.
	FS     vfs.FS
	Listen func(address string) (net.Listener, error)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// Directory replaces the configured directory file.
	Directory *directory.Holder
	// AdoptionDelay is that of core.Options.
	AdoptionDelay time.Duration
	// BeforeJoin and BeforeIteration are those of core.Options.
	BeforeJoin, BeforeIteration func()
	// BeforeApply is that of store.Options.
	BeforeApply func(size, rowCount int)
	// BeforeReplication is nil outside the simulation, where it takes the time that a slow processor needs for size bytes of a peer's lane.
	BeforeReplication func(lane federation.Lane, size int)
	// GraphTuning is nil outside the simulation.
	GraphTuning *graph.Tuning
	// MirrorQuota, in bytes, replaces limits.mirror_quota_mib. It is zero outside the simulation, whose logs are under 1 MiB.
	MirrorQuota uint64
	// LeaderDeviceCount is the number of devices from which a leader steers others away. It is zero outside the simulation.
	LeaderDeviceCount int
	// ObservePanic is panics.Table.Observe. It is nil outside the simulation.
	ObservePanic func(cause any, stack []byte)
}

// server is the part that outlives runs.
type server struct {
	Options
	secrets       atomic.Pointer[config.Secrets]
	signingKey    atomic.Pointer[ed25519.PrivateKey]
	edge          *edge.Edge
	keys          *keyRoutes
	gateway       *gateway.Gateway
	health        healthState
	elapsedSource *elapsed.Source
	panics        panics.Table
	lateReplays   mirror.LateReplayBackoff
	// nodes is nil for a server of one node.
	nodes *nodeState

	mu sync.Mutex
	// current is nil between runs, when failure says why. Both are nil while the first run loads.
	current *run
	failure error
	// loaded is closed once current or failure has been set.
	loaded   chan struct{}
	onceLoad sync.Once
}

// Run serves until ctx ends, and then returns nil. It returns an error if the server cannot start.
func Run(ctx context.Context, options Options) error { return newServer(options).serve(ctx) }

func newServer(options Options) *server {
	s := &server{Options: options, panics: panics.Table{Observe: options.ObservePanic}, loaded: make(chan struct{})}
	s.secrets.Store(options.Secrets)
	return s
}

func (s *server) serve(ctx context.Context) error {
	servingContext, stop := context.WithCancel(ctx)
	defer stop()
	group, groupContext := errgroup.WithContext(servingContext)
	budgetOptions := budget.Options{MaxRate: s.Config.Limits.MaxPacketsPerSecond, ReadCPUUsage: s.ReadCPUUsage}
	// The monitor waits for the operating system's poller, which another network does not use.
	hasSystemNetwork := s.Listen == nil
	if hasSystemNetwork {
		s.health.addresses = loadAddressFile(s.Config.DataDirectory)
		monitor, err := admission.NewBacklogMonitor()
		if err != nil {
			return err
		}
		defer monitor.Close()
		budgetOptions.WaitForBacklog = func() { <-monitor.Start(); s.gateway.WaitForFrames() }
		budgetOptions.WaitForCore = s.waitForCore
	}
	if err := cmp.Or(s.createDataDirectory(), s.applyDefaults()); err != nil {
		return err
	}
	var err error
	s.nodes, err = s.startNodeListeners(groupContext, group)
	if err != nil {
		return err
	}
	if s.Marker == nil {
		s.Marker = s.openMarker()
		defer s.Marker.Close()
	}
	outdateMarkerForStandby(s)
	budgetOptions.Clock = s.Clock
	packets := budget.New(budgetOptions)
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), scrape.Collector(s.collectStatus))
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "rollcall_log_dropped_lines_total", Help: "Log lines that were dropped because their reader was slow or gone.",
	}, func() float64 { return float64(s.GetLogDropCount()) }))
	var nodes gateway.Nodes
	if s.nodes != nil {
		nodes = gatewayNodes{s}
	}
	s.keys = newKeyRoutes(s, registry)
	s.edge = edge.New(edge.Options{ServerName: s.Config.ServerName, HasOtherEdges: s.nodes != nil, KeyRouter: s.keys.router, DigestSalt: deriveDigestSalt(s.Secrets), Budget: packets, Clock: s.Clock, Logger: s.Logger, Registerer: registry})
	authenticator := auth.New(auth.Options{
		ServerName: s.Config.ServerName, Secrets: s.Secrets, Providers: s.Config.ListProviders(), DataDirectory: s.Config.DataDirectory, Clock: s.Clock, Logger: s.Logger,
	})
	s.health.authenticator = authenticator
	s.gateway, err = gateway.New(gateway.Options{
		Config:         s.Config,
		HasLocalSocket: hasSystemNetwork,
		Backend:        s,
		Rooms:          roomService{s},
		SFU:            sfuService{s},
		Stage:          stageService{roomService{s}},
		Guests:         newGuestService(s),
		MyRooms:        myRoomsService{s},
		Events:         eventService{s},
		Admin:          adminService{s},
		Authenticator:  authenticator,
		MarkSecret:     s.Secrets.StorageSecret,
		Budget:         packets,
		Nodes:          nodes,
		CheckReady:     s.checkReady,
		Gatherer:       prometheus.Gatherers{registry, prometheus.GathererFunc(s.gatherRunMetrics)},
		Pages:          pages.NewHandler(pages.Options{HasWildcardDomain: s.Config.Devices.HasWildcardDomain}),
		Clock:          s.Clock,
		Logger:         s.Logger,
		Registerer:     registry,

		ReportResumeProbe: s.edge.ReportResumeProbe,
		ShouldMoveDevices: func() bool { return s.nodes != nil && s.nodes.steering.shouldMoveDevices.Load() },
		ShouldRedirectJoin: func() bool {
			return s.nodes != nil && s.nodes.steering.hasRedirectTarget.Load() && s.edge.IsShortOfOwnResources()
		},
		ShouldRedirectHandshake: func() bool {
			return s.nodes != nil && (s.nodes.isEvacuating.Load() || s.nodes.steering.hasRedirectTarget.Load() && packets.IsCPUExhausted())
		},
		IsEvacuating:   func() bool { return s.nodes != nil && s.nodes.isEvacuating.Load() },
		IsFollowing:    func() bool { return s.nodes != nil && s.getNodeStatus().HasHealthyLeader },
		InspectDevices: edge.Inspector{Edge: s.edge}.InspectDevices,
		IsDeviceListed: s.edge.IsDeviceListed,
		LacksMembership: func(ctx context.Context, userID, deviceID string) (bool, error) {
			current, err := s.peekRun()
			if err != nil {
				return false, err
			}
			return current.engine.LacksMembership(ctx, userID, deviceID)
		},
		RefuseSupersededWrite: func(ctx context.Context) error {
			current, err := s.getRun()
			if err != nil {
				return err
			}
			return current.engine.RefuseSupersededWrite(ctx)
		},
	})
	if err != nil {
		return err
	}
	listener, err := s.Listen(s.Config.Devices.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for devices: %w", err)
	}
	s.Logger.Info("starting", "server", s.Config.ServerName, "version", s.Version, "devices", listener.Addr().String())
	if sockets, isTCP := listener.(*tcp.Listener); isTCP {
		limit := limitConnections(sockets, len(s.Directory.ListActive()))
		s.edge.SetConnectionLimit(limit, gatewayNodes{s}.countNodes)
		if s.gateway.SetConnectionLimit(limit); s.nodes != nil {
			s.nodes.steering.connectionLimit = limit
			sockets.RefuseExcess()
		}
	}
	group.Go(func() error {
		defer stop()
		select {
		case <-s.Terminate:
			if s.nodes != nil {
				s.drainNode(groupContext)
			}
		case <-groupContext.Done():
		}
		return nil
	})
	group.Go(func() error { packets.Run(groupContext); return nil })
	group.Go(func() error { s.edge.Run(groupContext); return nil })
	group.Go(func() error { s.keys.run(groupContext); return nil })
	if s.nodes != nil {
		group.Go(func() error { s.nodes.steering.run(groupContext, s); return nil })
		group.Go(func() error {
			s.nodes.measureAvailability(groupContext, &s.Options, budgetOptions.WaitForBacklog)
			return nil
		})
	}
	group.Go(func() error { return s.gateway.Serve(groupContext, listener) })
	group.Go(func() error { return s.supervise(groupContext) })
	group.Go(func() error { s.monitorHealth(groupContext); return nil })
	group.Go(func() error { return s.serveProfiles(groupContext) })
	if s.Config.KeyFile != "" {
		group.Go(func() error {
			config.WatchSecrets(groupContext, s.Clock, s.Logger, s.Config.KeyFile, s.Secrets, func(secrets *config.Secrets) {
				s.secrets.Store(secrets)
				authenticator.SetSecrets(secrets)
			})
			return nil
		})
	}
	return group.Wait()
}

func (s *server) applyDefaults() error {
	s.Logger = cmp.Or(s.Logger, slog.New(slog.DiscardHandler))
	if s.GetLogDropCount == nil {
		s.GetLogDropCount = func() uint64 { return 0 }
	}
	if s.Clock == nil {
		s.Clock, s.Boot = newSystemClock(s.Config.Debug), elapsed.ReadBoot()
	}
	s.elapsedSource = elapsed.NewSource(cmp.Or(s.Boot, elapsed.NewUnknownBoot()))
	if s.Listen == nil {
		s.Listen = listenWithFileReserve
	}
	if s.Dial == nil {
		s.Dial = tcp.Dial
	}
	if s.Directory == nil {
		initial, err := s.Config.ReadDirectory()
		if err != nil {
			return err
		}
		s.Directory = s.Config.GetDirectoryLocation().NewHolder(initial)
	}
	key, err := s.Directory.Get().SelectSigningKey(s.Config.ServerName, s.Secrets.SigningKeys)
	s.signingKey.Store(&key)
	return err
}

// supervise starts one run after another. A first run that cannot start is a mistake of the
// operator's, unless its disk is full or failing.
func (s *server) supervise(ctx context.Context) error {
	defer s.setRun(nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "server %s is shutting down", s.Config.ServerName))
	if s.Config.Nodes.ServesOnlyDevices {
		return deviceNode{s}.followServer(ctx)
	}
	for isFirst := true; ; isFirst = false {
		err := s.serveStore(ctx)
		if ctx.Err() != nil {
			return nil
		}
		isDuplicate := s.stopIfDuplicate(ctx, err)
		if isDuplicate {
			return nil
		}
		if (keyGuard{s}).awaitCurrentKey(ctx, err) {
			continue
		}
		if startErr, ok := errors.AsType[startError](err); ok && (isFirst && !isDiskFailure(err) || startErr.isPermanent) {
			return err
		}
		if errors.Is(err, mirror.ErrOldDisk) || errors.Is(err, mirror.ErrLateRecords) {
			s.Logger.Warn("serving stops until the log is restored", "cause", err)
			s.setRun(nil, nil)
			continue
		}
		if !errors.Is(err, panics.ErrPanic) {
			s.Logger.Error("the storage failed; nothing is acknowledged until it works again", "error", err)
		}
		s.setRun(nil, loopstate.NewStorageError(err))
		if s.Clock.Sleep(ctx, reopenInterval) != nil {
			return nil //nolint:nilerr // The end of ctx is a normal shutdown.
		}
	}
}

func (s *server) setRun(current *run, failure error) {
	s.mu.Lock()
	s.current, s.failure = current, failure
	s.mu.Unlock()
	s.onceLoad.Do(func() { close(s.loaded) })
}

// peekRun returns the present run, or why there is none.
func (s *server) peekRun() (*run, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil && s.failure == nil {
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, reopenInterval, "server %s is not ready: it is loading its store", s.Config.ServerName)
	}
	if s.current != nil && s.current.leadership != nil && s.current.leadership.HasEnded() {
		return nil, errNoLeader
	}
	return s.current, s.failure
}

// getRun is peekRun after the first load, which is quicker to wait for than to reconnect after.
func (s *server) getRun() (*run, error) {
	<-s.loaded
	return s.peekRun()
}

func (s *server) checkReady() error {
	if s.nodes != nil {
		return s.checkNodeReady()
	}
	current, err := s.peekRun()
	if err != nil {
		return err
	}
	return current.engine.CheckReady()
}

// OpenSession implements gateway.Backend.
func (s *server) OpenSession(device *pb.SessionOpen, connection gateway.Connection) (gateway.Session, error) {
	_, err := s.getRun()
	if s.nodes != nil {
		err = s.nodes.checkAccepting()
	}
	if err != nil {
		return nil, err
	}
	return s.edge.OpenSession(device, connection)
}

// waitForCore returns when the core has handled what preceded the call.
func (s *server) waitForCore() {
	if current, err := s.peekRun(); err == nil {
		current.engine.WaitForQueues()
	}
}

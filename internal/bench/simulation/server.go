package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/server"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	maxSyncDelay = 20 * time.Millisecond
	// idleConnectionTimeout is below the server's, so that no request crosses the server's close.
	idleConnectionTimeout = 30 * time.Second
)

// Server is one machine with its disk. It implements fault.Server, and one goroutine at a time may
// call its methods.
type Server struct {
	// Name is that of its host, which for the first node of a server is the server's name.
	Name, URL string
	// Nodes has every node of the server. The first stands for the server in Federation.Servers.
	Nodes []*Server

	federation *Federation
	identity   *cluster.Server
	host       *memnet.Host
	logger     *slog.Logger
	httpClient *http.Client

	files      *vfs.MemFS
	copies     map[int]*vfs.MemFS
	disk       diskConditions
	wallOffset time.Duration
	// bootID and bootedAt describe the machine's boot. bootID is zero after a power loss.
	bootID   uint64
	bootedAt time.Time
	// marker is in the machine's memory, so only a power loss clears it.
	marker *marker.Marker
	// mirrorQuota is server.Options.MirrorQuota of each later process.
	mirrorQuota uint64
	// isOutOfPorts fails the server's dials. Its open connections and its listeners still work.
	isOutOfPorts atomic.Bool
	// wrapConnection, if set, replaces each connection that a later process dials.
	wrapConnection func(net.Conn) net.Conn
	// editOptions, if set, changes the options of each later process.
	editOptions func(*server.Options)
	// replicationRates has, for each lane, the bytes of one peer that the server applies in a second, if they are limited.
	replicationRates sync.Map
	// slowness is nil on a fast machine.
	slowness atomic.Pointer[Slowness]
	// process is nil while the server is killed.
	process atomic.Pointer[process]
}

// process is one server.Run. After ctx ends it can no longer reach the network or the server's files.
type process struct {
	ctx    context.Context
	cancel context.CancelFunc
	// terminate is SIGTERM.
	terminate context.CancelFunc
	exited    chan struct{}
	clock     *processClock
}

func newServer(f *Federation, identity *cluster.Server) (*Server, error) {
	identity.Config.KeyFile = ""
	hostName, _, _ := net.SplitHostPort(identity.DeviceAddress)
	s := &Server{
		Name:       hostName,
		URL:        "http://localhost",
		federation: f,
		identity:   identity,
		host:       f.Network.GetHost(hostName),
		logger:     f.log.newLogger(identity.Index),
		files:      vfs.NewCrashableMem(),
		copies:     map[int]*vfs.MemFS{},
	}
	s.boot()
	s.httpClient = &http.Client{Transport: &http.Transport{DialContext: s.dialAPI, IdleConnTimeout: idleConnectionTimeout}}
	s.SetSyncDelay(f.drawDuration(0, maxSyncDelay))
	if len(identity.Nodes) > 1 {
		s.logger = s.logger.With("node", identity.NodeIndex)
		s.URL = fmt.Sprintf("%s:%d", s.URL, firstURLPort+identity.NodeIndex)
		identity.Config.Nodes.DeviceURL = s.URL
	}
	if identity.NodeIndex > 0 {
		return s, nil
	}
	return s, store.Create(store.Options{Directory: identity.Config.DataDirectory, FS: s.files, BootID: s.bootID})
}

func (s *Server) boot() {
	s.bootID, s.bootedAt, s.marker = elapsed.NewUnknownBoot().ID, time.Now(), &marker.Marker{}
}

// dialAPI opens a connection that breaks when the process dies, even in a power loss: an observer
// that missed it would take the dead server's silence for an unchanged roster.
func (s *Server) dialAPI(ctx context.Context, network, address string) (net.Conn, error) {
	s = s.findNode(address)
	running := s.process.Load()
	if running == nil {
		return nil, syscall.ECONNREFUSED
	}
	// net/http lets a dial outlast its request.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(running.ctx, cancel)()
	connection, err := s.federation.Network.GetHost(apiHostName).Dial(ctx, network, s.identity.DeviceAddress)
	if err == nil {
		context.AfterFunc(running.ctx, func() { connection.Close() })
	}
	return connection, err
}

// Start implements fault.Server.
func (s *Server) Start() error {
	f, wrapConnection := s.federation, s.wrapConnection
	s.host.PowerOn()
	ctx, cancel := context.WithCancel(context.Background())
	termination, terminate := context.WithCancel(context.Background())
	started := &process{ctx: ctx, cancel: cancel, terminate: terminate, exited: make(chan struct{}), clock: f.newClock(s.host, s.wallOffset)}
	if s.bootID == 0 {
		s.boot()
	}
	files, beforeApply := s.disk.wrapFileSystem(ctx, s.files, started.clock)
	options := server.Options{
		Boot:              elapsed.Boot{ID: s.bootID, UptimeAtEpoch: time.Since(s.bootedAt) - started.clock.Now().Sub(clock.Epoch)},
		Config:            s.identity.Config,
		Marker:            s.marker,
		Secrets:           s.identity.Secrets,
		Logger:            s.logger,
		Clock:             started.clock,
		FS:                files,
		BeforeApply:       beforeApply,
		Directory:         directory.NewHolder(f.cluster.Directory, func([]byte) error { return nil }),
		GraphTuning:       f.newGraphTuning(started.clock),
		AdoptionDelay:     f.adoptionDelay,
		BeforeReplication: func(lane federation.Lane, size int) { s.delayReplication(ctx, lane, size) },
		BeforeIteration:   s.newCoreDelay(started, func(slowness *Slowness) time.Duration { return slowness.IterationDuration }),
		BeforeJoin:        s.newCoreDelay(started, func(slowness *Slowness) time.Duration { return slowness.JoinDuration }),
		MirrorQuota:       s.mirrorQuota,
		LeaderDeviceCount: f.leaderDeviceCount,
		Terminate:         termination.Done(),
		ObservePanic: func(cause any, stack []byte) {
			f.recordFailure(fmt.Errorf("the event loop of server %s panicked: %v\n%s", s.Name, cause, stack))
		},
		Dial: func(dialContext context.Context, network, address string) (net.Conn, error) {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			if s.isOutOfPorts.Load() {
				return nil, syscall.EADDRNOTAVAIL
			}
			dialed, err := s.host.Dial(dialContext, network, address)
			if err == nil && slices.Contains(s.identity.Config.Nodes.Addresses, address) {
				dialed = newNodeConnection(ctx, dialed)
			}
			if err == nil && wrapConnection != nil {
				dialed = wrapConnection(dialed)
			}
			return dialed, err
		},
		Listen: func(address string) (net.Listener, error) {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			return s.host.Listen("tcp", address)
		},
	}
	if s.editOptions != nil {
		s.editOptions(&options)
	}
	s.process.Store(started)
	f.processes.Go(func() {
		defer close(started.exited)
		if err := server.Run(ctx, options); s.process.Load() == started && (err != nil || termination.Err() == nil) {
			f.recordFailure(fmt.Errorf("server %s exited: %w", s.Name, err))
		}
	})
	return nil
}

// WaitUntilReady polls the readiness endpoint.
func (s *Server) WaitUntilReady(timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if response, err := s.httpClient.Get(s.URL + "/readyz"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("server %s is not ready after %v", s.Name, timeout)
}

// Kill implements fault.Server.
func (s *Server) Kill() error {
	s.Crash()
	return nil
}

// CutPower stops the machine. Peers get no reset, unsynced writes are lost, and the next start is a new boot.
func (s *Server) CutPower() {
	s.stop("power loss", s.host.PowerOff, cloneSynced)
	s.bootID = 0
}

// Crash kills the process. Its connections are reset, and all its writes survive.
func (s *Server) Crash() { s.stop("crash", s.host.Crash, cloneWritten) }

// stop disconnects the host first, so that nothing is acknowledged that the cloned files lack.
func (s *Server) stop(cause string, disconnect func(), clone func(*vfs.MemFS) *vfs.MemFS) {
	stopped := s.process.Swap(nil)
	if stopped == nil {
		return
	}
	s.logger.Info("FAULT " + cause)
	s.host.Disconnect()
	s.marker = s.marker.Clone() // It precedes the files, which must have its position.
	s.files = clone(s.files)
	stopped.cancel()
	disconnect()
}

// Pause implements fault.Server.
func (s *Server) Pause() error {
	s.logger.Info("FAULT pause")
	s.host.Pause()
	return nil
}

// Resume implements fault.Server.
func (s *Server) Resume() error {
	s.logger.Info("FAULT resume")
	s.host.Resume()
	return nil
}

// WipeData implements fault.Server.
func (s *Server) WipeData() error {
	s.files = vfs.NewCrashableMem()
	return nil
}

// CopyData implements fault.Server.
func (s *Server) CopyData(copyID int) error {
	s.copies[copyID] = cloneWritten(s.files)
	return nil
}

// RestoreData implements fault.Server.
func (s *Server) RestoreData(copyID int) error {
	s.files = cloneWritten(s.copies[copyID])
	return nil
}

// SetClockOffset implements fault.Server. It steps the wall clock of a running process.
func (s *Server) SetClockOffset(offset time.Duration) error {
	s.wallOffset = offset
	if running := s.process.Load(); running != nil {
		running.clock.wallOffset.Store(int64(offset))
	}
	return nil
}

// SetSyncDelay sets how long each later fsync of the write-ahead log takes; see maxDelayedLogSize.
func (s *Server) SetSyncDelay(delay time.Duration) { s.disk.syncDelay.Store(int64(delay)) }

// SetReplicationRate makes the server apply bytesPerSecond of each peer on each of lanes, as a slow processor would. Zero ends the limit.
func (s *Server) SetReplicationRate(bytesPerSecond int, lanes ...federation.Lane) {
	for _, lane := range lanes {
		if bytesPerSecond == 0 {
			s.replicationRates.Delete(lane)
		} else {
			s.replicationRates.Store(lane, bytesPerSecond)
		}
	}
}

func (s *Server) delayReplication(ctx context.Context, lane federation.Lane, size int) {
	for remaining := time.Duration(size) * time.Second; remaining > 0 && ctx.Err() == nil; {
		rate, isLimited := s.replicationRates.Load(lane)
		if !isLimited {
			return
		}
		bytesPerSecond := time.Duration(rate.(int))
		step := min(remaining/bytesPerSecond+1, 10*pollInterval)
		time.Sleep(step)
		remaining -= step * bytesPerSecond
	}
}

// CountWrites returns how many writes the server has made to its disk.
func (s *Server) CountWrites() int64 { return s.disk.writeCount.Load() }

// SetWriteError makes every write to the disk fail with err, or work again if err is nil.
func (s *Server) SetWriteError(err error) {
	if err == nil {
		s.disk.writeError.Store(nil)
	} else {
		s.disk.writeError.Store(&err)
	}
}

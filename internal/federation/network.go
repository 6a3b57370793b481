// Package federation keeps authenticated links between servers.
//
// A Network has at most one Link with each peer, and keeps it up while either side requires it:
// directly if that works, and otherwise through a third server that cannot read it. A Link carries
// prioritized lanes of dated messages. The Network also spreads the newest directory. It knows
// nothing about rooms. README.md has the protocol.
package federation

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/admission"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/scrape"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Options configures a Network.
type Options struct {
	ServerName string
	// Version is the release that peers display.
	Version string
	// InstanceID must be equal for the processes that ensure by other means that only one of them serves. Zero draws a random one.
	InstanceID uint64
	// PreviousIncarnation is zero, or the GetIncarnation of the leader that this one has replaced.
	PreviousIncarnation uint64
	// GetLogEpoch, if set, returns a positive number that each restore of the log raises. It must not block.
	GetLogEpoch func() uint64
	// GetSigningKeys returns the keys of this server. It is called again whenever the directory names
	// a current key that is not loaded, so it should reread the key file.
	GetSigningKeys func() []ed25519.PrivateKey
	Directory      *directory.Holder
	Handler        Handler
	// KeyNetwork, if set, gets the key links that arrive at the listener.
	KeyNetwork *KeyNetwork
	// TakeSocket, if set, returns a socket to the server name that was dialled in advance for a link, or nil.
	TakeSocket func(ctx context.Context, name string) net.Conn
	// ConfirmLeadership is set on a server of several nodes, and must succeed in each handshake. A deposed leader's would replace its successor's link.
	ConfirmLeadership func() error
	// AddressOverrides replaces the directory's addresses of a peer. Spaces separate several.
	AddressOverrides map[string]string

	// Clock and Dial default to those of the operating system.
	Clock clock.Clock
	Dial  func(ctx context.Context, network, address string) (net.Conn, error)
	// ElapsedSource, if set, learns the downtime of a reboot from the peers.
	ElapsedSource *elapsed.Source
	// HandleLapseReport, if set, applies the report of a node of the server peerName. It may block.
	HandleLapseReport func(peerName string, report *pb.LapseReport) error
	// PeerBoots, if set, has the measurements of earlier runs.
	PeerBoots *elapsed.PeerBoots
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Network is the set of links of one server. It is safe for concurrent use.
type Network struct {
	options Options
	// carriesOnlyKeys is set for the Network of a KeyNetwork.
	carriesOnlyKeys bool
	// incarnation tells peers that this server restarted.
	incarnation            uint64
	identity               atomic.Pointer[identity]
	directoryReadSemaphore chan struct{}
	// lapseRelaySemaphore has a token for each relayed path of a lapse report.
	lapseRelaySemaphore chan struct{}
	counters            networkCounters
	// goroutines holds everything that Run waits for.
	goroutines sync.WaitGroup

	// mutex guards the fields below and every peer. It is never held across I/O or a Handler call.
	mutex sync.Mutex
	// ctx is nil unless Run is running. No goroutine starts while it is nil.
	ctx   context.Context
	peers map[string]*peer
	// knownDirectory is the directory whose servers all have an entry in peers.
	knownDirectory *directory.Directory
	handshakes     admission.HandshakeLimiter
	relays         map[*relay]struct{}
	lastLinkNumber uint64
	// relayTargets are the peers that the latest queries named, sorted.
	relayTargets         []string
	lastDirectoryProbeAt clock.Time
	// stop ends Run.
	stop context.CancelFunc
	// isDuplicate is set by a proof against this instance. provenDuplicateID is the last instance that this one signed against.
	isDuplicate       bool
	provenDuplicateID uint64
	provenDuplicateAt clock.Time
}

// New returns a Network that does nothing until Run.
func New(options Options) *Network {
	options.Clock = cmp.Or[clock.Clock](options.Clock, clock.System{})
	if options.Dial == nil {
		options.Dial = (&net.Dialer{}).DialContext
	}
	if options.GetLogEpoch == nil {
		options.GetLogEpoch = func() uint64 { return 0 }
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.ElapsedSource = cmp.Or(options.ElapsedSource, elapsed.NewSource(elapsed.Boot{}))
	if options.PeerBoots == nil {
		options.PeerBoots, _ = elapsed.NewPeerBoots(options.ElapsedSource, nil, options.Clock.Now()) // Only decoding fails.
	}
	incarnation := rand.Uint64()
	options.InstanceID = cmp.Or(options.InstanceID, incarnation)
	return &Network{
		stop:                   func() {},
		options:                options,
		incarnation:            incarnation,
		directoryReadSemaphore: make(chan struct{}, maxDirectoryReadCount),
		lapseRelaySemaphore:    make(chan struct{}, maxLapseRelayCount),
		peers:                  map[string]*peer{},
		relays:                 map[*relay]struct{}{},
		lastLinkNumber:         incarnation >> 1, // A number from an earlier run then matches none of this one.
	}
}

// Run serves listener and keeps links until ctx ends, and then returns nil, or until ErrDuplicateInstance. It
// closes listener, and returns after the last HandleLinkDown. It may be called once.
func (n *Network) Run(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	if n.options.Registerer != nil {
		n.options.Registerer.MustRegister(scrape.Collector(n.collectMetrics))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.mutex.Lock()
	n.ctx, n.stop = ctx, cancel
	n.mutex.Unlock()

	var acceptErr error
	n.goroutines.Go(func() {
		defer cancel()
		acceptErr = n.acceptSockets(ctx, listener)
	})
	n.runTimers(ctx)

	listener.Close()
	n.mutex.Lock()
	n.ctx = nil
	for _, p := range n.peers {
		if p.session != nil {
			p.session.Close(errStopping)
		}
	}
	n.mutex.Unlock()
	n.goroutines.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDuplicate {
		return ErrDuplicateInstance
	}
	return acceptErr
}

// Require keeps a link with the server name up until release is called. Calls are counted. It never
// blocks, and never calls the Handler itself.
func (n *Network) Require(name string) (release func()) {
	if name == n.options.ServerName {
		return func() {}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.ensurePeer(name)
	p.requireCount++
	if p.requireCount == 1 {
		n.startDials(p, n.options.Clock.Now())
	}
	return sync.OnceFunc(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		p.requireCount--
		if p.requireCount == 0 && p.session == nil && errors.Is(p.directoryErr, directory.ErrUnknownServer) {
			delete(n.peers, name) // Names come from users, so unlisted ones must not accumulate.
		}
	})
}

// GetIncarnation returns the random number by which peers know this Network.
func (n *Network) GetIncarnation() uint64 { return n.incarnation }

// HasOtherNodes reports whether the latest link with the server name was to one of several nodes.
func (n *Network) HasOtherNodes(name string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.peers[name] != nil && n.peers[name].hasOtherNodes
}

func (n *Network) acceptSockets(ctx context.Context, listener net.Listener) error {
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			handshakeCtx, finish := n.admitHandshake(ctx)
			n.goroutines.Go(func() {
				defer finish()
				if err := n.serveSocket(handshakeCtx, socket); err != nil && !errors.Is(err, errDuplicate) {
					n.counters.failedHandshakeCount.Add(1)
					n.options.Logger.Debug("inbound federation handshake failed", "address", socket.RemoteAddr(), "error", explainFailure(handshakeCtx, err))
				}
			})
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept federation connection: %w", err)
		default: // For example, the process is out of file descriptors.
			n.options.Logger.Warn("cannot accept federation connection", "error", err)
			_ = n.options.Clock.Sleep(ctx, tickInterval)
		}
	}
	return nil
}

// runTimers drives the timers of all peers from one goroutine, so an idle link has none of its own.
func (n *Network) runTimers(ctx context.Context) {
	previous := n.options.Clock.Now()
	for {
		n.mutex.Lock()
		now := n.options.Clock.Now()
		hasStalled := now.Sub(previous) > tickInterval+stallThreshold
		current := n.refreshPeers()
		for _, p := range n.peers {
			n.checkSession(p, current, now, hasStalled)
		}
		n.searchRelays(now)
		for _, p := range n.peers {
			n.answerRelayQueries(p, now)
			n.startDials(p, now)
		}
		n.propagateDirectory(current, now)
		n.mutex.Unlock()

		previous = now
		if clock.WaitForTick(ctx, n.options.Clock, tickInterval) != nil {
			return
		}
	}
}

// refreshPeers applies a new directory to n.peers and n.relays, and returns the current one.
func (n *Network) refreshPeers() *directory.Directory {
	current := n.options.Directory.Get()
	if current == n.knownDirectory {
		return current
	}
	isChange := n.knownDirectory != nil
	n.knownDirectory = current
	for _, server := range current.ListServers() {
		if server.Name != n.options.ServerName {
			n.ensurePeer(server.Name)
		}
	}
	for _, p := range n.peers {
		_, p.directoryErr = current.GetActiveServer(p.name)
		p.needsDirectory = isChange
		if isChange {
			p.direct.lastStartedAt = 0 // The change may have removed the cause of a failure.
		}
	}
	for r := range n.relays {
		if r.source.directoryErr != nil || r.target.directoryErr != nil {
			r.cancel()
		}
	}
	if isChange {
		n.options.Logger.Info("directory changed", "version", current.GetVersion())
	}
	return current
}

package replication

import (
	"crypto/ed25519"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Options are the dependencies of a Machine.
type Options struct {
	ServerName  string
	Incarnation event.Incarnation
	StartedAt   clock.Time
	// ServerStartedAt precedes StartedAt after a failover. The store may lack events that arrived before it.
	ServerStartedAt clock.Time
	// CreatedAt is the time of the call of New. It precedes both start times after an early election (journal/decisions/failures/early-vote.md).
	CreatedAt clock.Time
	// TickInterval is the time between two calls of Tick.
	TickInterval  time.Duration
	GetSigningKey func() ed25519.PrivateKey
	GetWallTime   func() time.Time
	Directory     Directory
	// GetQueuedSize returns the bytes that wait on the events lane of a peer's link.
	GetQueuedSize func(*Peer) int
	// GetEventAllowance returns how many more bytes on that lane the peer can apply in time.
	GetEventAllowance func(*Peer) int
	// IsBehind reports whether this server has more work than it can do in time, or is late with the messages of p.
	IsBehind func(p *Peer) bool
	// HasKnownLoss reports whether there is evidence that the store lacks writes from before ServerStartedAt.
	HasKnownLoss func() bool
}

// Directory knows the servers of the federation. An active one is listed and not revoked.
type Directory interface {
	IsActive(serverName string) bool
	ListActive() []string
}

// History reads the stored events of one room and its control graph. If the store fails, it returns zero values.
type History interface {
	HasEvent(*event.Event) bool
	// ReadStream returns about sizeLimit bytes of the events after a sequence number, and their size.
	ReadStream(read event.Stream, after uint64, sizeLimit int) ([]*pb.SignedEvent, int)
	ReadLiveEntry(event.MembershipID) *pb.SignedEvent

	IsCreated() bool
	// WasAdmitted reports whether a user of the server has ever joined.
	WasAdmitted(serverName string) bool
	// FindReadLimit returns the last of Ready.ReadLimits for the server.
	FindReadLimit(serverName string) stream.ReadLimit
	// ReadReadableRange returns a lower bound of the server's read limit, which outlasts a restore.
	ReadReadableRange(serverName string) map[event.Stream]uint64
	// BuildExitFilter returns which call events may precede the exit of the server's last user, and the work that this took, in events.
	BuildExitFilter(serverName string) (mayPrecedeExit func(*event.Event) bool, cost int)
	// IsSuspended reports whether the server has exceeded its quota of control events.
	IsSuspended(serverName string) bool
	// CheckBootstrap authorises the join of userID for a server that bootstraps the room. If isWaiting, ResumeBootstrappingPeers follows.
	CheckBootstrap(userID string) (isWaiting bool, err error)
	HasModerator(serverName string) bool
	// ListFetchMarkers returns the fetch_markers of a summary.
	ListFetchMarkers(includesUsers bool) []*pb.FetchMarker
	HasMissingParents() bool
	ListMissingParents(serverName string, countLimit int) [][]byte
	// IsResolving reports whether stored events are still being attached.
	IsResolving() bool
	// GetBootstrapProgress is called once the store has the source's control events.
	GetBootstrapProgress(userID string, isOverdue bool) BootstrapProgress
}

// Ready is the effects of the inputs since the last call of Machine.Ready. Frames are taken separately, at a finalisation.
type Ready struct {
	// Positions are stored. Their digests have been computed again.
	Positions []RoomPosition
	// ReadLimits are stored.
	ReadLimits []OriginReadLimit
	// HistoryPages are sent on the history lane, once the open batch is durable.
	HistoryPages []Outgoing
	// Restrictions are sent on the restrictions lane likewise.
	Restrictions []Outgoing
	// LinkChanges has the peers whose NeedsLink may have changed.
	LinkChanges []*Peer
	// Charges has the work that each peer has caused, by which the owner delays that peer's next messages.
	Charges []Charge
	// Bootstraps has the results of BootstrapRoom.
	Bootstraps []BootstrapResult
	// HasLostRoom is set if a peer has events of this server in a room that the disk lacks.
	HasLostRoom bool
	// DisagreementCount counts the summaries with the same events and another roster.
	DisagreementCount int
}

// RoomPosition is a position to store.
type RoomPosition struct {
	Room     *Room
	Position *stream.Position
}

// OriginReadLimit is a read limit to store.
type OriginReadLimit struct {
	Reader *Origin
	Limit  stream.ReadLimit
}

// Outgoing is encoded frames for one peer.
type Outgoing struct {
	Peer   *Peer
	Frames [][]byte
}

// Charge counts the events that were read for a peer.
type Charge struct {
	Peer       *Peer
	EventCount int
}

// Machine is the replication of one run of a server. It is not safe for concurrent use.
type Machine struct {
	options Options
	now     clock.Time
	// ready is nil while there is no effect.
	ready *Ready
	// hasReplayed is set once the mirrors have been replayed. No watermark is stated and no event is fetched before that.
	hasReplayed bool

	// peers includes self, whose renewals need no link.
	peers map[string]*Peer
	self  *Peer
	// busyPeers have frames for the next TakeFrames.
	busyPeers []*Peer
	skipped   skippedRenewals
	pacer     pacer

	// dirtyRooms have work for the next finalisation, and timedRooms may have work for a later tick.
	dirtyRooms []*Room
	timedRooms map[*Room]struct{}
	// comparisons has the rooms whose compareAt is set, in its order.
	comparisons []*Room
	announcer   announcer

	nextRenewalAt, nextForwardingAt clock.Time
	refusalTimer                    refusalTimer
}

// New returns a Machine without rooms or links.
func New(options Options) *Machine {
	m := &Machine{options: options, peers: make(map[string]*Peer), timedRooms: make(map[*Room]struct{})}
	m.announcer = announcer{machine: m, searches: make(map[string]*Room)}
	m.pacer = pacer{getQueuedSize: options.GetQueuedSize, congestedPeers: make(map[*Peer]struct{}), getEventAllowance: options.GetEventAllowance, deferringPeers: make(map[*Peer]struct{})}
	m.refusalTimer = newRefusalTimer(options)
	m.self = m.EnsurePeer(options.ServerName)
	m.self.incarnation = options.Incarnation
	return m
}

// SetTime sets the time of the following inputs.
func (m *Machine) SetTime(now clock.Time) { m.now = now }

// MarkReplayed reports that the mirrors have been replayed.
func (m *Machine) MarkReplayed() { m.hasReplayed = true }

// Ready returns the pending effects, or nil if there are none.
func (m *Machine) Ready() *Ready {
	ready := m.ready
	m.ready = nil
	return ready
}

func (m *Machine) getEffects() *Ready {
	if m.ready == nil {
		m.ready = &Ready{}
	}
	return m.ready
}

// Tick runs the machine's timers.
func (m *Machine) Tick() {
	m.ExpireOrigins()
	m.announcer.startQueuedRounds()
	hashBudget := maxHashCostPerTick
	for r := range m.timedRooms {
		isHashing, isBootstrapping, isAwaitingParents := m.advanceDigests(r, &hashBudget), m.advanceBootstrap(r), m.advanceParentFetch(r)
		isFetching, isFetchingGrants, isForwarding := m.advanceFetch(r), GrantExchange{m}.advanceGrantFetch(r), m.advanceForwardedRenewals(r)
		if !isHashing && !isBootstrapping && !isAwaitingParents && !isFetching && !isFetchingGrants && !isForwarding {
			delete(m.timedRooms, r)
		}
	}
	m.refusalTimer.requestForwardedRenewals(m)
	if m.now >= m.nextForwardingAt {
		m.nextForwardingAt = m.now.Add(comparisonInterval)
		m.scheduleForwarding()
	}
}

func (m *Machine) scheduleTick(r *Room) { m.timedRooms[r] = struct{}{} }

// ListDirtyRooms returns the rooms whose rosters or exchanges have changed since ClearDirtyRooms.
func (m *Machine) ListDirtyRooms() []*Room { return m.dirtyRooms }

// ClearDirtyRooms must be called after ReplicateRoom has been called for each dirty room.
func (m *Machine) ClearDirtyRooms() {
	for _, r := range m.dirtyRooms {
		r.isDirty = false
	}
	clear(m.dirtyRooms)
	m.dirtyRooms = m.dirtyRooms[:0]
}

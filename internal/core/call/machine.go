package call

import (
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/lease"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrBusy matches the owner's errors for a room that is being loaded or resolved. The owner calls ResumeJoins when
// the room is available again.
var ErrBusy = errors.New("the room is busy")

// Options are the dependencies of a Machine.
type Options struct {
	ServerName string
	StartedAt  clock.Time
	Limits     admission.Limits
	Host       Host
	Recovery   Recovery
	// PendingRemovals is what the store has from SetRemovalPending.
	PendingRemovals []*pb.PendingRemoval
	// HasSkippedGrace is what the store has from StoreSkippedGrace.
	HasSkippedGrace bool
	// IsProbed is nil, or reports whether a RecordProbe still prolongs the grace period of a device.
	IsProbed func(userID, deviceID string) bool
	// InheritedLeases is the previous leader's after a failover, and otherwise nil.
	InheritedLeases *pb.LeaseUpdate
	// LeaseReplica is nil, or replaces the list in InheritedLeases.
	LeaseReplica LeaseReplica
	Deferred     DeferredRooms
}

// Host gives a Machine access to the server's state outside its rooms. If the store fails, it returns zero values.
type Host interface {
	// CheckReady fails unless the server accepts joins.
	CheckReady() error
	// CheckLoad fails while the disk is behind.
	CheckLoad() error
	// CheckAccess fails for a suspended user and a revoked device.
	CheckAccess(userID, deviceID string) error
	// FindRoom returns nil if the store has no event of the room. It fails only with ErrBusy.
	FindRoom(roomID string) (*Room, error)
	// FindSponsor returns the creator of the link of a local guest, and "" for an account.
	FindSponsor(roomID, userID string) string
	FindLocalTombstone(event.MembershipID) *pb.LocalTombstone
	// FindExpiry returns a message that the caller must not change.
	FindExpiry(deviceKey []byte) *pb.Expiry
	FindJoinRecord(event.MembershipID) *pb.JoinRecord
	FindLastRemoval(key event.MembershipID) *pb.LastRemoval
	// ComputeDepartureProof returns a MAC of a membership's ID prefix and its leave's reason, which is the same in every
	// run. The bits of DepartureReasonMask are the reason.
	ComputeDepartureProof(prefix uint64, reason pb.LeaveReason) uint64
	// GetElapsedTime returns the reading of the elapsed clock at a time of this run.
	GetElapsedTime(clock.Time) elapsed.Time
	// GetGapEnd is that of the elapsed clock.
	GetGapEnd() elapsed.Time
	// MayFollowOutage is that of the elapsed clock.
	MayFollowOutage(time.Duration) bool
	// GetWallTime returns the calendar time, which orders nothing by itself.
	GetWallTime() time.Time
	// GetLogStatus reports whether the server knows yet if its disk has lost events, and if so, whether the disk
	// is intact.
	GetLogStatus() (isKnown, isIntact bool)
}

// Recovery is the queries of package recovery that decide about the memberships of earlier runs.
type Recovery interface {
	HasReplayed() bool
	IsRenewing() bool
	IsServing() bool
	HasLostEvents() bool
	HasDecidedMemberships() bool
	MayRecoverLostEvents(now clock.Time) bool
	IsLeaseProven(keepAliveAt clock.Time) bool
	MayLackJoin(keepAliveAt, now clock.Time) bool
	HasEntryExpired(now clock.Time, absence roster.Absence) bool
	IsReturnedRenewalValid(now clock.Time) bool
	GetGraceStartTime() clock.Time
	GetGraceEndTime() clock.Time
	GetHoldEndTime() clock.Time
	IsGraceAfterFailovers() bool
}

// Machine is the calls of one run of a server. It is not safe for concurrent use.
type Machine struct {
	// CallCounter follows the rosters of the registered rooms.
	CallCounter roster.CallCounter

	options  Options
	host     Host
	recovery Recovery
	now      clock.Time
	effects  []Effect

	rooms map[string]*Room
	edges map[*Edge]struct{}
	// roomUpdates is what the open batch tells every edge.
	roomUpdates  []*pb.RoomUpdate
	sessionCount uint64

	// queue has the joins in the states joinQueued and joinBootstrapped, in order.
	queue []*Join
	// parked has the joins in the states joinParked and joinRetained, at most one for each membership.
	parked map[event.MembershipID]*Join
	// parkedByRoom has them by room ID. deferredJoins has, by room ID, those in the state joinDeferred and some that have left it.
	parkedByRoom  map[string]map[event.MembershipID]*Join
	deferredJoins map[string][]*Join

	memberships   map[event.MembershipID]*membership
	membershipsOf map[string][]*membership
	// sponsoredCounts has the memberships of guests, by Host.FindSponsor.
	sponsoredCounts map[string]int
	// sessionsOf has the open sessions by user ID.
	sessionsOf map[string][]*session
	leases     lease.Table[*membership]
	leaseReplication
	// absences has the rooms with a membership that holds no running lease.
	absences map[*Room]*roomAbsences
	// resumesDelayedAt is the last ResumesDelayed.
	resumesDelayedAt clock.Time
	graceCounter     graceCounter
	// nextSilenceCheckAt is the next run of markSilence.
	nextSilenceCheckAt clock.Time
	// awaitingLogStatus has the resumed memberships that wait for evidence of a disk loss.
	awaitingLogStatus []*membership

	// reportedDepartures has the reason in each report's proof. It is nil once recovery is over.
	// loadReports has each load that began before that.
	reportedDepartures map[departure]pb.LeaveReason
	loadReports        map[string]map[departureReport]bool
	loadReportCount    int

	// pendingRemovals has, by room ID, the removals that the resolved state has yet to accept. They are stored too.
	pendingRemovals map[string][]*pb.PendingRemoval
	// committedID is the membership whose first entry is being committed, or zero. The store has no record of it.
	committedID event.MembershipID

	// unjoinedLeaveCounts counts by user the leaves without a join, until unjoinedLeavesResetAt.
	unjoinedLeaveCounts   map[string]int
	unjoinedLeavesResetAt clock.Time
}

// New returns a Machine without rooms or edges.
func New(options Options) *Machine {
	m := &Machine{
		options: options, host: options.Host, recovery: options.Recovery,
		graceCounter:        graceCounter{hasSkippedGrace: options.HasSkippedGrace},
		rooms:               make(map[string]*Room),
		edges:               make(map[*Edge]struct{}),
		parked:              make(map[event.MembershipID]*Join),
		parkedByRoom:        make(map[string]map[event.MembershipID]*Join),
		deferredJoins:       make(map[string][]*Join),
		memberships:         make(map[event.MembershipID]*membership),
		sessionsOf:          make(map[string][]*session),
		sponsoredCounts:     make(map[string]int),
		membershipsOf:       make(map[string][]*membership),
		absences:            make(map[*Room]*roomAbsences),
		reportedDepartures:  make(map[departure]pb.LeaveReason),
		loadReports:         make(map[string]map[departureReport]bool),
		unjoinedLeaveCounts: make(map[string]int),
	}
	m.pendingRemovals = make(map[string][]*pb.PendingRemoval)
	for _, stored := range options.PendingRemovals {
		m.pendingRemovals[stored.RoomId] = append(m.pendingRemovals[stored.RoomId], stored)
	}
	if options.LeaseReplica != nil {
		count := options.LeaseReplica.CountLeases()
		m.memberships, m.membershipsOf = make(map[event.MembershipID]*membership, count), make(map[string][]*membership, count)
		m.sessionsOf = make(map[string][]*session, count)
	}
	m.inheritLeases(options.InheritedLeases)
	m.options.InheritedLeases = nil // It has an element for each membership.
	return m
}

// SetTime sets the time of the following inputs.
func (m *Machine) SetTime(now clock.Time) { m.now = now }

// Ready returns the next effects, or nothing if the machine waits for an input. A queued join advances only once
// the earlier effects have been executed, so its checks see every earlier join.
func (m *Machine) Ready() (effects []Effect) {
	for len(m.effects) == 0 && len(m.queue) > 0 {
		next := m.queue[0]
		m.queue[0], m.queue = nil, m.queue[1:]
		m.advanceJoin(next)
	}
	effects, m.effects = m.effects, nil
	return effects
}

func (m *Machine) addEffect(effect Effect) { m.effects = append(m.effects, effect) }

// Tick runs the machine's timers, except for leases, which FireLeases checks at each finalisation.
func (m *Machine) Tick() {
	if m.now >= m.unjoinedLeavesResetAt {
		// A new map, because a cleared map keeps the capacity of its largest burst.
		m.unjoinedLeaveCounts, m.unjoinedLeavesResetAt = make(map[string]int), m.now.Add(unjoinedLeavePeriod)
	}
	m.expireParkedJoins()
	m.countGrace()
	m.markSilence()
}

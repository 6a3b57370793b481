package check

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// CallOptions configures the checker of one call.
type CallOptions struct {
	// Name identifies the call in examples.
	Name     string
	Timeline *Timeline
	// CreatorServer creates the room and issues the bans.
	CreatorServer int
	// Servers are those of the call's devices.
	Servers []int
	// MeasureFrom is where the figures start. Promises are checked from time 0.
	MeasureFrom time.Duration
	// ListWindows, unless nil, names the windows whose figures include an action at a time.
	ListWindows func(at time.Duration) []string
	// FramesEnd, unless zero, is when frames stop. Only they show whether a sender is muted.
	FramesEnd time.Duration
	// HasMediaDelay is set if frames are held back. One that then takes over maxMediaDelay need not decrypt.
	HasMediaDelay bool
	// HasSummaries is set if a device may call RecordSummaryCount.
	HasSummaries bool
	// ObserveJoin, unless nil, gets each complete join that the figures include. It must not call the checker.
	ObserveJoin func(JoinTrace)
}

// Call checks one call.
type Call struct {
	options    CallOptions
	timeline   *Timeline
	violations violationLog
	nodeLosses intervalSet

	// These are written under mutex and read without it. A published slice's elements never change.
	membershipsByID membershipTable
	memberships     atomic.Pointer[[]*membership]
	// members holds every current membership, and ended ones until the next compaction.
	members atomic.Pointer[[]*membership]
	// senders holds every membership that joined as a sender or has spoken.
	senders           atomic.Pointer[[]*membership]
	settlementVersion atomic.Uint64
	// settled is the cache of listSettledMembers, and needs no lock.
	settled atomic.Pointer[settledSet]
	// silent is the cache of listSilentMembers, and needs no lock.
	silent atomic.Pointer[silentSet]
	// hasUnusableKey is set once RuleKeyUnusable is broken. Until then a decryption changes no join's figure.
	hasUnusableKey atomic.Bool

	// mutex guards the rest, and the fields of membership and Device that say so.
	mutex sync.Mutex
	// compactionSize is the length of members at which ended memberships are removed.
	compactionSize int
	devices        []*Device
	deviceSlab     slab[Device]
	membershipSlab slab[membership]
	users          map[string]*user
	servers        []*roomServer
	receipts       []receipt
	heals          []heal
	joinSamples    []joinSample
	pairs          pairSelector
	// finalReadAt is when the latest read of the final states began, or never.
	finalReadAt time.Duration
	// report collects the figures and checks that are not counted per device.
	report Report
}

// user is an account that has tried to join the call or has been banned.
type user struct {
	// memberships holds the latest membership of each of its devices.
	memberships []*membership
	// server is set while the user is known to be in the room.
	server                            *roomServer
	banRequestedAt, banAcknowledgedAt time.Duration
	// sightings has the servers' removals of its memberships for the ban.
	sightings []banSighting
	// lastBan is the latest answer that the ban is in force, saved or not, and banAcknowledgedAt the first.
	// Its eventID is that of an earlier one if it repeats that.
	lastBan receipt
}

// receipt is an acknowledged event.
type receipt struct {
	at      time.Duration
	server  int
	eventID string
	// copyCount is how many mirrors had the event at the receipt.
	copyCount int
	subject   *membership // nil for a control event
	// isLeave is set if the event is the hang-up of subject.
	isLeave bool
	// sightedAt is when a roster first showed the event before the receipt, or never. It is no earlier
	// than the connection that carried the receipt.
	sightedAt time.Duration
}

// NewCall returns the checker of a call whose room exists, or is about to be created.
func NewCall(options CallOptions) *Call {
	options.FramesEnd = cmp.Or(options.FramesEnd, never)
	c := &Call{options: options, timeline: options.Timeline, users: map[string]*user{}, finalReadAt: never}
	c.violations.call, c.nodeLosses = c, listNodeLosses(c.timeline, options.Servers)
	c.pairs.call = c
	c.report.Checks = map[Promise]int64{}
	c.memberships.Store(new([]*membership))
	c.members.Store(new([]*membership))
	c.senders.Store(new([]*membership))
	creator := c.getServer(options.CreatorServer)
	creator.userCount, creator.enteredAt = 1, always
	c.heals = listHeals(c.timeline)
	return c
}

// RecordReceipt records an acknowledged event for which there is no other method, such as the
// room's creation.
func (c *Call) RecordReceipt(now time.Duration, server int, acknowledgement *pb.Receipt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addReceipt(now, server, acknowledgement, countStatedCopies(acknowledgement, 1), nil, never)
}

// RecordBanRequest must precede the request.
func (c *Call) RecordBanRequest(now time.Duration, userID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	banned := c.getUser(userID)
	banned.banRequestedAt = min(banned.banRequestedAt, now)
	for _, m := range banned.memberships {
		m.banRequestedAt.storeMin(now)
		m.dismiss(now, "ban requested")
		c.abortEntry(m.home)
	}
	if server := banned.server; server != nil {
		if server.userCount == 1 {
			c.checkAllViews(now)
			server.hasExited = true
		}
		server.userCount--
		banned.server = nil
	}
}

// RecordBanReceipt records the success of a ban on the creator's server. That promises a write quorum, whatever the receipt says.
func (c *Call) RecordBanReceipt(now time.Duration, userID string, acknowledgement *pb.Receipt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	banned, creator := c.getUser(userID), c.options.CreatorServer
	writeQuorum := c.timeline.servers[creator].writeQuorum
	c.checkMirroring(now, creator, acknowledgement, true, nil, banned.banRequestedAt, banned.banRequestedAt)
	if !acknowledgement.GetIsMirrored() && writeQuorum > 0 {
		c.violations.add(RuleUnsavedSuccess, now, nil, "server %d answered the ban of %s as a success with is_mirrored false", creator, userID)
	}
	banned.recordBanAnswer(c, now, acknowledgement, writeQuorum)
}

// RecordUnsavedBan records the answer that a ban is in force on the creator's server, and not saved yet.
func (c *Call) RecordUnsavedBan(now time.Duration, userID string, acknowledgement *pb.Receipt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	banned := c.getUser(userID)
	banned.recordBanAnswer(c, now, acknowledgement, c.checkMirroring(now, c.options.CreatorServer, acknowledgement, true, nil, banned.banRequestedAt, banned.banRequestedAt))
}

// recordBanAnswer starts P4's limit, and requires the ban's event. A repetition names no event, and confirms that of the previous answer,
// unless the server has lost its disk in between.
func (u *user) recordBanAnswer(c *Call, now time.Duration, acknowledgement *pb.Receipt, copyCount int) {
	creator, previous := c.options.CreatorServer, u.lastBan
	u.lastBan = receipt{at: now, server: creator, eventID: string(acknowledgement.GetEventId()), copyCount: copyCount, sightedAt: never}
	isRepetition := u.lastBan.eventID == ""
	if isRepetition && len(c.timeline.listDiskLosses(creator, previous.at, now)) == 0 {
		u.lastBan.eventID, u.lastBan.copyCount = previous.eventID, max(copyCount, previous.copyCount)
	}
	if u.lastBan.eventID != "" && (!isRepetition || copyCount > previous.copyCount) {
		c.receipts = append(c.receipts, u.lastBan)
	}
	u.banAcknowledgedAt = min(u.banAcknowledgedAt, now)
	for _, m := range u.memberships {
		if m.leftAt.load() >= u.banRequestedAt {
			m.banAcknowledgedAt.storeMin(now)
		}
	}
}

// ListServers lists the servers that are in the room. Finish needs the FinalState of each.
func (c *Call) ListServers() []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listRoomServers()
}

func (c *Call) listRoomServers() []int {
	var numbers []int
	for _, server := range c.servers {
		if server.isInRoom() {
			numbers = append(numbers, server.number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (c *Call) addReceipt(now time.Duration, server int, acknowledgement *pb.Receipt, copyCount int, subject *membership, sightedAt time.Duration) {
	if eventID := acknowledgement.GetEventId(); len(eventID) > 0 {
		c.receipts = append(c.receipts, receipt{now, server, string(eventID), copyCount, subject, subject != nil && subject.leaveAcknowledgedAt <= now, sightedAt})
	}
}

func (c *Call) getUser(userID string) *user {
	if c.users[userID] == nil {
		c.users[userID] = &user{banRequestedAt: never, banAcknowledgedAt: never, lastBan: receipt{at: never}}
	}
	return c.users[userID]
}

func (c *Call) findMembership(id MembershipID) *membership { return c.membershipsByID.find(id) }
func (c *Call) listMemberships() []*membership             { return *c.memberships.Load() }
func (c *Call) listMembers() []*membership                 { return *c.members.Load() }

// addMembership publishes m, and dismisses the previous membership of its device.
func (c *Call) addMembership(m *membership) {
	now, owner := m.requestedAt, c.getUser(m.device.userID)
	owner.memberships = slices.DeleteFunc(owner.memberships, func(previous *membership) bool {
		isReplaced := previous.device.deviceID == m.device.deviceID
		if isReplaced {
			previous.dismiss(now, "the device requested another join")
		}
		return isReplaced
	})
	owner.memberships = append(owner.memberships, m)
	if owner.banRequestedAt != never {
		m.dismiss(now, "the user was banned before the join")
		m.banRequestedAt.store(now)
		if owner.isBanInForce(c, now) {
			m.banAcknowledgedAt.store(max(owner.banAcknowledgedAt, now))
		}
		c.abortEntry(m.home)
	}
	c.admitJoin(m, now)

	members := c.listMembers()
	if len(members) >= c.compactionSize {
		members = slices.DeleteFunc(slices.Clone(members), func(other *membership) bool {
			return other.endedAt.load() < now
		})
		c.compactionSize = len(members) + len(members)/4 + 8
	}
	c.memberships.Store(new(append(c.listMemberships(), m)))
	c.members.Store(new(append(members, m)))
	if m.isSender {
		c.senders.Store(new(append(*c.senders.Load(), m)))
	}
	c.membershipsByID.addLast(c.listMemberships())
}

// abortEntry notes the ban of a user whose join is not acknowledged. If that user was to be its first,
// the server may enter the room and exit again before any acknowledgement.
func (c *Call) abortEntry(number int) {
	if server := c.getServer(number); !server.isInRoom() {
		server.hasExited = true
	}
}

// admitUser notes that m's user, and so its home server, is in the room.
func (c *Call) admitUser(m *membership, now time.Duration) {
	owner := c.getUser(m.device.userID)
	c.getServer(m.home).restoreEntry(now)
	if owner.server != nil || owner.banRequestedAt != never {
		return
	}
	owner.server = c.getServer(m.home)
	if !owner.server.isInRoom() {
		owner.server.enteredAt, owner.server.hasExited = now, false
	}
	owner.server.userCount++
}

// recordLeave dates m's leave by a sighting on the given server or on one of its devices.
func (c *Call) recordLeave(now time.Duration, m *membership, server int, reason pb.LeaveReason) {
	isUnrequestedModeration := isModeration(reason) && m.dismissedAt == never
	if isModeration(reason) && !isUnrequestedModeration {
		m.addBanSighting(now, server)
		if server != m.home && !c.timeline.getPath(server, m.home).settled.covers(now, now+replicationLimit) {
			return // A home server that cannot hear of the ban records no leave. The sighting still binds the senders that can.
		}
	}
	if m.leftAt.load() == never {
		if isUnrequestedModeration || m.isProtected(c.timeline, now) && !m.hasHadLongOutage(c.timeline, now, c.timeline.hasLostVoterDisk) {
			c.violations.add(RuleWrongfulLeave, now, m,
				"%v was removed with %v, as seen on server %d, although nobody asked for that and its last keep-alive was sent at %v",
				m, reason, server, seconds(m.keepAliveSentAt.load()))
		} else if now < m.endedAt.load() {
			c.checkForcedRejoin(now, m)
		}
		m.leaveReason = reason
	}
	m.leftAt.storeMin(now)
	m.endedAt.storeMin(now)
	c.invalidateSettledSet()
}

func (c *Call) isMeasured(at time.Duration) bool { return at >= c.options.MeasureFrom && at < never }

package keyroute

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
)

// Member is a roster entry as the call's devices know it.
type Member struct {
	// Handle is never reused within a Call.
	Handle uint32
	// Origin is the handle of the home server, whose name is OriginName.
	Origin       uint32
	OriginName   string
	MembershipID event.MembershipID
	IsSender     bool
}

type member struct {
	// Member and endpoint are guarded by Call.mutex.
	Member
	// endpoint is nil unless the member is local and attached.
	endpoint *Endpoint

	home    *peer
	prefix  uint64
	addedAt clock.Time
	limiter rateLimiter
}

// target is what splitting needs of a member. It is stored by value, because following a pointer
// for each of a bundle's recipients would miss the cache each time.
type target struct {
	member   *member
	home     *peer
	prefix   uint64
	origin   uint32
	isSender bool
}

// memberAddress names a member between servers.
type memberAddress struct {
	homeIndex int
	prefix    uint64
}

// Call routes the keys of one room.
type Call struct {
	router *Router
	roomID string

	// mutex guards table. Routing holds it for reading, for one message at a time.
	mutex sync.RWMutex
	table Table

	held      heldSet
	rotations rotationBatcher
}

// Table is a call's members and connections. It may be used only inside Call.Update.
type Table struct {
	call     *Call
	isClosed bool
	byHandle map[uint32]target
	byID     map[event.MembershipID]*member
	// localByPrefix has the members whose home is this server.
	localByPrefix map[uint64]*member
	// handlesByAddress resolves the members that a report names.
	handlesByAddress map[memberAddress]uint32
	// endpoints has every attached endpoint, also those whose membership is not in the roster.
	endpoints map[event.MembershipID]*Endpoint
	// lastAddedAt is the addedAt of the newest member.
	lastAddedAt clock.Time
	// released collects the held messages that the running Update has made routable.
	released []*heldMessage
}

func newCall(router *Router, roomID string) *Call {
	call := &Call{router: router, roomID: roomID}
	call.table = Table{
		call:             call,
		byHandle:         map[uint32]target{},
		byID:             map[event.MembershipID]*member{},
		localByPrefix:    map[uint64]*member{},
		handlesByAddress: map[memberAddress]uint32{},
		endpoints:        map[event.MembershipID]*Endpoint{},
	}
	return call
}

// Update runs change while nothing is routed in the call, and then routes the held messages that
// waited for it. change queues the matching roster messages too, so that no key overtakes its
// sender's entry and no answer to an entry overtakes the table. It must not block, or call a method
// of the Call or its endpoints. After Close, change still runs, and nothing is routed.
func (c *Call) Update(change func(table *Table)) {
	c.mutex.Lock()
	change(&c.table)
	released := c.table.released
	c.table.released = nil
	c.mutex.Unlock()
	for _, held := range released {
		held.release()
	}
}

// Close ends routing in the call.
func (c *Call) Close() {
	c.Update(func(table *Table) {
		table.isClosed = true
		for _, endpoint := range table.endpoints {
			table.detach(endpoint)
		}
	})
	c.router.mutex.Lock()
	defer c.router.mutex.Unlock()
	if c.router.calls[c.roomID] == c {
		delete(c.router.calls, c.roomID)
	}
}

// AddMember adds a member, or updates the one that has its membership ID.
func (t *Table) AddMember(entry Member) {
	added := t.byID[entry.MembershipID]
	if added == nil {
		router := t.call.router
		added = &member{home: router.getPeer(entry.OriginName), prefix: entry.MembershipID.GetPrefix(), addedAt: router.options.Clock.Now()}
		t.byID[entry.MembershipID], t.lastAddedAt = added, added.addedAt
	} else {
		delete(t.byHandle, added.Handle)
	}
	added.Member = entry
	t.byHandle[entry.Handle] = target{member: added, home: added.home, prefix: added.prefix, origin: entry.Origin, isSender: entry.IsSender}
	t.handlesByAddress[memberAddress{added.home.index, added.prefix}] = entry.Handle
	if added.home.isLocal {
		t.localByPrefix[added.prefix] = added
		added.endpoint = t.endpoints[entry.MembershipID]
	}
	t.releaseHeld(added)
}

// RemoveMember removes the member that has handle, if there is one.
func (t *Table) RemoveMember(handle uint32) {
	removed := t.byHandle[handle].member
	if removed == nil {
		return
	}
	delete(t.byHandle, handle)
	delete(t.byID, removed.MembershipID)
	delete(t.handlesByAddress, memberAddress{removed.home.index, removed.prefix})
	if t.localByPrefix[removed.prefix] == removed {
		delete(t.localByPrefix, removed.prefix)
	}
}

// Attach connects a local membership, and detaches its previous endpoint.
func (t *Table) Attach(membershipID event.MembershipID, connection Connection) *Endpoint {
	if previous := t.endpoints[membershipID]; previous != nil {
		t.detach(previous)
	}
	endpoint := &Endpoint{call: t.call, clock: t.call.router.options.Clock, membershipID: membershipID, connection: connection}
	endpoint.recordActivity()
	t.endpoints[membershipID] = endpoint
	if attached := t.byID[membershipID]; attached != nil && attached.home.isLocal {
		attached.endpoint = endpoint
		t.releaseHeld(attached)
	}
	return endpoint
}

func (t *Table) detach(endpoint *Endpoint) {
	if t.endpoints[endpoint.membershipID] != endpoint {
		return
	}
	delete(t.endpoints, endpoint.membershipID)
	if attached := t.byID[endpoint.membershipID]; attached != nil {
		attached.endpoint = nil
	}
	endpoint.markDetached()
}

// releaseHeld collects the messages that wait for changed to be added or attached.
func (t *Table) releaseHeld(changed *member) {
	if !changed.home.isLocal || changed.endpoint != nil {
		t.released = append(t.released, t.call.held.take(changed.prefix)...)
	}
}

func (t *Table) getFlushDelay() time.Duration { return GetFlushDelay(len(t.byHandle)) }

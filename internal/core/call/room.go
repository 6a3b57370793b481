package call

import (
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// RoomState reads one room's control graph and tombstones. If the store fails, it returns zero values.
type RoomState interface {
	admission.Members
	// GetGraph returns the control graph, which is valid until the next effect.
	GetGraph() Graph
	// FindLeave returns UNSPECIFIED unless the membership has a leave.
	FindLeave(event.MembershipID) (pb.LeaveReason, event.ID)
	// GetExclusion returns why the roster hides an entry, or UNSPECIFIED.
	GetExclusion(*roster.Entry) pb.LeaveReason
	// FindDenial returns why a user is outside the room, or nil.
	FindDenial(userID string) *pb.Denial
	// CheckOperation and RecordWait are those of roomsync.State. ResumeJoins follows a recorded wait within a bounded time.
	CheckOperation(roomsync.Operation, roomsync.Request) roomsync.Verdict
	RecordWait(roomsync.Operation)
	// CheckIdle returns ErrBusy while the resolved state may lack an acknowledged event.
	CheckIdle() error
	// IsResolving reports whether stored events are still being attached.
	IsResolving() bool
	// GetExpectedRemoteCount returns the members of other servers that a peer has counted while their entries are still
	// arriving, and otherwise 0.
	GetExpectedRemoteCount() int
	// GetAudience returns who may be shown the room's absent members.
	GetAudience(roster.Absence) roster.Audience
	// IsOmittedByPeers reports whether the other servers are known not to show a membership of an earlier run.
	IsOmittedByPeers(event.MembershipID) bool
	// WasShownByPeer reports whether another server has shown such a membership since this run's start.
	WasShownByPeer(event.MembershipID) bool
	// DescribeOrigins returns what a new edge is told of the room's servers.
	DescribeOrigins() []*pb.RoomOrigin
}

// Graph is the methods of room.Graph that a call needs.
type Graph interface {
	admission.Graph
	Has(event.ID) bool
	HasTakenEffect(event.ID) bool
	PrecedesEntry(id event.ID, parentIDs [][]byte) bool
	ListHeadIDs() [][]byte
	ListModerators() []string
	DescribeRoom() *pb.RoomDescription
	ListPrecedingEvents(userID string) [][]byte
	ListRevokedPrefixes(userID string) []uint64
	FindLastJoin(userID string) event.ID
}

// Room is the call of one loaded room.
type Room struct {
	ID     string
	roster *roster.Roster
	// own has this server's entries.
	own   *roster.Origin
	state RoomState
	// ChangeHand returns the hand_raised_at_us of entry after update. The owner sets it.
	ChangeHand func(entry *roster.Entry, update *pb.Update) (raisedAtUs int64, err error)
	// UndecidedEntries has the hidden entries of other servers that the previous leader may have shown. The owner sets it, and passes
	// a change to PublishRoom for each that it deletes.
	UndecidedEntries []*roster.Entry
	// RetainedEntries has the hidden entries of other servers that devices may have from before the start. The owner sets it before the
	// first PublishRoom, and passes a change for each that it deletes.
	RetainedEntries []*roster.Entry
	// bound has the joins in the state joinBound, and some that have left it.
	bound []*Join
	// holdEndsAt is zero, or the time until which the call may wait for its absent members before a device that
	// has resumed needs a new confirmation.
	holdEndsAt clock.Time
	// mayExcludeOwn is set when a membership may have to end.
	mayExcludeOwn, hasReportedDepartures bool
	// hasLoadedHeads is set while the room's heads are the loadedHeadIDs of a membership.
	hasLoadedHeads bool
	// HasPublishedState must be cleared when the result of Graph.DescribeRoom may have changed.
	HasPublishedState bool
	// publishedState is valid with HasPublishedState. A new edge gets it without a read of the graph's pages.
	publishedState *PublishedState
	// isPublished is set by the first PublishRoom.
	isPublished bool
}

// AddRoom registers a loaded room. The owner then calls AddMembership for each entry of own.
func (m *Machine) AddRoom(roomID string, members *roster.Roster, own *roster.Origin, state RoomState) *Room {
	r := &Room{ID: roomID, roster: members, own: own, state: state, mayExcludeOwn: true}
	m.rooms[roomID] = r
	m.CallCounter.AddRoster(members)
	resumeDeferredJoins(m, roomID)
	return r
}

// RemoveRoom unregisters a room, which must have no memberships.
func (m *Machine) RemoveRoom(r *Room) {
	delete(m.rooms, r.ID)
	m.CallCounter.RemoveRoster(r.roster)
	delete(m.absences, r)
	m.roomUpdates = append(m.roomUpdates, &pb.RoomUpdate{RoomId: r.ID, IsUnloaded: true})
}

// RecheckRoom makes the next finalisation end the memberships that the room's state excludes.
func (m *Machine) RecheckRoom(r *Room) {
	r.mayExcludeOwn = true
	m.markDirty(r)
}

// RecheckUser makes the next finalisation end the memberships of a user that Host.CheckAccess refuses.
func (m *Machine) RecheckUser(userID string) {
	for _, affected := range m.membershipsOf[userID] {
		m.RecheckRoom(affected.room)
	}
}

func (m *Machine) markDirty(r *Room) { m.addEffect(MarkDirty{r}) }

func (r *Room) getControl() *admission.Room {
	return &admission.Room{ID: r.ID, Graph: r.state.GetGraph(), Members: r.state}
}

// deferRefusal reports whether the state may be an intermediate one of a backlog, and then asks for ResumeJoins.
func (r *Room) deferRefusal() bool {
	isProvisional := r.state.CheckOperation(roomsync.RefuseJoin, roomsync.Request{}) != roomsync.Proceed
	if isProvisional {
		r.state.RecordWait(roomsync.RefuseJoin)
	}
	return isProvisional
}

// mayLackBans reports whether the resolved state may lack a ban, so that no device may get a snapshot.
func (r *Room) mayLackBans() bool {
	return r.state.CheckOperation(roomsync.UseState, roomsync.Request{}) != roomsync.Proceed
}

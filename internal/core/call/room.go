package call

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// RoomState reads one room's control graph and tombstones. If the store fails, it returns zero values.
type RoomState interface {
	// FindLeave returns UNSPECIFIED unless the membership has a leave.
	FindLeave(event.MembershipID) (pb.LeaveReason, event.ID)
	// GetMember returns the user's membership of the room, and the event that gave it.
	GetMember(userID string) (pb.RoomMembership, event.ID)
	GetCallEndDigest() uint64
	ListHeadIDs() [][]byte
	// ListEntryParents returns the control parents of the entry of a live membership, or nil.
	ListEntryParents(event.MembershipID) [][]byte
	// These order decisions against such parents; see the methods of room.Graph.
	HasAllEvents(eventIDs [][]byte) bool
	PrecedesEntry(id event.ID, parentIDs [][]byte) bool
	ListPrecedingEvents(userID string) [][]byte
	HasRoomExitAfter(userID string, parentIDs [][]byte) bool
	HasReplacedExitAfter(userID string, parentIDs [][]byte) bool
	FindOwnMemberEvent(userID string, beforeMs int64) []byte
	HasCallEndAfter(parentIDs [][]byte) bool
	HasUserRemovalAfter(userID string, targets, countMarkers []uint64, parentIDs [][]byte) bool
	// ListRevokedPrefixes returns the membership prefixes of the user's removals from the call that a resolution has dropped.
	ListRevokedPrefixes(userID string) []uint64
	// FindControlEvent reports whether the graph has an event, and whether the resolved state has it or a successor.
	FindControlEvent(event.ID) (isAttached, hasTakenEffect bool)
	// GetExclusion returns why the roster hides an entry, and GetModeration why a moderator's event ends a
	// membership of a joined user. Both return UNSPECIFIED otherwise.
	GetExclusion(*roster.Entry) pb.LeaveReason
	GetModeration(userID string, id event.MembershipID) pb.LeaveReason
	// GetAttachedModeration is GetModeration without the events that apply by a proof.
	GetAttachedModeration(userID string, id event.MembershipID) pb.LeaveReason
	// DeferDecision reports whether the state may be an intermediate one of a heal. ResumeJoins then follows within a bounded time.
	DeferDecision() bool
	// FindLastJoin returns the user's last join of the room, even if the resolved state has dropped or replaced it.
	FindLastJoin(userID string) event.ID
	// FindDenial returns why a user is outside the room, or nil.
	FindDenial(userID string) *pb.Denial
	// MayJoin is false only if a current copy of the room refuses the user.
	MayJoin(userID string) bool
	// CheckIdle returns ErrBusy while the resolved state may lack an acknowledged event.
	CheckIdle() error
	// IsResolving reports whether stored events are still being attached.
	IsResolving() bool
	// IsCatchingUp reports whether the resolved state may lack a ban, so that no device may get a snapshot.
	IsCatchingUp() bool
	// GetExpectedRemoteCount returns the members of other servers that a peer has counted while their entries are still
	// arriving, and otherwise 0.
	GetExpectedRemoteCount() int
	// GetAudience returns who may be shown the room's absent members.
	GetAudience(roster.Absence) roster.Audience
	// IsOmittedByPeers reports whether the other servers are known not to show a membership of an earlier run.
	IsOmittedByPeers(event.MembershipID) bool
	// DescribeOrigins returns what a new edge is told of the room's servers.
	DescribeOrigins() []*pb.RoomOrigin
}

// Room is the call of one loaded room.
type Room struct {
	ID     string
	roster *roster.Roster
	// own has this server's entries.
	own   *roster.Origin
	state RoomState
	// bound has the joins in the state joinBound, and some that have left it.
	bound []*Join
	// holdEndsAt is zero, or the time until which the call may wait for its absent members before a device that
	// has resumed needs a new confirmation.
	holdEndsAt clock.Time
	// mayExcludeOwn is set when a membership may have to end.
	mayExcludeOwn, hasReportedDepartures bool
	// hasLoadedHeads is set while the room's heads are the loadedHeadIDs of a membership.
	hasLoadedHeads bool
	// pendingRemovals have arrived, but the resolved state has yet to accept them. removals has the last accepted
	// one since the room was loaded, by computeRemovalKey.
	pendingRemovals []removal
	removals        map[event.MembershipID]removal
}

// AddRoom registers a loaded room. The owner then calls AddMembership for each entry of own.
func (m *Machine) AddRoom(roomID string, members *roster.Roster, own *roster.Origin, state RoomState) *Room {
	r := &Room{ID: roomID, roster: members, own: own, state: state, mayExcludeOwn: true}
	m.rooms[roomID] = r
	return r
}

// RemoveRoom unregisters a room, which must have no memberships.
func (m *Machine) RemoveRoom(r *Room) {
	delete(m.rooms, r.ID)
	delete(m.absences, r)
	m.roomUpdates = append(m.roomUpdates, &pb.RoomUpdate{RoomId: r.ID, IsUnloaded: true})
}

// RecheckRoom makes the next seal end the memberships that the room's state excludes.
func (m *Machine) RecheckRoom(r *Room) {
	r.mayExcludeOwn = true
	m.markDirty(r)
}

// RecheckUser makes the next seal end the memberships of a user that Host.CheckAccess refuses.
func (m *Machine) RecheckUser(userID string) {
	for _, affected := range m.membershipsOf[userID] {
		m.RecheckRoom(affected.room)
	}
}

func (m *Machine) markDirty(r *Room) { m.addEffect(MarkDirty{r}) }

package rooms

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Attendees admits users to the call of a room without a control event. room.Attendance has the rule.
type Attendees struct {
	room       *Room
	departures departureLog
	// lastLeaveAt is when a leave that no moderator caused last arrived, of any user. It is zero after the room's load.
	lastLeaveAt elapsed.Time
	// hasJoinedModerators is cleared by whatever can give JoinModerators work.
	hasJoinedModerators bool
}

func (a *Attendees) getAttendance() roomgraph.Attendance {
	return roomgraph.Attendance{Graph: a.room.GetState()}
}

// isEligible reports whether userID is an attendee who is admitted if its server user is, by the state or by an admission.
func (a *Attendees) isEligible(userID string) bool { return a.room.Admissions.isUserEligible(userID) }

// IsAdmitted reports whether userID is an attendee whose entries are shown.
func (a *Attendees) IsAdmitted(userID string) bool {
	return a.isEligible(userID) && a.hasServerUser(roomgraph.GetServerUserID(userID))
}

func (a *Attendees) hasServerUser(serverUserID string) bool {
	return a.room.GetState().GetMembership(serverUserID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN && !a.room.Control.HasWaitingExclusion(serverUserID)
}

// IsInRoom reports whether userID is joined, or is an admitted attendee.
func (r *Room) IsInRoom(userID string) bool {
	return r.Admissions.isMember(userID) || r.Attendees.IsAdmitted(userID)
}

// getRepresentative returns the user whose member events decide whether userID has been in the room without a break: the server
// user for an eligible attendee, and otherwise userID.
func (a *Attendees) getRepresentative(userID string) string {
	if a.isEligible(userID) {
		if serverUserID := roomgraph.GetServerUserID(userID); a.room.GetState().GetMembership(serverUserID) != pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED {
			return serverUserID
		}
	}
	return userID
}

// mayBeReadmitted reports whether userID is an attendee whom no ban or kick excludes, but only a lock.
func (a *Attendees) mayBeReadmitted(userID string) bool {
	serverUserID := roomgraph.GetServerUserID(userID)
	return a.getAttendance().IsAttendee(userID) &&
		(a.hasServerUser(serverUserID) || a.room.GetState().HasDroppedJoin(serverUserID) && !a.room.Control.HasWaitingExclusion(serverUserID))
}

// selectEnteringUser returns the user whose join takes userID into the call: the server user, or userID itself.
func (a *Attendees) selectEnteringUser(userID string) string {
	if admissions := &a.room.Admissions; admissions.mayEnter(userID) && (admissions.IsGuest(userID) || a.room.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED) {
		return roomgraph.GetServerUserID(userID)
	}
	return userID
}

// AdmitToCall precedes the entry of a local user. It commits the join of that user, or of the server user, if one is needed. An
// invited user accepts the invite.
func (a *Attendees) AdmitToCall(userID string, request roomsync.Request) error {
	r := a.room
	if err := cmp.Or(r.checkJoin(userID, request), r.GetSettings().CheckSupport(), r.Admissions.checkUnbannedGuest(userID)); err != nil {
		return err
	}
	if a.selectEnteringUser(userID) == userID {
		if r.Admissions.IsGuest(userID) {
			return r.AuthorizeJoin(userID)
		}
		_, err := r.commitJoin(userID)
		return err
	}
	if err := cmp.Or(r.checkWaitingExclusion(userID), r.checkSplit()); err != nil {
		return err
	}
	r.table.Calls.EndExcludedMembershipsOf(userID)
	return a.joinServerUser(request)
}

// EnterAsServer makes this server take part in a public room of version 4, and names no user. It does nothing in any other
// room, or if the server takes part already. It needs a current graph, as WithCurrentRoom gives.
func (r *Room) EnterAsServer() error {
	if state := r.GetState(); r.Own.IsParticipant || state.GetVersion() < event.RoomVersion4 || state.GetEnforcedJoinRule() != pb.JoinRule_JOIN_RULE_PUBLIC {
		return nil
	}
	return r.Attendees.joinServerUser(roomsync.Request{})
}

func (a *Attendees) joinServerUser(request roomsync.Request) error {
	serverUserID := event.FormatServerUserID(a.room.table.ServerName)
	if a.hasServerUser(serverUserID) {
		return nil
	}
	a.room.table.Calls.EndExcludedMemberships(a.room.Call) // The join would revive those that a kick of the server user ends.
	_, err := a.room.Join(serverUserID, request)
	return err
}

// observeLeave must precede the removal of entry, which may be nil, for reason. isHistory is set if the leave may be old.
func (a *Attendees) observeLeave(entry *roster.Entry, reason pb.LeaveReason, isHistory bool) {
	if !event.IsByModerator(reason) && entry != nil && !isHistory {
		a.lastLeaveAt = a.room.table.GetElapsedTime()
	}
	switch now := a.room.table.Now; {
	case isHistory || entry == nil || !entry.IsShown() && !event.IsByModerator(reason):
		a.departures.incompleteAt = now
	case a.getAttendance().IsAttendee(entry.UserID):
		a.departures.observed = append(a.departures.listObserved(), departure{entry.UserID, now, event.IsByModerator(reason)})
	}
}

// HasLeaveAfter reports whether a device of the call has hung up or lost its lease after since.
func (a *Attendees) HasLeaveAfter(since elapsed.Time) bool { return a.lastLeaveAt > since }

// listPresent yields the users of the entries that nothing excludes, shown or expired, and then those of the recent departures.
// A departure does not count for a user whom a moderator has recently removed.
func (a *Attendees) listPresent(yield func(userID string) bool) {
	isRemoved := make(map[string]bool)
	for entry := range a.room.Roster.ListEntries() {
		if a.room.Control.GetExclusion(entry.UserID, entry.ID) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			isRemoved[entry.UserID] = true
		} else if !entry.IsWithheld() && !yield(entry.UserID) {
			return
		}
	}
	departures := a.departures.listRecent()
	for _, recent := range departures {
		if recent.isByModerator {
			isRemoved[recent.userID] = true
		}
	}
	for _, recent := range departures {
		if !isRemoved[recent.userID] && !yield(recent.userID) {
			return
		}
	}
}

// IsKnown reports whether userID is an admitted attendee who has a live entry, or had one within recentDepartureAge.
func (a *Attendees) IsKnown(userID string) bool {
	if !a.IsAdmitted(userID) {
		return false
	}
	origin := a.room.FindOrigin(event.GetServerName(userID))
	return origin != nil && hasUser(origin.Entries, userID) || slices.ContainsFunc(a.departures.listObserved(), func(recent departure) bool {
		return recent.userID == userID && !recent.isByModerator
	})
}

// IsInCall reports whether the local user userID has a live entry.
func (a *Attendees) IsInCall(userID string) bool { return hasUser(a.room.Own.Entries, userID) }

func hasUser(origin *roster.Origin, userID string) bool {
	for entry := range origin.ListEntries() {
		if entry.UserID == userID {
			return true
		}
	}
	return false
}

// BuildLock returns the join rules that lock the room. They keep the attendees who are present, or in a locked room those whom
// its lock keeps.
func (a *Attendees) BuildLock() (*pb.JoinRules, error) {
	r := a.room
	if r.GetState().GetVersion() < event.RoomVersion4 {
		return &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}, nil
	}
	if lockID := r.GetState().GetJoinRulesEventID(); r.GetState().GetJoinRule() == pb.JoinRule_JOIN_RULE_INVITE && lockID != (event.ID{}) {
		lock, err := r.table.GetStore().FindControlEvent(r.Hash, lockID)
		if r.table.CheckStore(err); lock != nil {
			return lock.Body.GetJoinRules(), nil
		}
	}
	// After a load or a bootstrap the other servers' entries may be missing, and the lock would drop all of them.
	if err := r.CheckRequest(roomsync.ReadEvents); err != nil {
		return nil, err
	}
	var salt [8]byte
	rand.Read(salt[:])
	return roomgraph.BuildLock(binary.BigEndian.Uint64(salt[:]), func(yield func(string) bool) {
		a.listPresent(func(userID string) bool { return !a.IsAdmitted(userID) || yield(userID) })
	}), nil
}

// callGraph implements call.Graph. An exit of its server user is an exit of an attendee, and so ends its automatic rejoins.
type callGraph struct {
	*roomgraph.Graph
	attendees *Attendees
}

func (g callGraph) HasCallRemoval() bool { return roomgraph.HasCallRemoval(g.Graph) }

func (g callGraph) HasRoomExitAfter(userID string, parentIDs [][]byte) bool {
	return g.Graph.HasRoomExitAfter(g.attendees.getRepresentative(userID), parentIDs)
}

func (g callGraph) HasReplacedExitAfter(userID string, parentIDs [][]byte) bool {
	representative := g.attendees.getRepresentative(userID)
	return g.Graph.HasReplacedExitAfter(userID, parentIDs) || representative != userID && g.Graph.HasReplacedExitAfter(representative, parentIDs)
}

func (g callGraph) FindLastJoin(userID string) event.ID {
	return g.Graph.FindLastJoin(g.attendees.getRepresentative(userID))
}

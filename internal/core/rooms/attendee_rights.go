package rooms

import (
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file has what an attendee can do, and what can be done to one, although the auth rules know only members.

// NeedsInvite reports whether userID is an account that attends, or may knock, but whose join of the room the auth rules refuse.
func (a *Attendees) NeedsInvite(userID string) bool {
	attendance := a.getAttendance()
	return attendance.IsAttendee(userID) && !attendance.IsEligible(userID) && !a.room.Admissions.IsGuest(userID)
}

// MayBeInRoom is IsInRoom for the target of a moderator. It includes a user who is admitted and has not entered yet. Only its home
// server knows whether an absent account has an admission, so the others assume that it has.
func (a *Attendees) MayBeInRoom(userID string) bool {
	r, serverName := a.room, event.GetServerName(userID)
	switch serverUser := r.GetState().GetMembership(event.FormatServerUserID(serverName)); {
	case r.IsInRoom(userID):
		return true
	case r.Admissions.IsGuest(userID):
		return a.isEligible(userID) && r.GetState().WasAdmitted(serverName)
	case serverUser != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN && serverUser != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE:
		return false
	}
	return a.NeedsInvite(userID) && (serverName != r.table.ServerName || a.isEligible(userID))
}

// attendsWithoutInvite reports whether the local user userID is present as an attendee, or could return as one without an invite.
func (a *Attendees) attendsWithoutInvite(userID string) bool {
	r, attendance := a.room, a.getAttendance()
	return attendance.IsAttendee(userID) &&
		(a.IsKnown(userID) || attendance.IsKeptByLock(userID) || r.table.GuestRecords.FindDecision(r.ID, userID).GetAdmission().GetModeratorId() != "")
}

// EndAdmission is the exit of a local account that only an admission lets into the room. It reports whether userID is one.
func (a *Attendees) EndAdmission(userID string) bool {
	r := a.room
	if !a.NeedsInvite(userID) || !a.isEligible(userID) {
		return false
	}
	// An empty admission passes no lock, and unlike a refusal it permits the next knock.
	r.table.GuestRecords.CommitDecisions(r.ID, nil, &pb.KnockDecision{UserId: userID, Admission: &pb.Admission{}})
	return true
}

// JoinModerators precedes each finalisation of a dirty room. It makes the local moderators who are in the call members, as their first
// event would. A transfer and a later lock need that.
func JoinModerators(r *Room) {
	a := &r.Attendees
	if a.hasJoinedModerators || r.GetState().GetVersion() < event.RoomVersion4 {
		return
	}
	if !r.table.Recovery.IsServing() || r.IsBlocked(roomsync.UseState) || r.IsBlocked(roomsync.AdmitJoin) || r.Control.HasWork() || r.CheckIdle() != nil {
		return
	}
	a.hasJoinedModerators = true
	for userID, level := range BuildListing(r.GetState()).Levels {
		if level < roomgraph.ModeratorLevel || !a.getAttendance().IsEligible(userID) || !a.IsAdmitted(userID) || !a.IsInCall(userID) || r.Admissions.IsGuest(userID) {
			continue
		}
		if _, err := r.commitJoin(userID); err != nil {
			a.hasJoinedModerators = r.CheckIdle() == nil
			r.table.Logger.Info("a moderator stays an attendee", "room", r.ID, "error", err)
		}
	}
}

// selectAdmission returns what a new entry of a local user would carry of its stored admission, which may be nil. A guest who has
// entered by the guest rule stays admitted if that changes to knock, so no entry says that its admission is automatic. The result of
// that change lacks a valid signature.
func (a *Admissions) selectAdmission(userID string, stored *pb.Admission) *pb.Admission {
	if !stored.GetIsAutomatic() || a.GetGate().GuestRule != roomgraph.GuestsEnterDirectly && !a.hasEntered(userID) {
		return stored
	}
	return &pb.Admission{ModeratorId: stored.ModeratorId, LockId: stored.LockId}
}

// signAdmission completes a result of selectAdmission, which may be nil.
func (a *Admissions) signAdmission(userID string, selected *pb.Admission) *pb.Admission {
	if selected == nil || selected.LockId == nil || selected.Signature != nil {
		return selected
	}
	return event.NewAdmission(a.room.ID, userID, selected.ModeratorId, false, selected.LockId, a.room.table.GetSigningKey())
}

// hasEntered reports whether the store has an event of the local guest userID, whose token opens only this room.
func (a *Admissions) hasEntered(userID string) bool {
	index, err := store.OpenUserIndex(a.room.table.Store, store.HashUserID(userID))
	var found *store.RoomHash
	if err == nil && index.IsComplete() {
		found, err = index.FindNextRoom(nil)
	}
	a.room.table.CheckStore(err)
	return found != nil
}

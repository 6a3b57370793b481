package rooms

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/grant"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant (P9): the server that has signed a floor revokes it when it ends. So it also ends on a server whose elapsed clock has missed
// a downtime, and all servers that hear the signer agree whatever their wall clocks read. See journal/decisions/roster/ended-rights.md.

// maxWallClockDrift is how far the wall clock can fall behind the elapsed clock during a floor without having been set back.
const maxWallClockDrift = 5 * time.Second

// HasAnyFloor reports whether some user has the floor, in the call or not.
func (s *Stage) HasAnyFloor() bool {
	for listed := range s.loadGrants().List() {
		if s.FindGrant(pb.GrantKind_GRANT_KIND_FLOOR, listed.UserId) != nil {
			return true
		}
	}
	return false
}

// markOverdueFloors sets grant.Grant.IsOverdue, and reports whether it has changed for a floor.
func (s *Stage) markOverdueFloors() (hasChanged bool) {
	if s.grants == nil {
		return false
	}
	for _, floor := range s.grants.ListFloors() {
		if isOverdue := s.isOverdue(floor); isOverdue != floor.IsOverdue {
			floor.IsOverdue, s.isStale, hasChanged = isOverdue, true, true
		}
	}
	return hasChanged
}

// isOverdue estimates a downtime that no peer has measured, from two readings of this server's own wall clock.
func (s *Stage) isOverdue(floor *grant.Grant) bool {
	r, t := s.room, s.room.table
	if floor.GetDate() > t.ElapsedClock.GetGapEnd() {
		return false
	}
	wallTime, duration := t.Clock.WallTime(), time.Duration(floor.DurationMs)*time.Millisecond
	if floor.Stream.Origin == t.ServerName {
		wallAge := wallTime.Sub(time.UnixMilli(floor.Body.CreatedAtMs))
		wasSetBack := wallAge < s.getTime().Sub(floor.GetDate())-maxWallClockDrift
		return wallAge >= duration || wasSetBack && duration < limits.MaxGrantDuration
	}
	signer := r.FindOrigin(floor.Stream.Origin)
	isSignerHeard := signer != nil && signer.IsParticipant && !runsRelease04(r, signer.Peer.Name) &&
		signer.Entries.GetConfirmedAt() != 0 && t.Now.Sub(signer.Entries.GetConfirmedAt()) <= limits.RosterFreshness
	return !isSignerHeard && wallTime.Sub(cmp.Or(s.wallDates[floor.ID], wallTime)) >= duration
}

// revokeEndedFloors revokes the floors for which findRevocationSender has a result.
func (s *Stage) revokeEndedFloors() {
	r := s.room
	if s.grants == nil || !r.Own.IsParticipant {
		return
	}
	s.markOverdueFloors()
	for _, floor := range s.grants.ListFloors() {
		if senderID := s.findRevocationSender(floor); senderID != "" {
			s.revokeFloor(floor, floor, senderID)
		}
	}
}

// findRevocationSender returns the local user in whose name this server revokes floor, or "". It revokes its own floors that have expired,
// or whose giver was demoted or banned. Release 0.4 returns a floor at its giver's promotion, so beside it the server of any moderator
// revokes the latter.
func (s *Stage) findRevocationSender(floor *grant.Grant) string {
	r, giverID, parentIDs := s.room, floor.Body.Sender, floor.Body.ControlParents
	isOwn := floor.Stream.Origin == r.table.ServerName
	hasLostGiver := (isOwn || r.Admissions.hasRelease04Server) && r.GetState().HasAllEvents(parentIDs) && !r.Control.IsBusy() && s.hasLostGrants(giverID, parentIDs)
	switch {
	case isOwn && (hasLostGiver || floor.HasExpired(s.getTime())):
		return giverID
	case hasLostGiver:
		for _, moderatorID := range r.GetState().ListModerators() {
			if event.GetServerName(moderatorID) == r.table.ServerName && r.Admissions.HasAuthority(moderatorID) {
				return moderatorID
			}
		}
	}
	return ""
}

// CommitEndedRights is part of the finalisation of a dirty room, before its renewal. It stores the end of each floor and link that has ended.
func CommitEndedRights(r *Room) {
	r.Admissions.reviewReleases()
	r.Stage.revokeEndedFloors()
	r.Stage.repairInversions()
	r.Admissions.reviewLinks()
}

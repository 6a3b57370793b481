package rooms

import (
	"time"

	"github.com/rollcall/rollcall/internal/grant"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file has the grants that a server signs without a request.

// commitAfter commits content, which follows from the request of cause. Its stamp follows that of overridden immediately, so it overrides no
// later grant. It reports whether it has succeeded.
func (s *Stage) commitAfter(overridden, cause *grant.Grant, senderID string, content *pb.CallGrant) bool {
	r := s.room
	s.grants.Clock.NextStamp(r.table.Clock.WallTime()) // It keeps the stamp of content within the limit.
	content.StampUs, content.RequestAgeMs = overridden.StampUs+1, uint64(max(cause.GetRequestAge(s.getTime()).Milliseconds(), 0)+1)
	_, err := r.CommitEvent(&pb.Event{Sender: senderID, Content: &pb.Event_CallGrant{CallGrant: content}})
	if err != nil {
		r.table.Logger.Debug("a floor was not revoked, or a silence not repeated", "room", r.ID, "error", err)
	}
	return err == nil
}

func (s *Stage) revokeFloor(floor, cause *grant.Grant, senderID string) bool {
	return s.commitAfter(floor, cause, senderID, &pb.CallGrant{
		DurationMs: uint32(limits.MaxGrantDuration.Milliseconds()), UserId: floor.UserId, RevokedKinds: []pb.GrantKind{pb.GrantKind_GRANT_KIND_FLOOR},
	})
}

// repeatSilence signs the rest of this server's silence again, after lifting.
func (s *Stage) repeatSilence(silence, lifting *grant.Grant) bool {
	remaining := time.Duration(silence.DurationMs)*time.Millisecond - s.getTime().Sub(silence.GetDate())
	return remaining < time.Millisecond || s.commitAfter(lifting, silence, silence.Body.Sender, &pb.CallGrant{
		DurationMs: uint32(remaining.Milliseconds()), UserId: silence.UserId, GrantedKinds: []pb.GrantKind{pb.GrantKind_GRANT_KIND_SILENCE},
	})
}

// repeatRestoredSilences signs again each of this server's silences whose lifting has lost its authority, because release 0.4 obeys the
// latest grant of a user.
func (s *Stage) repeatRestoredSilences() {
	r := s.room
	if !r.Own.IsParticipant || r.Control.IsBusy() || !s.Exists() {
		return
	}
	for _, restored := range s.loadGrants().ListRestoredSilences(&s.getPolicy().Policy, r.table.ServerName, s.getTime()) {
		if r.GetState().HasAllEvents(restored.Lifting.Body.ControlParents) { // A missing parent may give the lifting its authority.
			s.repeatSilence(restored.Silence, restored.Lifting)
		}
	}
}

// repairInversions repeats this server's restriction of each grant.Inversion.
func (s *Stage) repairInversions() {
	r := s.room
	if !s.mayHaveInversion || !r.Own.IsParticipant {
		return
	}
	now, wallTime, isRepaired := s.getTime(), r.table.Clock.WallTime(), !r.Control.IsBusy()
	// One revocation for all users can meet any number of another server's floors, and each repair is a further grant.
	hasCapacity := func(inversion grant.Inversion) bool {
		return s.grants.HasCapacity(inversion.Restriction.Body.Sender, false, false)
	}
	invertedFloors, hasOmittedFloor := s.grants.ListInvertedFloors(&s.getPolicy().Policy, r.table.ServerName, now, wallTime)
	for _, inversion := range invertedFloors {
		isRepaired = (!hasCapacity(inversion) || s.revokeFloor(inversion.Winner, inversion.Restriction, inversion.Restriction.Body.Sender)) && isRepaired
	}
	if !r.Control.IsBusy() {
		invertedSilences, hasOmittedSilence := s.grants.ListInvertedSilences(&s.getPolicy().Policy, r.table.ServerName, now, wallTime)
		for _, inversion := range invertedSilences {
			isRepaired = s.repeatSilence(inversion.Restriction, inversion.Winner) && isRepaired
		}
		isRepaired = isRepaired && !hasOmittedSilence
	}
	s.mayHaveInversion = !isRepaired || hasOmittedFloor
}

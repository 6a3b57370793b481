package rooms

import (
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// repeatRestoredSilences signs again each of this server's silences whose lifting has lost its authority, because release 0.4 obeys the
// latest grant of a user. The stamp follows that of the lifting immediately, so the repetition overrides no later grant.
func (s *Stage) repeatRestoredSilences() {
	r, now := s.room, s.getTime()
	if !r.Own.IsParticipant || r.Control.IsBusy() || !s.Exists() {
		return
	}
	for _, restored := range s.loadGrants().ListRestoredSilences(&s.getPolicy().Policy, r.table.ServerName, now) {
		silence, lifting := restored.Silence, restored.Lifting
		remaining := time.Duration(silence.DurationMs)*time.Millisecond - now.Sub(silence.GetDate())
		if !r.GetState().HasAllEvents(lifting.Body.ControlParents) || remaining < time.Millisecond { // A missing parent may give the lifting its authority.
			continue
		}
		s.grants.Clock.NextStamp(r.table.Clock.WallTime()) // It keeps the repetition's stamp within the limit.
		repetition := &pb.CallGrant{
			StampUs: lifting.StampUs + 1, DurationMs: uint32(remaining.Milliseconds()), UserId: silence.UserId, GrantedKinds: []pb.GrantKind{pb.GrantKind_GRANT_KIND_SILENCE},
		}
		if _, err := r.CommitEvent(&pb.Event{Sender: silence.Body.Sender, Content: &pb.Event_CallGrant{CallGrant: repetition}}); err != nil {
			r.table.Logger.Debug("a restored silence was not repeated", "room", r.ID, "error", err)
		}
	}
}

package retention

import (
	"cmp"
	"context"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/grant"
)

// Invariant: neither an erasure nor the retention period changes who is silenced or banned.

// isUnexpiredRestriction reports whether candidate is a silence, a guest's ban or the lifting of one that may still have an effect.
func (s *sweep) isUnexpiredRestriction(candidate *event.Event) bool {
	return s.elapsedNow < grant.GetRestrictionEnd(candidate)
}

// selectEndedRestrictions returns those of restrictions, which are unexpired and in one room, that the end of a call has made obsolete.
// The erasures of the others must run again.
func (s *sweep) selectEndedRestrictions(ctx context.Context, restrictions []*event.Event) (ended []*event.Event, _ error) {
	if len(restrictions) == 0 {
		return nil, nil
	}
	stampUs, err := s.engine.FindFinalLiftingStamp(ctx, restrictions[0].RoomID)
	if err != nil {
		return nil, err
	}
	for _, restriction := range restrictions {
		if content := restriction.Body.GetCallGrant(); content.StampUs < stampUs && !grant.ChangesGuestBan(content) {
			ended = append(ended, restriction)
		} else if erasure, endsAt := s.findErasure(restriction), grant.GetRestrictionEnd(restriction); erasure != nil {
			s.restrictionEnds[erasure] = min(cmp.Or(s.restrictionEnds[erasure], endsAt), endsAt)
		}
	}
	return ended, nil
}

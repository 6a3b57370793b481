package grant

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A wrong wall clock can give a floor or a lifting a greater stamp than a later restriction of another server. The server that has signed
// the restriction detects that from the ages, and signs it again. See journal/bugs/moderation/earlier-floor-outlasts-a-silence.md.

// Inversion is a restriction that loses to Winner by its stamp, although it was requested after Winner.
type Inversion struct{ Restriction, Winner *Grant }

// GetRequestAge returns a lower bound of the time since the moderator's request from which g follows.
func (g *Grant) GetRequestAge(now elapsed.Time) time.Duration {
	return now.Sub(g.datedAt) + time.Duration(g.RequestAgeMs)*time.Millisecond
}

// precedesRequest reports whether g certainly precedes the request of own, a grant of this server. After a reboot or a replay the elapsed
// clock can date own too late, so this server's wall clock must agree.
func (g *Grant) precedesRequest(own *Grant, now elapsed.Time, wallTime time.Time) bool {
	wallAge := wallTime.Sub(time.UnixMilli(own.Body.CreatedAtMs)) + time.Duration(own.RequestAgeMs)*time.Millisecond
	return g.Stream.Origin != own.Stream.Origin && g.GetRequestAge(now) > max(own.GetRequestAge(now), wallAge)
}

// ListInvertedFloors returns the floors in force that precede a revocation by origin, which must be this server. It omits a floor while
// hasLaterFloor holds, and then sets hasOmitted.
func (t *Table) ListInvertedFloors(policy *Policy, origin string, now elapsed.Time, wallTime time.Time) (inversions []Inversion, hasOmitted bool) {
	const kind = pb.GrantKind_GRANT_KIND_FLOOR
	own := t.winnersByOrigin[origin]
	if own == nil {
		return nil, false
	}
	for _, floor := range t.ListFloors() {
		latest := own.findWinner(kind, floor.UserId)
		switch {
		case latest == nil || !slices.Contains(latest.RevokedKinds, kind) || floor.HasExpired(now) || !floor.precedesRequest(latest, now, wallTime):
		case t.hasLaterFloor(policy, floor.UserId, latest, now, wallTime):
			hasOmitted = true
		default:
			inversions = append(inversions, Inversion{latest, floor})
		}
	}
	return inversions, hasOmitted
}

// hasLaterFloor reports whether userID would have the floor without the grants that precede revocation. A repair would end that floor too.
func (t *Table) hasLaterFloor(policy *Policy, userID string, revocation *Grant, now elapsed.Time, wallTime time.Time) bool {
	const kind = pb.GrantKind_GRANT_KIND_FLOOR
	latest := revocation
	for _, winners := range t.winnersByOrigin {
		if g := winners.findWinner(kind, userID); g != nil && g.follows(latest) && !g.precedesRequest(revocation, now, wallTime) {
			latest = g
		}
	}
	return slices.Contains(latest.GrantedKinds, kind) && !latest.HasExpired(now) && policy.allowsFloor(latest, t.FindSilence(policy, userID, now))
}

// ListInvertedSilences returns the silences of origin, which must be this server, that only earlier liftings have ended. It omits a user who
// has the floor, which the repeated silence would hide, and then sets hasOmitted.
func (t *Table) ListInvertedSilences(policy *Policy, origin string, now elapsed.Time, wallTime time.Time) (inversions []Inversion, hasOmitted bool) {
	for userID, listed := range t.silences {
		var silence, winner *Grant
		for _, g := range listed {
			if g.isSilence() && g.Stream.Origin == origin && now < g.getExpiryTime() && g.follows(silence) && policy.isBinding(g) {
				silence = g
			}
		}
		if silence == nil {
			continue
		}
		for _, g := range slices.Concat(listed, t.silences[""]) {
			if g.isSilence() || !g.follows(silence) || !policy.mayOverrideSilence(g) {
				continue
			}
			if !g.precedesRequest(silence, now, wallTime) {
				winner = nil
				break
			}
			if g.follows(winner) {
				winner = g
			}
		}
		switch {
		case winner == nil || t.FindSilence(policy, userID, now) != nil:
		case t.FindGranted(pb.GrantKind_GRANT_KIND_FLOOR, userID, now) != nil:
			hasOmitted = true
		default:
			inversions = append(inversions, Inversion{silence, winner})
		}
	}
	return inversions, hasOmitted
}

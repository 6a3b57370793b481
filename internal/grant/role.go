package grant

import (
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Policy is what roles depend on in a room's resolved state.
type Policy struct {
	// HasStage is set if the room has a SendLevel.
	HasStage  bool
	SendLevel int64
	// Levels has the users whose power level is not 0, the creator included.
	Levels map[string]int64
	// Moderators has those who are not banned, and whose servers are not revoked.
	Moderators map[string]bool
	// GetLevelAt returns the power level of a user at the control parents of a grant.
	GetLevelAt func(userID string, parentIDs [][]byte) int64
	// HasLostGrants reports whether a user was demoted or banned after the control parents of a grant, or concurrently with them.
	HasLostGrants func(userID string, parentIDs [][]byte) bool
}

// hasAuthority reports whether the sender of g can still give a right by it.
func (p *Policy) hasAuthority(g *Grant) bool {
	return p.Moderators[g.Body.Sender] && !p.HasLostGrants(g.Body.Sender, g.Body.ControlParents)
}

// allowsFloor reports whether floor gives the right to send despite silence, which may be nil.
func (p *Policy) allowsFloor(floor, silence *Grant) bool {
	return p.hasAuthority(floor) && (silence == nil || floor.follows(silence) && p.mayOverrideSilence(floor))
}

// DeriveStage returns the role and the hand of a membership of userID, whose entry has the hand_raised_at_us handUs.
//
// The floor and the lifting of a silence end for good with their sender's demotion or ban. Other revocations and silences outlast their
// sender's level, so that a demotion gives nobody a right. A floor hides an earlier silence if its giver could lift that. A silenced
// user has no hand in the queue.
func (t *Table) DeriveStage(policy *Policy, userID string, handUs int64, now elapsed.Time) (stage roster.Stage) {
	if handUs != 0 {
		if lowering := t.findWinner(pb.GrantKind_GRANT_KIND_HAND, userID); lowering == nil || lowering.StampUs < handUs {
			stage.HandRaisedAtUs = handUs
		}
	}
	if !policy.HasStage {
		return stage
	}
	floor, next, silence := t.FindGranted(pb.GrantKind_GRANT_KIND_FLOOR, userID, now), t.FindGranted(pb.GrantKind_GRANT_KIND_NEXT, userID, now), t.FindSilence(policy, userID, now)
	if silence != nil {
		stage.HandRaisedAtUs = 0
	}
	switch {
	case floor != nil && policy.allowsFloor(floor, silence):
		stage.Role = pb.StageRole_STAGE_ROLE_FLOOR
	case silence != nil:
		stage.Role = pb.StageRole_STAGE_ROLE_SILENCED
	case policy.Levels[userID] >= policy.SendLevel:
	case next != nil && policy.hasAuthority(next) && stage.HandRaisedAtUs != 0 && handUs < next.StampUs:
		stage.Role = pb.StageRole_STAGE_ROLE_NEXT
	default:
		stage.Role = pb.StageRole_STAGE_ROLE_AUDIENCE
	}
	return stage
}

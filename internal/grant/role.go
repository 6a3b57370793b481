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
}

// DeriveStage returns the role and the hand of a membership of userID, whose entry has the hand_raised_at_us handUs.
//
// The floor counts only while its giver is a moderator. Revocations and silences outlast their sender's level, so that a demotion
// gives nobody a right. Of a floor and a silence, the later one applies.
func (t *Table) DeriveStage(policy *Policy, userID string, handUs int64, now elapsed.Time) (stage roster.Stage) {
	if handUs != 0 {
		if lowering := t.findWinner(pb.GrantKind_GRANT_KIND_HAND, userID); lowering == nil || lowering.StampUs < handUs {
			stage.HandRaisedAtUs = handUs
		}
	}
	if !policy.HasStage {
		return stage
	}
	floor, next, silence := t.FindGranted(pb.GrantKind_GRANT_KIND_FLOOR, userID, now), t.FindGranted(pb.GrantKind_GRANT_KIND_NEXT, userID, now), t.FindGranted(pb.GrantKind_GRANT_KIND_SILENCE, userID, now)
	if silence != nil && policy.Moderators[userID] && policy.Levels[userID] >= policy.Levels[silence.Body.Sender] {
		silence = nil
	}
	switch {
	case floor != nil && policy.Moderators[floor.Body.Sender] && floor.follows(silence):
		stage.Role = pb.StageRole_STAGE_ROLE_FLOOR
	case silence != nil:
		stage.Role = pb.StageRole_STAGE_ROLE_SILENCED
	case policy.Levels[userID] >= policy.SendLevel:
	case next != nil && policy.Moderators[next.Body.Sender] && stage.HandRaisedAtUs != 0 && handUs < next.StampUs:
		stage.Role = pb.StageRole_STAGE_ROLE_NEXT
	default:
		stage.Role = pb.StageRole_STAGE_ROLE_AUDIENCE
	}
	return stage
}

package engine

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An entrant and a restored server may serve a room before its history is attached. The resolved state can then
// be of any age, and must not admit a user whom a moderator has excluded since (P4).

// isModerationKind reports whether body can restrict who is in the room or its call, or who may do that.
func isModerationKind(body *pb.Event) bool {
	return body.GetJoinRules() != nil || body.GetPowerLevels() != nil || (isExcludingKind(body) && !isOwnRemoval(body))
}

// hasWaitingModeration ignores the origins without a moderator, so that their events delay nobody. If one of
// those events is valid, the promotion that it needs is waiting too.
func (g *controlGraph) hasWaitingModeration() bool {
	return g.waiting != nil && slices.ContainsFunc(g.waiting.origins, func(candidate waitingOrigin) bool {
		return candidate.moderationCount > 0 && g.HasModerator(candidate.name)
	})
}

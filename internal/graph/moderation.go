package graph

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A bootstrapping server and a restored one may serve a room before its history is attached. The resolved state can then
// be of any age, and must not admit a user whom a moderator has excluded since (P4).

// isModerationKind reports whether body can restrict who is in the room or its call, or who may do that.
func isModerationKind(body *pb.Event) bool {
	return body.GetJoinRules() != nil || body.GetPowerLevels() != nil || (isExcludingKind(body) && !isOwnRemoval(body))
}

// HasWaitingModeration ignores the origins without a moderator, so that their events delay nobody. If one of
// those events is valid, the promotion that it needs is waiting too.
func (g *Graph) HasWaitingModeration() bool {
	g.acquire()
	return g.current.hasWaitingModeration()
}

func (d *dag) hasWaitingModeration() bool {
	return d.waiting != nil && slices.ContainsFunc(d.waiting.origins, func(candidate waitingOrigin) bool {
		return candidate.moderationCount > 0 && d.HasModerator(candidate.name)
	})
}

// observeReplay follows an event from a mirror that has left work.
func (g *Graph) observeReplay() {
	g.isReplaying = true
	if w := g.current.waiting; w != nil && w.recordedCount > 0 && g.isReplayingModeration() {
		g.resetBacklog() // A load must attach the ancestors of a moderation event too.
	}
}

func (g *Graph) isReplayingModeration() bool {
	return g.isReplaying && g.HasWork() && g.current.hasWaitingModeration()
}

// HasPendingReplay reports whether own events, or moderation events from a mirror, are still to be attached.
func (g *Graph) HasPendingReplay() bool {
	isPending := g.HasWork() && (g.current.waiting.getSize(g.current.LocalServer) > 0 || g.isReplayingModeration())
	g.isReplaying = g.isReplaying && isPending
	return isPending
}

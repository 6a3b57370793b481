package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A local ban, kick or removal does not wait for a suspended task. It is signed at one head, and applies as a
// waiting event. The task attaches it before it ends, so every other request still follows it.

// prepareExclusion completes body while a task is suspended, or reports that it must wait.
func (g *controlGraph) prepareExclusion(body *pb.Event) bool {
	if g.mayUnban(body.GetMember()) || g.mayBeExcluded(body.Sender) || dependsOnEvent(body, g.tasks.localBody) || g.waiting.getSize(body.Origin) >= maxPendingSize {
		return false
	}
	chain := g.tasks.localExclusions
	if len(chain) == 0 {
		return g.PrepareAtHead(body, nil)
	}
	// One chain keeps the events in order, and adds at most one head.
	if !g.PrepareAtHead(body, &g.tasks.chainParent) {
		return false
	}
	last := chain[len(chain)-1]
	body.ControlParents, body.CreatedAtMs = [][]byte{slices.Clone(last.ID[:])}, max(body.CreatedAtMs, last.Body.CreatedAtMs+1)
	return true
}

// mayUnban reports whether member, which may be nil, is a kick whose target could be banned at its parent.
func (g *controlGraph) mayUnban(member *pb.RoomMember) bool {
	return member.GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE &&
		(g.mayBeExcluded(member.UserId) || g.GetMembership(member.UserId) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
}

// mayBeExcluded reports whether an unattached event bans or kicks userID. That includes one in the chain that no
// longer applies, because it stays valid for its descendants. PrepareAtHead checks the attached part of the chain.
func (g *controlGraph) mayBeExcluded(userID string) bool {
	isOfUser := func(earlier *event.Event) bool { return earlier.Body.GetMember().GetUserId() == userID }
	return g.hasWaitingExclusion(userID) || slices.ContainsFunc(g.tasks.localExclusions, isOfUser)
}

// dependsOnEvent reports whether an exclusion has to descend from earlier, which may be nil.
func dependsOnEvent(exclusion, earlier *pb.Event) bool {
	if changed := earlier.GetMember(); changed != nil {
		isDefeated := exclusion.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_BAN && !isExcludingKind(earlier) && !isUnban(earlier)
		return changed.UserId == exclusion.Sender || (changed.UserId == exclusion.GetMember().GetUserId() && !isDefeated)
	}
	if previous, next := earlier.GetCallRemoval(), exclusion.GetCallRemoval(); previous != nil && next != nil {
		return earlier.Sender == exclusion.Sender && previous.UserId == next.UserId
	}
	return earlier.GetPowerLevels() != nil
}

// appendLocalExclusion takes an event that has passed prepareExclusion.
func (g *controlGraph) appendLocalExclusion(added *event.Event) {
	if g.addWaiting(added); len(g.tasks.localExclusions) == 0 {
		g.tasks.chainParent = event.ID(added.Body.ControlParents[0])
	}
	g.tasks.localExclusions = append(g.tasks.localExclusions, added)
}

// attachLocalExclusions ends each task. The chain can grow whenever the task is suspended.
func (g *controlGraph) attachLocalExclusions() {
	for len(g.tasks.localExclusions) > 0 {
		g.attachNextLocalExclusion()
	}
}

func (g *controlGraph) attachNextLocalExclusion() {
	tasks, next := g.tasks, g.tasks.localExclusions[0]
	g.attach(next, g.waiting.findEvent(next.ID))
	tasks.localExclusions[0], tasks.localExclusions, tasks.chainParent = nil, tasks.localExclusions[1:], next.ID
	g.releaseEmptyWaitingSet()
}

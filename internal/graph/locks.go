package graph

import (
	"github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Another server can keep a lock from being attached, and a lock has no proof. It needs none to keep new users out: its origin could
// sign a valid one, and a retryable refusal has nothing to undo. See journal/bugs/federation/withheld-parent-delays-a-lock.md.

// Locks reads the unattached locks of a Graph.
type Locks struct{ Graph *Graph }

// waitingLocks has the locks of one origin in a waitingSet.
type waitingLocks struct {
	// indexes is in the order of arrival. It may have attached ones.
	indexes []waitingIndex
	// cachedRules is the content of the lock at cachedIndex.
	cachedIndex waitingIndex
	cachedRules *pb.JoinRules
}

func isLock(body *pb.Event) bool {
	return body.GetJoinRules() != nil && body.GetJoinRules().JoinRule != pb.JoinRule_JOIN_RULE_PUBLIC
}

// findLastLock returns the content of the last of locks that is not attached, or nil.
func (d *dag) findLastLock(locks *waitingLocks) *pb.JoinRules {
	for ; len(locks.indexes) > 0; locks.indexes = locks.indexes[:len(locks.indexes)-1] {
		d.owner.pages.Trim()
		index := locks.indexes[len(locks.indexes)-1]
		if d.waiting.events.At(index).isAttached {
			continue
		}
		if locks.cachedIndex != index {
			if lock := d.readEvent(index); lock != nil {
				locks.cachedIndex, locks.cachedRules = index, lock.Body.GetJoinRules()
			}
		}
		return locks.cachedRules
	}
	locks.cachedRules = nil
	return nil
}

// FindLockingServer returns a server whose unattached lock would refuse userID, or "". That server has a moderator or a waiting
// promotion, and isActive accepts each server on which this rests.
func (l Locks) FindLockingServer(userID string, isActive func(serverName string) bool) string {
	l.Graph.acquire()
	d := l.Graph.current
	if d.waiting == nil {
		return ""
	}
	moderators := room.Moderators{Graph: d.Graph}
	hasAuthority := func(serverName string) bool { return isActive(serverName) && moderators.HasUnbanned(serverName) }
	for index := range d.waiting.origins {
		origin := &d.waiting.origins[index]
		if lock := d.findLastLock(&origin.locks); lock != nil && isActive(origin.name) && !(room.Attendance{Graph: d.Graph}).PassesLock(lock, userID) &&
			(hasAuthority(origin.name) || d.hasWaitingPromotion(origin.name, hasAuthority)) {
			return origin.name
		}
	}
	return ""
}

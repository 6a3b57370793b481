package engine

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
)

// A background load drops the peers' messages other than exclusions. Until the peers have repeated
// them, the room gives no device a snapshot, and so no key, and answers no API request. The same holds while
// own events or moderation events from a mirror wait to be attached.

// maxRoomCatchUpDuration replaces limits.RecoveryTimeout for a peer that has answered, and whose events are
// still being fetched. It is within the 10 s of P3.
const maxRoomCatchUpDuration = 8 * time.Second

type roomCatchUp struct {
	busy      *busyError
	startedAt clock.Time
	// isReplay is set if the replay of a mirror left events unattached.
	isReplay bool
}

func (e *Engine) startRoomCatchUp(r *room) {
	r.catchUp = &roomCatchUp{busy: newBusyError(r.id), startedAt: e.now}
	e.markTimed(r)
}

func (e *Engine) startReplayCatchUp(r *room) {
	if r.catchUp == nil {
		e.startRoomCatchUp(r)
	}
	r.catchUp.isReplay = true
	if w := r.control.waiting; w != nil && w.recordedCount > 0 && r.isReplayingModeration() {
		// A load must attach the ancestors of a moderation event too.
		e.getWrites().ClearBacklog(r.hash)
		w.recordedCount = 0
	}
}

// advanceRoomCatchUp reports whether the room still waits.
func (e *Engine) advanceRoomCatchUp(r *room) bool {
	if r.catchUp == nil {
		return false
	}
	elapsed := e.now.Sub(r.catchUp.startedAt)
	isAwaited := func(remote *origin) bool {
		if remote.hasStated {
			return elapsed < maxRoomCatchUpDuration && !e.isCovered(remote) && !r.control.usage.isSuspended(remote.peer.Name)
		}
		return elapsed < limits.RecoveryTimeout && (remote.isParticipant || remote.isAwaitingMarks)
	}
	if slices.ContainsFunc(r.listRemoteOrigins(), isAwaited) || r.control.isAttachingOwnEvents() || r.isReplayingModeration() {
		return true
	}
	close(r.catchUp.busy.done)
	r.catchUp = nil
	e.markDirty(r)
	return false
}

func (r *room) isReplayingModeration() bool {
	return r.catchUp != nil && r.catchUp.isReplay && r.control.hasWork() && r.control.hasWaitingModeration()
}

func (g *controlGraph) isAttachingOwnEvents() bool {
	return g.waiting.getSize(g.LocalServer) > 0 && g.hasWork()
}

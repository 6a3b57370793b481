package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// After a failover or a short stall, the server serves before it has the events that its peers wrote meanwhile. Joins, removals
// from the call and refusals of moderation are final, so they wait for those events. Resumes, reads and other writes do not.

// maxFailoverWait ends the wait, counted from the previous leader's last seal. It leaves 3 s of P8's 10 s for a join.
const maxFailoverWait = 7 * time.Second

// outageWait is the wait that follows the last such outage.
type outageWait struct {
	// startedAt is the end of the outage, or zero while a new leader does not serve yet.
	startedAt, deadline clock.Time
	// stallDuration is zero for a failover.
	stallDuration time.Duration
}

// startStallWait does nothing for a stall that began during a wait, so that a series of stalls starves no request. A stall of
// limits.LinkTimeout or more needs none, since the server then catches up before it serves.
func (e *Engine) startStallWait(duration time.Duration) {
	previousEnd := min(e.outageWait.deadline, e.outageWait.startedAt.Add(limits.RecoveryTimeout))
	if duration < limits.LinkTimeout && e.recovery.IsServing() && e.now.Add(-duration) >= previousEnd {
		e.outageWait = outageWait{startedAt: e.now, deadline: e.now.Add(limits.RecoveryTimeout), stallDuration: duration}
	}
}

// mayLackOutageEvents reports whether the wait for the events of class goes on. That for call events includes control events.
func (r *room) mayLackOutageEvents(class event.Class) bool {
	now, wait := r.engine.now, r.engine.outageWait
	if now >= wait.deadline || !r.Own.IsParticipant {
		return false
	}
	if wait.stallDuration == 0 {
		elapsed := now.Sub(wait.startedAt)
		return r.MayLackControlEvents(elapsed) || class == event.ClassCall && r.IsCatchingUp(elapsed)
	}
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		age := wait.startedAt.Sub(remote.Entries.GetConfirmedAt())
		// A peer that was already silent before the stall is not awaited.
		return remote.IsParticipant && age > 0 && age < wait.stallDuration+limits.LinkTimeout
	})
}

func (r *room) CheckOutageEvents(class event.Class) error {
	if !r.mayLackOutageEvents(class) {
		return nil
	}
	if !slices.Contains(r.awaitedClasses, class) {
		r.awaitedClasses = append(r.awaitedClasses, class)
	}
	r.engine.markTimed(r)
	return newBusyError(r.ID)
}

// joinRoomAfterOutageWait is joinRoom after CheckOutageEvents. Each leader begins its own wait, so join.PendingDuration limits
// their sum. A join that skips the wait was requested before the outage, and is concurrent with the events of that outage.
func (e *Engine) joinRoomAfterOutageWait(r *room, join call.JoinRoom) (*event.Event, error) {
	if join.Request.ArrivedAt == 0 || e.now.Sub(join.Request.ArrivedAt)+join.Request.Age < maxFailoverWait {
		if err := cmp.Or(r.checkIdle(), r.CheckOutageEvents(event.ClassControl)); err != nil {
			return nil, err
		}
	}
	return e.joinRoom(r, join.UserID)
}

// advanceOutageWait reports whether requests or joins of the room still wait.
func (e *Engine) advanceOutageWait(r *room) bool {
	previousCount := len(r.awaitedClasses)
	r.awaitedClasses = slices.DeleteFunc(r.awaitedClasses, func(class event.Class) bool { return !r.mayLackOutageEvents(class) })
	if len(r.awaitedClasses) < previousCount {
		e.resumeWaiting(r.ID)
	}
	return len(r.awaitedClasses) > 0
}

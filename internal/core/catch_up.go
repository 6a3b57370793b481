package core

import "cmp"

// Other servers' call events reach a room some round trips after it was loaded or entered. Requests that read or name
// them wait for that. Joins do not, since devices follow the roster's changes.

func (e *Engine) startRosterCatchUp(r *room) {
	r.rosterCatchUpStartedAt = e.now
	e.markTimed(r)
}

// advanceRosterCatchUp reports whether the room still waits.
func (e *Engine) advanceRosterCatchUp(r *room) bool {
	if r.rosterCatchUpStartedAt == 0 {
		return false
	}
	if r.IsJoining() || r.MayLackEntries(e.now.Sub(r.rosterCatchUpStartedAt)) {
		return true
	}
	r.rosterCatchUpStartedAt = 0
	e.markDirty(r)
	e.resumeWaiting(r.ID)
	return r.rosterCatchUpStartedAt != 0
}

func (r roomState) CheckEntries() error {
	if startedAt := r.rosterCatchUpStartedAt; startedAt != 0 && r.MayLackEntries(r.engine.now.Sub(startedAt)) {
		return newBusyError(r.ID)
	}
	return nil
}

func (r roomState) GetExpectedRemoteCount() int {
	if r.rosterCatchUpStartedAt == 0 {
		return 0
	}
	return r.GetReportedMemberCount()
}

func (r roomState) CheckHistory() error {
	return cmp.Or(r.engine.checkResync(r.room), r.engine.replication.CheckHistory(r.Room))
}

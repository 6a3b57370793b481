package call

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A new leader serves before its links are up, so it lacks the control events that peers wrote during the election. A ban among
// them would end a membership that it admits meanwhile, even if an unban had preceded the join. So new joins wait for those peers.

// maxFailoverJoinDelay ends that wait, counted from the previous leader's last seal. It leaves 3 s of P8's 10 s for the join.
const maxFailoverJoinDelay = 7 * time.Second

// failoverJoins is the state of that wait.
type failoverJoins struct {
	// deadline is zero unless this run began with a failover. servingSince is zero until it serves.
	deadline, servingSince clock.Time
	// hasParkedJoin is set if the next tick must queue the parked joins again.
	hasParkedJoin bool
}

// deferJoinAfterFailover reports whether it has parked j. r may be nil.
func (m *Machine) deferJoinAfterFailover(r *Room, j *Join) bool {
	wait := &m.failoverJoins
	if r == nil || j.message.IsResume || m.now >= wait.deadline || !r.state.MayLackControlEvents(m.now.Sub(cmp.Or(wait.servingSince, m.now))) {
		return false
	}
	wait.hasParkedJoin = true
	m.parkJoin(j)
	return true
}

func (m *Machine) resumeFailoverJoins() {
	wait := &m.failoverJoins
	if wait.servingSince == 0 && m.recovery.IsServing() {
		wait.servingSince = m.now
	}
	if wait.hasParkedJoin {
		wait.hasParkedJoin = false
		m.ResumeJoins("")
	}
}

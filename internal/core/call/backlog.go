package call

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Several edges together can admit more joins than one event loop can handle, and their keep-alives and keys then
// wait behind those. Refusing a join is far cheaper than handling it, so the core refuses the joins that have
// waited too long, which bounds the queue's delay. See journal/decisions/failures/failover-time.md.
const (
	// maxInputDelay is the wait for the event loop from which an input is late. It exceeds any round trip between two nodes.
	maxInputDelay = time.Second
	// maxLateDuration is how long all of an edge's inputs may be late before its joins are shed. They are late
	// briefly after a failover or a pause.
	maxLateDuration = time.Second
	// AdoptionDeadline is the time after a takeover's start by which its rooms should be adopted. Other servers' members are confirmed
	// only in adopted rooms (P5), and streams of all rosters wait for the last one (P3).
	AdoptionDeadline = 5 * time.Second
	// The hint of a shed join is a quarter of its age, within these bounds. So a short backlog costs little time, and a long one few retries.
	minBacklogRetryDelay, backlogRetryDelay = 250 * time.Millisecond, 2 * time.Second
)

// ObserveInputDelay must be called before each part of an edge's batch is handled. The batch has been waiting
// since createdAt. Until AdoptionDeadline, an adoption's backlog is expected to end by itself, and shedding would only make some joins wait several times.
func (m *Machine) ObserveInputDelay(edge *Edge, createdAt clock.Time) {
	isAdopting := m.options.Deferred.Count() > 0 && m.now.Sub(m.options.StartedAt) < AdoptionDeadline
	if m.now.Sub(createdAt) < maxInputDelay || isAdopting {
		edge.lateSince = 0
	} else {
		edge.lateSince = cmp.Or(edge.lateSince, m.now)
	}
	edge.isBacklogged = edge.lateSince != 0 && m.now.Sub(edge.lateSince) >= maxLateDuration
}

// shedIfBacklogged reports whether it has refused j. It never refuses a resume, which creates no membership, or
// the rejoin of a membership that has expired here. The edge cannot check is_rejoin and admits every Join that has it, so
// any other such Join is refused here while that edge sheds joins.
func (m *Machine) shedIfBacklogged(r *Room, j *Join) bool {
	edge, isRejoin := j.session.edge, j.Message.IsRejoin
	if j.Message.IsResume || (!edge.isBacklogged && (!isRejoin || !edge.isOverloaded)) || m.isRejoinAfterExpiry(r, j) {
		return false
	}
	cause := fmt.Sprintf("its requests wait over %v for the event loop", maxInputDelay)
	if !edge.isBacklogged {
		cause = "it admits a rejoin as a new join, because it has no expired membership of the device"
	}
	m.addEffect(JoinShed)
	delay := min(max(time.Duration(j.Message.AgeMs)*time.Millisecond/4, minBacklogRetryDelay), backlogRetryDelay)
	m.failJoin(j, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, delay, "server %s is overloaded: %s", m.options.ServerName, cause))
	return true
}

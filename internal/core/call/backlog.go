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
// waited too long, which bounds the queue's delay. See journal/failover-time.md.
const (
	// maxInputDelay is the wait for the event loop from which an input is late. It exceeds any round trip between two nodes.
	maxInputDelay = time.Second
	// maxLateDuration is how long all of an edge's inputs may be late before its joins are shed. They are late
	// briefly after a failover or a pause.
	maxLateDuration = time.Second
	// backlogRetryDelay is the hint of a shed join.
	backlogRetryDelay = 2 * time.Second
)

// ObserveInputDelay must be called before each part of an edge's batch is handled. The batch has been waiting
// since createdAt.
func (m *Machine) ObserveInputDelay(edge *Edge, createdAt clock.Time) {
	if m.now.Sub(createdAt) < maxInputDelay {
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
	m.failJoin(j, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, backlogRetryDelay, "server %s is overloaded: %s", m.options.ServerName, cause))
	return true
}

package call

import (
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Requests wait at their edges, whose windows keep the event loop's queue short. See journal/decisions/failures/request-window.md.
const (
	// The hint of a shed rejoin is a quarter of its age, within these bounds. An edge of release 0.4 passes each retry on at once.
	minRejoinRetryDelay, maxRejoinRetryDelay = 250 * time.Millisecond, 2 * time.Second
)

// shedUnprovenRejoin reports whether it has refused j. An edge cannot check is_rejoin, and lets every Join that has it pass the
// new joins. While that edge is overloaded, only the rejoin of a membership that has expired here may do so.
func (m *Machine) shedUnprovenRejoin(r *Room, j *Join) bool {
	s := j.session
	if j.Message.IsResume || !j.Message.IsRejoin || j.isAdmittedAsNew || !s.edge.isOverloaded || m.isRejoinAfterExpiry(r, j) {
		return false
	}
	m.addEffect(JoinShed)
	delay := min(max(time.Duration(j.Message.AgeMs)*time.Millisecond/4, minRejoinRetryDelay), maxRejoinRetryDelay)
	m.setState(j, joinEnded)
	refusal := newRefusal(j.requestID, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, delay,
		"server %s is overloaded: it admits a rejoin as a new join, because it has no expired membership of the device", m.options.ServerName))
	s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Message{Message: refusal}, IsRejoinUnproven: true})
	return true
}

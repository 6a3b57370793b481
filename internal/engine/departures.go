package engine

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxReportedDepartureCount bounds Engine.reportedDepartures.
const maxReportedDepartureCount = 1 << 18

// departure names a local membership whose leave a device has seen.
//
// A server that reaches no mirror cannot tell a rollback from a restart, and P6 makes it accept
// resumes. A device that was disconnected when its leave was recorded would get its membership back,
// and new keys with it, which P4 forbids. A short outage would even show a member that hung up. The
// other devices of the call hold the only reachable copy of such a leave, and report it when they
// resume. A false report costs its subject one rejoin.
type departure struct {
	roomID string
	prefix uint64
}

func validateDepartures(join *pb.Join) error {
	if count := len(join.DepartedPrefixes); count > limits.MaxDepartureCount {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "departed_prefixes has %d elements, limit is %d", count, limits.MaxDepartureCount)
	}
	return nil
}

// recordDepartures has the next seal end the reported memberships, before it shows any roster.
func (e *Engine) recordDepartures(userID string, join *pb.Join) {
	if e.reportedDepartures == nil || !join.IsResume || len(join.DepartedPrefixes) == 0 {
		return
	}
	// The disk may have lost the reporter's own join, so the right to join is all that can be demanded.
	r := e.rooms[join.RoomId]
	if r != nil && r.isResident() && r.authorizeJoin(userID) != nil {
		return
	}
	for _, prefix := range join.DepartedPrefixes {
		if len(e.reportedDepartures) < maxReportedDepartureCount {
			e.reportedDepartures[departure{join.RoomId, prefix}] = true
		}
	}
	if r != nil {
		r.mayExcludeOwn = true
		e.markDirty(r)
	}
}

// expireDepartures ends the period after a start in which reports count.
func (e *Engine) expireDepartures() {
	if e.readiness.isReady && !e.mayRecoverLostJoins() && len(e.loads) == 0 {
		e.reportedDepartures = nil
	}
}

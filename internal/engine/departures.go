package engine

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxReportedDepartureCount bounds Engine.reportedDepartures, and the departureReports of all loads.
const maxReportedDepartureCount = 1 << 18

// departure names a local membership whose leave a device has seen.
//
// A server that reaches no mirror cannot tell a rollback from a restart, and P6 makes it accept
// resumes. A device that was disconnected when its leave was recorded would get its membership back,
// and new keys with it, which P4 forbids. The other
// devices of the call hold the only reachable copy of such a leave, and report it when they
// resume. A false report costs its subject one rejoin.
type departure struct {
	roomID string
	prefix uint64
}

// departureReport waits for the load of its room, whose state says whether userID may report.
type departureReport struct {
	userID string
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
	switch load := e.loads[join.RoomId]; {
	case !join.IsResume || len(join.DepartedPrefixes) == 0:
	case load != nil && load.departureReports != nil:
		for _, prefix := range join.DepartedPrefixes {
			if report := (departureReport{userID, prefix}); e.departureReportCount < maxReportedDepartureCount && !load.departureReports[report] {
				load.departureReports[report] = true
				e.departureReportCount++
			}
		}
	case e.reportedDepartures != nil:
		e.addDepartures(join.RoomId, userID, join.DepartedPrefixes...)
	}
}

// applyDepartureReports follows the load of r. If that has outlasted the start, the next seal expires them.
func (e *Engine) applyDepartureReports(r *room, load *roomLoad) {
	if e.reportedDepartures == nil && len(load.departureReports) > 0 {
		e.reportedDepartures = make(map[departure]bool)
	}
	for report := range load.departureReports {
		e.addDepartures(r.ID, report.userID, report.prefix)
	}
}

func (e *Engine) addDepartures(roomID, userID string, prefixes ...uint64) {
	// The disk may have lost the reporter's own join, so the right to join is all that can be demanded.
	r := e.rooms[roomID]
	if r != nil && r.IsResident() && r.authorizeJoin(userID) != nil {
		return
	}
	for _, prefix := range prefixes {
		if len(e.reportedDepartures) < maxReportedDepartureCount {
			e.reportedDepartures[departure{roomID, prefix}] = true
		}
	}
	if r != nil {
		r.mayExcludeOwn = true
		e.markDirty(r)
	}
}

// expireDepartures ends the period after a start in which reports count.
func (e *Engine) expireDepartures() {
	if e.recovery.HasDecidedMemberships() && !e.mayRecoverLostJoins() {
		e.reportedDepartures = nil
	}
}

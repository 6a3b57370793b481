package call

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxReportedDepartureCount bounds Machine.reportedDepartures, and Machine.loadReports.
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
func (m *Machine) recordDepartures(userID string, join *pb.Join) {
	switch reports := m.loadReports[join.RoomId]; {
	case !join.IsResume || len(join.DepartedPrefixes) == 0:
	case reports != nil:
		for _, prefix := range join.DepartedPrefixes {
			if report := (departureReport{userID, prefix}); m.loadReportCount < maxReportedDepartureCount && !reports[report] {
				reports[report] = true
				m.loadReportCount++
			}
		}
	case m.reportedDepartures != nil:
		m.addDepartures(join.RoomId, userID, join.DepartedPrefixes...)
	}
}

// BeginLoad reports that a room is being loaded in the background.
func (m *Machine) BeginLoad(roomID string) {
	if m.reportedDepartures != nil {
		m.loadReports[roomID] = make(map[departureReport]bool)
	}
}

// FinishLoad follows AddRoom. If the load has outlasted the start, the next seal expires its reports.
func (m *Machine) FinishLoad(r *Room) {
	reports := m.loadReports[r.ID]
	delete(m.loadReports, r.ID)
	if m.reportedDepartures == nil && len(reports) > 0 {
		m.reportedDepartures = make(map[departure]bool)
	}
	for report := range reports {
		m.addDepartures(r.ID, report.userID, report.prefix)
	}
}

func (m *Machine) addDepartures(roomID, userID string, prefixes ...uint64) {
	// The disk may have lost the reporter's own join, so the right to join is all that can be demanded.
	r := m.rooms[roomID]
	if r != nil && !r.state.MayJoin(userID) {
		return
	}
	for _, prefix := range prefixes {
		if len(m.reportedDepartures) < maxReportedDepartureCount {
			m.reportedDepartures[departure{roomID, prefix}] = true
		}
	}
	if r != nil {
		m.RecheckRoom(r)
	}
}

// ExpireDepartures follows the EndExcludedMemberships of a seal. It ends the period after a start in which reports count.
func (m *Machine) ExpireDepartures() {
	if m.recovery.HasDecidedMemberships() && !m.recovery.MayRecoverLostEvents(m.now) {
		m.reportedDepartures = nil
	}
}

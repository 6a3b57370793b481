package call

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxReportedDepartureCount bounds Machine.reportedDepartures, and Machine.loadReports.
const maxReportedDepartureCount = 1 << 18

// DepartureReasonMask selects the bits of a departure proof that are the leave's reason.
const DepartureReasonMask = 0xf

// departure names a local membership whose leave a device has seen.
//
// A leave that no mirror has can be lost with the disk, and P6 makes the server accept
// resumes. A device that was disconnected when its leave was recorded would get its membership back,
// and new keys with it, which P4 forbids. The other
// devices of the call hold the only reachable copy of such a leave, and report it when they
// resume. Any account could send a report, so it counts only with the proof that this server sent with the
// removal.
type departure struct {
	roomID string
	prefix uint64
}

// departureReport waits for the load of its room, whose state says whether userID may report.
type departureReport struct {
	userID        string
	prefix, proof uint64
}

func validateDepartures(join *pb.Join) error {
	if count := len(join.DepartedPrefixes); count > limits.MaxDepartureCount {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "departed_prefixes has %d elements, limit is %d", count, limits.MaxDepartureCount)
	}
	if count := len(join.DepartureProofs); count > 0 && count != len(join.DepartedPrefixes) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "departure_proofs has %d elements, expected 0 or the %d of departed_prefixes", count, len(join.DepartedPrefixes))
	}
	return nil
}

func listDepartureReports(userID string, join *pb.Join) []departureReport {
	reports := make([]departureReport, len(join.DepartedPrefixes))
	for index, prefix := range join.DepartedPrefixes {
		reports[index] = departureReport{userID, prefix, join.DepartureProofs[index]}
	}
	return reports
}

// recordDepartures records the departures that a resume reports. The next finalisation ends those memberships before it
// publishes any roster.
func (m *Machine) recordDepartures(userID string, join *pb.Join) {
	switch reports := m.loadReports[join.RoomId]; {
	case !join.IsResume || len(join.DepartureProofs) == 0:
	case reports != nil:
		for _, report := range listDepartureReports(userID, join) {
			if m.loadReportCount < maxReportedDepartureCount && !reports[report] {
				reports[report] = true
				m.loadReportCount++
			}
		}
	case m.reportedDepartures != nil:
		m.addDepartures(join.RoomId, userID, listDepartureReports(userID, join)...)
	}
}

// BeginLoad records that a room is being loaded in the background. Departures that are reported for it wait until
// FinishLoad.
func (m *Machine) BeginLoad(roomID string) {
	if m.reportedDepartures != nil {
		m.loadReports[roomID] = make(map[departureReport]bool)
	}
}

// FinishLoad applies the departures that were reported during the room's load, and must be called after AddRoom.
// If the server's recovery has ended meanwhile, they count only in the next finalisation.
func (m *Machine) FinishLoad(r *Room) {
	reports := m.loadReports[r.ID]
	delete(m.loadReports, r.ID)
	if m.reportedDepartures == nil && len(reports) > 0 {
		m.reportedDepartures = make(map[departure]pb.LeaveReason)
	}
	for report := range reports {
		m.addDepartures(r.ID, report.userID, report)
	}
}

func (m *Machine) addDepartures(roomID, userID string, reports ...departureReport) {
	// The reporter's own join of the room may have been lost with the disk, so it only needs permission to join.
	r := m.rooms[roomID]
	if r != nil && !r.state.MayJoin(userID) {
		return
	}
	for _, report := range reports {
		if reason := m.verifyReport(report); reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && len(m.reportedDepartures) < maxReportedDepartureCount {
			reported := departure{roomID, report.prefix}
			m.reportedDepartures[reported] = cmp.Or(m.reportedDepartures[reported], reason)
		}
	}
	if r != nil {
		r.hasReportedDepartures = true
		m.RecheckRoom(r)
	}
}

// verifyReport returns the reason that the proof of report states, or UNSPECIFIED if it is invalid.
func (m *Machine) verifyReport(report departureReport) pb.LeaveReason {
	reason := pb.LeaveReason(report.proof & DepartureReasonMask)
	isLeave := reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && reason != pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	if !isLeave || report.proof != m.host.ComputeDepartureProof(report.prefix, reason) {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return reason
}

// findReportedLeave returns why a reported departure ends member, or UNSPECIFIED.
func (m *Machine) findReportedLeave(member *membership) pb.LeaveReason {
	if reason := m.findReportedRemoval(member.room, member.predecessor); reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		return reason
	}
	if member.isNew {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return m.reportedDepartures[departure{member.room.ID, member.entry.ID.GetPrefix()}]
}

// findReportedRemoval returns the reason of a proven report that a moderator or the operator ended the membership of expiry or
// one of its predecessors, or UNSPECIFIED. No automatic rejoin may continue it then. expiry may be nil.
func (m *Machine) findReportedRemoval(r *Room, expiry *pb.Expiry) pb.LeaveReason {
	if expiry != nil && len(m.reportedDepartures) > 0 {
		for _, prefix := range admission.ListSeriesPrefixes(expiry) {
			if reason := m.reportedDepartures[departure{r.ID, prefix}]; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && event.IsByModerator(reason) {
				return reason
			}
		}
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// ExpireDepartures stops accepting reported departures once the recovery after a start is over. In a finalisation it must
// be called after EndExcludedMemberships.
func (m *Machine) ExpireDepartures() {
	if m.reportedDepartures != nil && m.recovery.HasDecidedMemberships() && !m.recovery.MayRecoverLostEvents(m.now) && m.now >= m.recovery.GetGraceEndTime() {
		applyDeparturesToParkedJoins(m)
		m.reportedDepartures = nil
	}
}

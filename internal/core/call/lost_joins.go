package call

import (
	"github.com/rollcall/rollcall/internal/core/admission"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A device is a copy of its own entry, so a membership continues on the same terms whether or not the disk has its join: its lease
// cannot have fired, and no leave of it is known. The resume is then decided as a rejoin that continues itself, and its entry is
// signed again. The key, and so the membership ID, are the same, and every server merges two such entries. See journal/decisions/roster/lost-joins.md.

// provesLostLease reports whether j, which has just arrived, is a resume with a lease that was running at the server's start.
func provesLostLease(m *Machine, j *Join) bool {
	return j.Message.IsResume && m.reportedDepartures != nil && m.recovery.MayLackJoin(j.leaseStartedAt, m.now)
}

// restoreLostJoin makes j a restoration, if it qualifies and no mirror or peer is awaited any longer. r may be nil.
func restoreLostJoin(m *Machine, r *Room, j *Join) {
	if !j.hasProvenLease || m.recovery.MayRecoverLostEvents(m.now) {
		return
	}
	// The tombstone of a refused resume allows a rejoin, but its device may have made one.
	j.IsRestoration = !isReportedDeparted(m, j) && m.readTombstones(r, j.ID) == (admission.Tombstones{}) && m.host.FindLocalTombstone(j.ID) == nil
	if j.IsRestoration {
		j.PreviousID = j.ID
	}
}

func isReportedDeparted(m *Machine, j *Join) bool {
	return m.reportedDepartures[departure{j.Message.RoomId, j.ID.GetPrefix()}] != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// applyDeparturesToParkedJoins must precede the deletion of the reported departures.
func applyDeparturesToParkedJoins(m *Machine) {
	for _, j := range m.parked {
		if isReportedDeparted(m, j) {
			j.hasProvenLease, j.IsRestoration = false, false
		}
	}
}

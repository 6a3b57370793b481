package recovery

import (
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// LogStatus says whether the disk has lost events of earlier runs.
type LogStatus uint8

const (
	// LogUnverified means that evidence may still arrive.
	LogUnverified LogStatus = iota
	// LogIntact means that there is no evidence of a loss, and that none is awaited.
	LogIntact
	// LogTruncated means that there is evidence of a loss.
	LogTruncated
)

// GetLogStatus adds the peers' evidence to the mirrors'. P6: a log that nobody has shown to be truncated
// within limits.LostJoinTimeout counts as intact.
func (m *Machine) GetLogStatus(now clock.Time, mirrored LogStatus) LogStatus {
	switch {
	case m.hasLostEvents || mirrored == LogTruncated:
		return LogTruncated
	case m.isInherited:
		return LogIntact
	case !m.hasCaughtUp:
		// A peer may have events that the mirrors missed.
		return LogUnverified
	case !m.MayRecoverLostEvents(now):
		return LogIntact
	default:
		return mirrored
	}
}

// HasLostEvents reports whether a peer or a mirror has returned an own event that the disk lacked.
func (m *Machine) HasLostEvents() bool { return m.hasLostEvents }

// MayRecoverLostEvents reports whether a mirror or a peer that answers late is still waited for.
func (m *Machine) MayRecoverLostEvents(now clock.Time) bool {
	return now.Sub(m.startedAt) < limits.LostJoinTimeout
}

// IsLeaseProven reports whether a lease that was extended at keepAliveAt was still running when the server started. No
// lost part of the log can then have fired it.
func (m *Machine) IsLeaseProven(keepAliveAt clock.Time) bool {
	return m.startedAt.Sub(keepAliveAt) < limits.LeaseDelay
}

// MayLackJoin reports whether the start may have lost the join of a membership whose lease was extended at keepAliveAt and is proven.
// A failover loses nothing, so it only continues that period.
func (m *Machine) MayLackJoin(keepAliveAt, now clock.Time) bool {
	return m.IsLeaseProven(keepAliveAt) && keepAliveAt <= m.startedAt && (!m.isInherited || now.Sub(m.startedAt) < limits.LeaseDelay)
}

// RecordLostEvent precedes the storing of an own event that the disk lacked. That destroys the evidence of the loss, so
// with mustRecordLoss the caller marks the disk, until RecordRenewal reports that all memberships are decided.
func (m *Machine) RecordLostEvent() (mustRecordLoss bool) {
	mustRecordLoss, m.hasLostEvents = !m.hasLostEvents && !m.hasDecidedAllRooms, true
	return mustRecordLoss
}

// RecordLostRoom reports that a peer has own events in a room that neither the disk nor a mirror has.
func (m *Machine) RecordLostRoom() { m.hasLostRooms = true }

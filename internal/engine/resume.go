package engine

import (
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/limits"
)

// This file decides which memberships of earlier runs go on. The disk may have lost their leaves, so
// each is unconfirmed at first: its lease is overdue, and senders give it no key. Its device's resume
// confirms it, unless the server has evidence of a disk loss and the lease may have fired in the lost
// part of the log. The device then rejoins as a new membership (P4). See journal/lost-leaves.md.

// maxUnconfirmedDuration is how long after a device's last confirmation its lease is still running.
// The confirmation may follow the last keep-alive by one interval.
const maxUnconfirmedDuration = limits.LeaseDelay - limits.KeepAliveInterval

// recordResume counts request as a keep-alive of m, and confirms m if its lease cannot have fired.
func (e *Engine) recordResume(m *membership, request *joinRequest) {
	m.recordKeepAlive(request.session.keepAliveAt)
	e.countResume(m)
	switch {
	case !m.entry.IsUnconfirmed():
	case m.isNew || e.isLeaseProven(request) || e.getLogStatus() == mirror.LogIntact:
		e.confirmMembership(m)
	case !m.isAwaitingLogStatus:
		m.isAwaitingLogStatus = true
		e.readiness.awaitingLogStatus = append(e.readiness.awaitingLogStatus, m)
	}
}

// isLeaseProven reports whether the device of request still had a running lease when this run started.
func (e *Engine) isLeaseProven(request *joinRequest) bool {
	return e.options.StartedAt.Sub(request.confirmedAt) < maxUnconfirmedDuration
}

// recordLostEvent runs before an own event that the disk lacked is stored. That destroys the evidence of
// the loss, so the disk keeps a mark until the server is ready.
func (e *Engine) recordLostEvent() {
	if !e.readiness.hasLostEvents && !e.readiness.isReady {
		e.options.Mirror.RecordLoss(e.getWrites())
	}
	e.readiness.hasLostEvents = true
}

// getLogStatus adds the peers' evidence to the mirrors'. P6: a log that nobody has shown to be truncated
// within lostJoinTimeout counts as intact.
func (e *Engine) getLogStatus() mirror.LogStatus {
	switch status := e.options.Mirror.GetLogStatus(); {
	case e.readiness.hasLostEvents:
		return mirror.LogTruncated
	case status == mirror.LogIntact && !e.readiness.hasCaughtUp:
		// A peer may have events that the mirrors missed.
		return mirror.LogUnverified
	case status == mirror.LogUnverified && e.readiness.hasCaughtUp && !e.mayRecoverLostJoins():
		return mirror.LogIntact
	default:
		return status
	}
}

// decideResumes confirms or ends the memberships that wait for the log's status. Their leases are
// overdue, so it must run before any lease fires.
func (e *Engine) decideResumes() {
	awaiting := e.readiness.awaitingLogStatus
	if len(awaiting) == 0 {
		return
	}
	status := e.getLogStatus()
	if status == mirror.LogUnverified || (status == mirror.LogTruncated && !e.readiness.hasCaughtUp) {
		e.leases.GrantGrace(min(e.now.Add(resumeGraceExtension), e.options.StartedAt.Add(lostJoinTimeout)))
		return
	}
	e.readiness.awaitingLogStatus = nil
	for _, m := range awaiting {
		switch {
		case e.memberships[m.entry.ID] != m:
		case status == mirror.LogIntact:
			e.confirmMembership(m)
		default:
			e.expireMembership(m)
		}
	}
}

func (e *Engine) confirmMembership(m *membership) {
	m.entry.SetUnconfirmed(false)
	m.recordKeepAlive(m.keepAliveAt)
	e.markDirty(m.room)
}

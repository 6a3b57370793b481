package engine

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/limits"
)

// This file decides which memberships of earlier runs go on. The disk may have lost their leaves, so
// each is unresumed at first: its lease is overdue, and senders give it no key. Its device's resume
// confirms it, unless the server has evidence of a disk loss and the lease may have fired in the lost
// part of the log. The device then rejoins as a new membership (P4). See journal/lost-leaves.md.

// isAdmitted reports whether the membership's device may be sent its roster.
func (m *membership) isAdmitted() bool {
	return !m.isUnresumed && m.entry.IsShown() && !m.entry.IsUnconfirmed()
}

// recordResume counts request as a keep-alive of m, and confirms m if its lease cannot have fired.
func (e *Engine) recordResume(m *membership, request *joinRequest) {
	m.recordKeepAlive(request.session.keepAliveAt)
	isJoin := m.isNew && m.isUnresumed
	if startedAt := e.recovery.GetGraceStartTime(); m.countedGraceStart != startedAt {
		m.countedGraceStart = startedAt
		if !isJoin {
			e.stepRecovery(recovery.Resumed{})
		}
	}
	if !m.isUnresumed {
		return
	}
	if !isJoin && e.now < request.confirmedAt.Add(limits.KeyValidity) {
		// A device that is muted already loses little by waiting.
		endsAt := request.confirmedAt.Add(limits.MaxHeldConfirmationAge)
		m.room.holdEndsAt = min(cmp.Or(m.room.holdEndsAt, endsAt), endsAt)
	}
	switch {
	case isJoin || e.recovery.IsLeaseProven(request.confirmedAt) || e.getLogStatus() == recovery.LogIntact:
		e.confirmMembership(m)
	case !m.isAwaitingLogStatus:
		m.isAwaitingLogStatus = true
		e.awaitingLogStatus = append(e.awaitingLogStatus, m)
	}
}

// decideResumes confirms or ends the memberships that wait for the log's status.
func (e *Engine) decideResumes() {
	awaiting := e.awaitingLogStatus
	if len(awaiting) == 0 || !e.recovery.IsRenewing() {
		return
	}
	status := e.getLogStatus()
	if status == recovery.LogUnverified {
		return
	}
	e.awaitingLogStatus = nil
	for _, m := range awaiting {
		m.isAwaitingLogStatus = false
		switch {
		case e.memberships[m.entry.ID] != m || !m.isUnresumed:
		case status == recovery.LogIntact:
			e.confirmMembership(m)
		default:
			e.expireMembership(m)
		}
	}
}

func (e *Engine) confirmMembership(m *membership) {
	m.isUnresumed = false
	m.recordKeepAlive(m.keepAliveAt)
	e.markDirty(m.room)
}

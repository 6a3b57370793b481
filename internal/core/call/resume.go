package call

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/limits"
)

// This file decides which memberships of earlier runs continue. The disk may have lost their leaves, so each
// starts as unresumed: its lease is overdue, and senders give it no key. Its device's resume confirms it, unless
// the server has evidence of a disk loss and the lease may have expired in the lost part of the log. The device
// then rejoins as a new membership (P4). See journal/decisions/failures/lost-leaves.md.

// isAdmitted reports whether the membership's device may be sent its roster.
func (member *membership) isAdmitted() bool {
	return !member.isUnresumed && member.entry.IsShown() && !member.entry.IsUnconfirmed()
}

// recordResume counts j as a keep-alive of member, and confirms member if its lease cannot have fired.
func (m *Machine) recordResume(member *membership, j *Join) {
	m.extendLease(member, j.session.keepAliveAt)
	if j.isFromEdge() {
		m.edgesSettleAt = m.now.Add(edgeSettleDelay)
	}
	isJoin := member.isNew && member.isUnresumed
	if startedAt := m.recovery.GetGraceStartTime(); member.countedGraceStart != startedAt {
		member.countedGraceStart = startedAt
		if !isJoin && !j.isFromEdge() {
			m.graceCounter.resumeCount++
			m.addEffect(Resumed)
		}
	}
	if !member.isUnresumed {
		return
	}
	if !isJoin && m.now < j.confirmedAt.Add(limits.KeyValidity) {
		// The call waits for its absent members only until this device's key would expire. A device that is muted
		// already sets no such deadline.
		endsAt := j.confirmedAt.Add(limits.MaxHeldConfirmationAge)
		member.room.holdEndsAt = min(cmp.Or(member.room.holdEndsAt, endsAt), endsAt)
	}
	switch {
	case isJoin || m.recovery.IsLeaseProven(j.leaseStartedAt) || m.isLogIntact():
		m.confirmMembership(member)
	case !member.isAwaitingLogStatus:
		member.isAwaitingLogStatus = true
		m.awaitingLogStatus = append(m.awaitingLogStatus, member)
	}
}

// DecideResumes confirms or ends the memberships that wait for the log's status.
func (m *Machine) DecideResumes() {
	awaiting := m.awaitingLogStatus
	if len(awaiting) == 0 || !m.recovery.IsRenewing() {
		return
	}
	isKnown, isIntact := m.host.GetLogStatus()
	if !isKnown {
		return
	}
	m.awaitingLogStatus = nil
	for _, member := range awaiting {
		member.isAwaitingLogStatus = false
		switch {
		case m.memberships[member.entry.ID] != member || !member.isUnresumed:
		case isIntact:
			m.confirmMembership(member)
		default:
			m.expireMembership(member)
		}
	}
}

func (m *Machine) confirmMembership(member *membership) {
	member.isUnresumed = false
	m.extendLease(member, member.keepAliveAt)
	m.markDirty(member.room)
}

func (m *Machine) isLogIntact() bool {
	_, isIntact := m.host.GetLogStatus()
	return isIntact
}

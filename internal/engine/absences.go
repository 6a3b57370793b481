package engine

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
)

// A local membership is absent while its lease is overdue and the grace period delays its leave. The server
// names it to the room's servers, and its renewals are partial for as long as any is absent. So no renewal
// ever covers a membership without a running lease (P2), and a missing device delays no other call.
// See journal/partial-renewals.md.

// roomAbsences has the absent memberships of one room.
type roomAbsences struct {
	members map[*membership]struct{}
	// statedAt is when the room's own origin last got new roster.Absences.
	statedAt clock.Time
}

// fireLeases commits the leave of every silent device, or makes it absent. No limit applies to it.
func (e *Engine) fireLeases() {
	e.decideResumes()
	for due, ok := e.leases.PopDue(e.now); ok; due, ok = e.leases.PopDue(e.now) {
		// P8: a failover is no outage, so a lease that the previous leader handed on gets no grace.
		if e.options.GetLastKeepAlive != nil && due.keepAliveAt != 0 && e.recovery.GetGraceStartTime() == e.options.StartedAt {
			e.expireMembership(due)
			continue
		}
		if e.absences[due.room] == nil {
			e.absences[due.room] = &roomAbsences{members: make(map[*membership]struct{})}
		}
		e.absences[due.room].members[due] = struct{}{}
		e.markDirty(due.room)
	}
	if len(e.absences) == 0 || e.now < e.getGraceEndTime() {
		return
	}
	for r, absences := range e.absences {
		e.restoreLeases(r)
		for m := range absences.members {
			if !m.isAwaitingLogStatus {
				e.expireMembership(m)
			}
		}
	}
}

func (e *Engine) getGraceEndTime() clock.Time {
	if e.replication.HasLegacyPeer() {
		return e.recovery.GetGraceEndTime().Add(-limits.LegacyGraceReduction)
	}
	return e.recovery.GetGraceEndTime()
}

// restoreLeases ends the absence of each membership of r that has had a keep-alive.
func (e *Engine) restoreLeases(r *room) {
	for m := range e.absences[r].members {
		if e.leases.Restore(m.lease, e.now) {
			e.removeAbsence(m)
		}
	}
}

func (e *Engine) removeAbsence(m *membership) {
	if absences := e.absences[m.room]; absences != nil {
		delete(absences.members, m)
		e.markDirty(m.room)
	}
}

// scheduleAbsences has the next seal state the absences that keep-alives or the time have changed.
func (e *Engine) scheduleAbsences() {
	if len(e.absences) == 0 {
		return
	}
	for r := range e.absences {
		e.restoreLeases(r)
		if e.hasNewAbsences(r) {
			e.markDirty(r)
		}
	}
	e.signalReadiness()
}

// getAbsencePolicy returns the IsHeld and the Audience of the roster.Absences of r.
func (e *Engine) getAbsencePolicy(r *room) (isHeld bool, audience roster.Audience) {
	if !e.absences[r].hasUnresumedMember() {
		return false, e.recovery.GetAudience(e.now, roster.Overdue, false)
	}
	endsAt := e.recovery.GetHoldEndTime()
	return e.now < min(endsAt, cmp.Or(r.holdEndsAt, endsAt)), e.recovery.GetAudience(e.now, roster.Unresumed, e.isCorroborated(r))
}

// isCorroborated reports whether another server still shows the unresumed members of r: it has outlived the
// outage, and has no own event of this server, such as a leave, that this server lacks.
func (e *Engine) isCorroborated(r *room) bool {
	isShowing := func(remote *replication.Origin) bool {
		return remote.IsParticipant && remote.Entries.GetConfirmedAt() != 0 && e.now < remote.Peer.ReturnedAt.Add(limits.EntryTTL)
	}
	return slices.ContainsFunc(r.ListRemoteOrigins(), isShowing) && !slices.ContainsFunc(r.ListRemoteOrigins(), (*replication.Origin).IsOfferingOwnEvents)
}

// hasUnresumedMember accepts nil.
func (a *roomAbsences) hasUnresumedMember() bool {
	if a == nil {
		return false
	}
	for m := range a.members {
		if m.isUnresumed {
			return true
		}
	}
	return false
}

func (m *membership) getAbsence() roster.Absence {
	if m.isUnresumed {
		return roster.Unresumed
	}
	return roster.Overdue
}

// hasNewAbsences reports whether the stated absences of r must be replaced. A new absence cannot wait. A return
// can, unless it is the last, so that a large call's returns cost its devices one change a second.
func (e *Engine) hasNewAbsences(r *room) bool {
	absences, stated := e.absences[r], r.Own.Entries.GetAbsences()
	isHeld, audience := e.getAbsencePolicy(r)
	if stated == nil || len(absences.members) == 0 || stated.Audience != audience || stated.IsHeld != isHeld {
		return true
	}
	for m := range absences.members {
		if stated.ByPrefix[m.entry.ID.GetPrefix()] != m.getAbsence() {
			return true
		}
	}
	return len(absences.members) < len(stated.ByPrefix) && e.now.Sub(absences.statedAt) >= limits.RenewalInterval
}

// renewOwnEntries states the new absences, to the own rosters and ahead of the seal's renewals to the peers.
func (e *Engine) renewOwnEntries() {
	if len(e.absences) > 0 {
		for _, listed := range e.replication.ListDirtyRooms() {
			r := e.rooms[listed.ID]
			if e.absences[r] == nil {
				continue
			}
			e.restoreLeases(r)
			if e.hasNewAbsences(r) {
				e.stateAbsences(r)
			}
		}
	}
	kind := e.getRenewalKind()
	e.replication.RenewOwnEntries(kind)
	e.stepRecovery(recovery.Renewed{IsFull: kind == replication.FullRenewal})
}

func (e *Engine) stateAbsences(r *room) {
	var stated *roster.Absences
	if absences := e.absences[r]; len(absences.members) > 0 {
		absences.statedAt = e.now
		stated = &roster.Absences{ByPrefix: make(map[uint64]roster.Absence, len(absences.members))}
		stated.IsHeld, stated.Audience = e.getAbsencePolicy(r)
		for m := range absences.members {
			stated.ByPrefix[m.entry.ID.GetPrefix()] = m.getAbsence()
		}
	} else {
		delete(e.absences, r)
		e.signalReadiness()
	}
	e.replication.PushAbsences(r.Room, stated)
}

func (e *Engine) getRenewalKind() replication.RenewalKind {
	if len(e.absences) > 0 {
		return replication.PartialRenewal
	}
	return replication.FullRenewal
}

func (e *Engine) countAbsentMemberships() (count int) {
	for _, absences := range e.absences {
		count += len(absences.members)
	}
	return count
}

package call

import (
	"cmp"
	"iter"
	"maps"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
)

// A local membership is absent while its lease is overdue and the grace period delays its leave. The server names
// its absent memberships to the room's other servers, and while it has any, its renewals are partial: they cover
// all memberships except those. So no renewal ever covers a membership without a running lease (P2), and a missing
// device delays no other call. See journal/decisions/failures/partial-renewals.md.

// roomAbsences has the absent memberships of one room.
type roomAbsences struct {
	// members has the time at which each became absent, advanced by skipLongStall.
	members map[*membership]clock.Time
	// statedAt is when the room's own origin last got new roster.Absences.
	statedAt clock.Time
}

// FireLeases is the first step of a finalisation. For each overdue lease it commits the leave, or during the grace period
// marks the membership absent. No rate limit applies to these leaves.
func (m *Machine) FireLeases() {
	m.DecideResumes()
	skipLongStall(m.absences, m.now.Sub(m.leasesFiredAt))
	for due, ok := m.leases.PopDue(m.now); ok; due, ok = m.leases.PopDue(m.now) {
		isRestored := m.applyLossCredit(due)
		if isRestored {
			continue
		}
		if m.absences[due.room] == nil {
			m.absences[due.room] = &roomAbsences{members: make(map[*membership]clock.Time)}
		}
		m.absences[due.room].members[due] = m.now
		m.markDirty(due.room)
	}
	if m.leasesFiredAt == 0 {
		m.edgesSettleAt = m.now.Add(edgeSettleDelay)
	}
	if m.leasesFiredAt = m.now; len(m.absences) == 0 {
		return
	}
	m.fireDueLeases()
	if m.now < m.recovery.GetGraceEndTime() {
		return
	}
	for r, absences := range m.absences {
		m.restoreLeases(r)
		for member := range absences.members {
			if !member.isAwaitingLogStatus && !m.hasRecentKeepAlive(member) && !m.isProbed(member) && !m.awaitsThrottledDial(member) {
				m.expireMembership(member)
			}
		}
	}
}

// maxCountedStall is the most that one stall adds to an absence. A member that became absent just before it keeps limits.ResumeGrace (P6).
const maxCountedStall = limits.GracePeriod - limits.ResumeGrace

// skipLongStall removes from each absence the part of gap, the time between two finalisations, that exceeds maxCountedStall.
func skipLongStall(absencesByRoom map[*Room]*roomAbsences, gap time.Duration) {
	if skipped := gap - maxCountedStall; skipped > 0 {
		for _, absences := range absencesByRoom {
			for member, absentAt := range absences.members {
				absences.members[member] = absentAt.Add(skipped)
			}
		}
	}
}

// isProbed reports whether a probe has announced the resume of member's device.
func (m *Machine) isProbed(member *membership) bool {
	return m.options.IsProbed != nil && m.options.IsProbed(member.entry.UserID, member.entry.Content.DeviceId)
}

// awaitsThrottledDial reports whether member's leave waits for a browser that a long outage has throttled (P6). Its entry has
// expired on every roster, so that extends no membership (P2). Partial renewals may have covered it since the last full one, while
// its lease ran or in an earlier run, so that one's age is no proof (P3).
func (m *Machine) awaitsThrottledDial(member *membership) bool {
	mayBeShown := member.keepAliveAt != 0 && m.now.Sub(member.keepAliveAt) < limits.LeaseDelay+limits.EntryTTL ||
		member.isUnresumed && member.room.state.WasShownByPeer(member.entry.ID)
	return !mayBeShown && m.recovery.HasEntryExpired(m.now, member.getAbsence()) && !m.recovery.IsGraceAfterFailovers() &&
		m.now.Sub(m.recovery.GetGraceStartTime()) < limits.GracePeriod+limits.MaxThrottledDialGap
}

// fireDueLeases ends the absent memberships whose leaves cannot wait for the end of a grace period that follows a
// series of failovers. The server has been up throughout, so P2 allows only limits.MaxSilence.
func (m *Machine) fireDueLeases() {
	if !m.recovery.IsGraceAfterFailovers() || m.now < max(m.edgesSettleAt, m.resumesDelayedAt.Add(edgeSettleDelay)) {
		return
	}
	for r, absences := range m.absences {
		m.restoreLeases(r)
		for member := range absences.members {
			if !member.isUnresumed && m.now.Sub(member.keepAliveAt) >= limits.MaxLeaseDelay {
				m.expireMembership(member)
			}
		}
	}
}

// restoreLeases ends the absence of each membership of r that has had a keep-alive.
func (m *Machine) restoreLeases(r *Room) {
	for member := range m.absences[r].members {
		isRestored := m.leases.Restore(&member.lease, m.now)
		if isRestored {
			m.removeAbsence(member)
		}
	}
}

func (m *Machine) removeAbsence(member *membership) {
	if absences := m.absences[member.room]; absences != nil {
		delete(absences.members, member)
		m.markDirty(member.room)
	}
}

// ScheduleAbsences must be called at each tick. It marks the rooms dirty whose absences have changed through a
// keep-alive or the passing of time, so that the next finalisation announces them, and those whose joins may wait for them.
func (m *Machine) ScheduleAbsences() {
	if len(m.absences) == 0 {
		return
	}
	for r := range m.absences {
		m.restoreLeases(r)
		if m.hasNewAbsences(r) || len(r.bound) > 0 {
			m.markDirty(r)
		}
	}
	m.addEffect(AbsencesChanged)
}

// getAbsencePolicy returns the IsHeld and the Audience of the roster.Absences of r.
func (m *Machine) getAbsencePolicy(r *Room) (isHeld bool, audience roster.Audience) {
	if !m.absences[r].hasUnresumedMember() {
		return false, r.state.GetAudience(roster.Overdue)
	}
	endsAt := m.recovery.GetHoldEndTime()
	return m.now < min(endsAt, cmp.Or(r.holdEndsAt, endsAt)), r.state.GetAudience(roster.Unresumed)
}

// hasUnresumedMember reports whether an absent membership is from an earlier run and has not been resumed. a may
// be nil.
func (a *roomAbsences) hasUnresumedMember() bool {
	if a == nil {
		return false
	}
	for member := range a.members {
		if member.isUnresumed {
			return true
		}
	}
	return false
}

func (member *membership) getAbsence() roster.Absence {
	if member.isUnresumed {
		return roster.Unresumed
	}
	return roster.Overdue
}

// isUnlisted reports whether the API omits an absent member although its room has the given audience.
func (member *membership) isUnlisted(audience roster.Audience) bool {
	return audience == roster.AudienceAll && member.isUnresumed && member.room.state.IsOmittedByPeers(member.entry.ID)
}

// isHidden reports whether even this server's devices omit a member that has been absent since absentAt. They keep it for one grace
// period, and not for each of a series of stalls (P2). Its membership remains (P6).
func (member *membership) isHidden(absentAt, now clock.Time) bool {
	return !member.isUnresumed && now.Sub(member.keepAliveAt) >= limits.LeaseDelay+limits.EntryTTL && now.Sub(absentAt) >= limits.GracePeriod
}

// hasNewAbsences reports whether the announced absences of r must be replaced. A new absence is announced at once,
// and so is the end of the last one. Other returns are announced once a second, so that they cost the devices of a
// large call few roster changes.
func (m *Machine) hasNewAbsences(r *Room) bool {
	absences, stated := m.absences[r], r.own.GetAbsences()
	isHeld, audience := m.getAbsencePolicy(r)
	if stated == nil || len(absences.members) == 0 || stated.Audience != audience || stated.IsHeld != isHeld {
		return true
	}
	for member, absentAt := range absences.members {
		prefix := member.entry.ID.GetPrefix()
		if stated.ByPrefix[prefix] != member.getAbsence() || stated.Unlisted[prefix] != member.isUnlisted(audience) || stated.Hidden[prefix] != member.isHidden(absentAt, m.now) {
			return true
		}
	}
	return len(absences.members) < len(stated.ByPrefix) && m.now.Sub(absences.statedAt) >= limits.RenewalInterval
}

// StateAbsences announces the room's absences if they have changed. It is part of the finalisation of a dirty room, after
// its leaves and before the renewal.
func (m *Machine) StateAbsences(r *Room) {
	if m.absences[r] == nil {
		return
	}
	m.restoreLeases(r)
	if m.hasNewAbsences(r) {
		m.replaceAbsences(r)
	}
}

func (m *Machine) replaceAbsences(r *Room) {
	var stated *roster.Absences
	if absences := m.absences[r]; len(absences.members) > 0 {
		absences.statedAt = m.now
		stated = &roster.Absences{ByPrefix: make(map[uint64]roster.Absence, len(absences.members)), Unlisted: make(map[uint64]bool), Hidden: make(map[uint64]bool)}
		stated.IsHeld, stated.Audience = m.getAbsencePolicy(r)
		for member, absentAt := range absences.members {
			stated.ByPrefix[member.entry.ID.GetPrefix()] = member.getAbsence()
			if member.isHidden(absentAt, m.now) {
				stated.Hidden[member.entry.ID.GetPrefix()] = true
			}
			if member.isUnlisted(stated.Audience) {
				stated.Unlisted[member.entry.ID.GetPrefix()] = true
			}
		}
	} else {
		delete(m.absences, r)
		m.addEffect(AbsencesChanged)
	}
	m.addEffect(PushAbsences{r, stated})
}

// HasAbsences reports whether the server's renewals must be partial.
func (m *Machine) HasAbsences() bool { return len(m.absences) > 0 }

// HasUnresumedMember reports whether a membership of an earlier run is absent from the room.
func (m *Machine) HasUnresumedMember(r *Room) bool { return m.absences[r].hasUnresumedMember() }

// HasUnlistedMember reports whether the API omits an unresumed member of the room even with roster.AudienceAll.
func (m *Machine) HasUnlistedMember(r *Room) bool {
	if absences := m.absences[r]; absences != nil {
		for member := range absences.members {
			if member.isUnlisted(roster.AudienceAll) {
				return true
			}
		}
	}
	return false
}

// HasPendingListing reports whether the API still omits an absent member of the room that the next StateAbsences lists.
func (m *Machine) HasPendingListing(r *Room) bool {
	stated := r.own.GetAbsences()
	if _, audience := m.getAbsencePolicy(r); stated == nil || m.absences[r] == nil || audience != roster.AudienceAll {
		return false
	}
	for member := range m.absences[r].members {
		if (stated.Audience != roster.AudienceAll || stated.Unlisted[member.entry.ID.GetPrefix()]) && !member.isUnlisted(roster.AudienceAll) {
			return true
		}
	}
	return false
}

// ListAbsentRooms returns the rooms that have absences.
func (m *Machine) ListAbsentRooms() iter.Seq[*Room] { return maps.Keys(m.absences) }

// CountAbsentMemberships returns how many leases are overdue.
func (m *Machine) CountAbsentMemberships() (count int) {
	for _, absences := range m.absences {
		count += len(absences.members)
	}
	return count
}

package recovery

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
)

// In the grace period after a start or a stall, no lease fires (P6). That extends no membership (P2): on every
// server, an absent membership's TTL counts from the last full renewal, and package call limits a series of periods.

// maxPendingResumeDelay is how long a new leader needs to get the resumes that the nodes have kept for it.
const maxPendingResumeDelay = 500 * time.Millisecond

// maxProbeCount bounds Machine.probeDeadlines, and exceeds the number of devices of a server.
const maxProbeCount = 1 << 20

func (m *Machine) startGrace(now clock.Time) {
	m.graceStartedAt, m.graceEndsAt, m.graceCredit = now, max(m.graceEndsAt, now.Add(limits.GracePeriod)), 0
	m.isGraceAfterFailovers = false
}

// ExtendGrace lets a storm of resumes finish. Each is authenticated and counts once, so no flood extends the period.
func (m *Machine) ExtendGrace(now clock.Time) {
	m.resumedAt = now
	if now < m.graceEndsAt {
		m.graceEndsAt = max(m.graceEndsAt, min(m.graceEndsAt.Add(limits.GracePerResume), now.Add(limits.MaxResumeGap)))
	}
}

// HoldGrace keeps the period from ending while the server itself delays the resumes, at whatever rate it takes them (P6). The
// waiting connections may all be joiners, so the hold ends one lease after the last resume.
func (m *Machine) HoldGrace(now clock.Time) {
	if now < m.GetGraceEndTime() {
		m.graceEndsAt = max(m.graceEndsAt, min(now.Add(limits.MaxResumeGap), max(m.graceStartedAt, m.resumedAt).Add(limits.LeaseDelay)))
	}
}

// RecordProbe prolongs the period for one device, which has reached the server in time (P6). Once the server serves and
// the period has ended for the others, a probe has no effect, so a series of them keeps no silent device (P2).
func (m *Machine) RecordProbe(now clock.Time, markDigest uint32) {
	if now >= m.GetGraceEndTime() && m.IsServing() {
		return
	}
	if !m.HasProbes(now) {
		m.probeDeadlines = make(map[uint32]clock.Time)
	}
	if _, isKnown := m.probeDeadlines[markDigest]; isKnown || len(m.probeDeadlines) < maxProbeCount {
		m.lastProbeDeadline = now.Add(limits.MaxResumeGap)
		m.probeDeadlines[markDigest] = m.lastProbeDeadline
	}
}

// HasProbes reports whether IsProbed is true for any device.
func (m *Machine) HasProbes(now clock.Time) bool { return now < m.lastProbeDeadline }

// IsProbed reports whether a probe with markDigest still prolongs its device's grace period.
func (m *Machine) IsProbed(now clock.Time, markDigest uint32) bool {
	return now < m.probeDeadlines[markDigest]
}

// IsGraceProlonged reports whether the grace period of any device outlasts the time in which rosters must agree (P3).
func (m *Machine) IsGraceProlonged() bool {
	return max(m.graceEndsAt, m.lastProbeDeadline).Sub(m.graceStartedAt) > limits.ConvergenceTimeout
}

// AwaitsResumes reports whether the grace period runs without any extension. An extension delays only the leaves (P6), and
// gives the rosters no more time to agree (P3).
func (m *Machine) AwaitsResumes(now clock.Time) bool {
	return now < m.getResumeDeadline(m.graceStartedAt, limits.GracePeriod)
}

// GetGraceStartTime identifies the latest grace period.
func (m *Machine) GetGraceStartTime() clock.Time { return m.graceStartedAt }

// GetGraceEndTime returns when the absent memberships get their leaves.
func (m *Machine) GetGraceEndTime() clock.Time { return m.graceEndsAt.Add(m.graceCredit) }

// IsGraceAfterFailovers reports whether the latest grace period follows a series of failovers, which is no outage.
func (m *Machine) IsGraceAfterFailovers() bool { return m.isGraceAfterFailovers }

// GetHoldEndTime returns until when a call may wait for its unresumed devices, before it goes on without them.
func (m *Machine) GetHoldEndTime() clock.Time {
	return m.getResumeDeadline(m.startedAt, limits.ResumeGrace)
}

// getRenewalTime returns the last full renewal that covered an absent entry, or zero if it is unknown.
func (m *Machine) getRenewalTime(absence roster.Absence) clock.Time {
	if absence == roster.Overdue {
		return max(m.returnedAt, m.renewedAt)
	}
	return m.returnedAt
}

// HasEntryExpired reports whether the TTL of an absent entry is known to have ended.
func (m *Machine) HasEntryExpired(now clock.Time, absence roster.Absence) bool {
	renewedAt := m.getRenewalTime(absence)
	return renewedAt != 0 && now >= renewedAt.Add(limits.EntryTTL)
}

// IsReturnedRenewalValid reports whether a peer has dated a full renewal of an earlier run whose TTL has not ended.
func (m *Machine) IsReturnedRenewalValid(now clock.Time) bool {
	return m.returnedAt != 0 && !m.HasEntryExpired(now, roster.Unresumed)
}

// getResumeDeadline returns when devices have had duration to resume, in a wait that began at startedAt. Nodes accept resumes
// while they have no leader, so duration counts from the return of their majority, like the allowance of the promises.
func (m *Machine) getResumeDeadline(startedAt clock.Time, duration time.Duration) clock.Time {
	leaderDelay := startedAt.Sub(m.majorityStartedAt)
	if m.majorityStartedAt == 0 || leaderDelay < 0 || leaderDelay >= limits.ConvergenceTimeout {
		leaderDelay = 0 // The wait has another cause.
	}
	if startedAt == m.startedAt && m.loadedAt != 0 {
		leaderDelay = max(leaderDelay, startedAt.Sub(m.loadedAt)) // A leader that was elected before the start has taken resumes since.
	}
	return startedAt.Add(max(duration-leaderDelay, maxPendingResumeDelay))
}

// GetAudience returns who is shown this server's own absent entries. The API lists them exactly as other
// servers do. An unresumed one may have left, so it needs canListUnresumed too.
// The devices, which were cut off with them, keep them for one grace period in any case.
func (m *Machine) GetAudience(now clock.Time, absence roster.Absence, canListUnresumed bool) roster.Audience {
	isUnexpired := m.getRenewalTime(absence) != 0 && !m.HasEntryExpired(now, absence)
	switch {
	case isUnexpired && (absence == roster.Overdue || canListUnresumed):
		return roster.AudienceAll
	case isUnexpired || m.AwaitsResumes(now):
		return roster.AudienceDevices
	default:
		return roster.AudienceNone
	}
}

// OmitsUnresumed reports whether the API cannot list a room's unresumed devices, although their entries may well be unexpired.
func (m *Machine) OmitsUnresumed(now clock.Time, canListUnresumed bool) bool {
	return !m.HasEntryExpired(now, roster.Unresumed) && m.GetAudience(now, roster.Unresumed, canListUnresumed) != roster.AudienceAll
}

// IsListingIncomplete is OmitsUnresumed for the time in which even an answer that names those devices as absent should wait for them.
func (m *Machine) IsListingIncomplete(now clock.Time, canListUnresumed bool) bool {
	return now < m.getResumeDeadline(m.startedAt, limits.MaxListingDelay) && m.OmitsUnresumed(now, canListUnresumed)
}

package call

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each start and each stall begins a new grace period, so a series of them would keep a silent device for ever (P2).
// Each absent membership therefore adds up the grace that it has used: the time within grace periods for which the
// server would have taken its resume at once. Its JoinRecord keeps that sum across restarts.

const (
	// maxUsedGrace is the sum at which a membership expires. One period counts for at most limits.GracePeriod, so it cannot
	// reach this. P6: the device has been silent for 15 s in which its server was up.
	maxUsedGrace = 15 * time.Second
	// graceCountInterval is how often the sums grow and are stored.
	graceCountInterval = time.Second
	// An interval with minStormResumeCount resumes, after which over maxStormAbsenceCount memberships are still absent, counts as
	// a delay of the resumes. Most of those wait for their handshakes, and storing their sums would take the event loop for seconds.
	// P2: that applies for limits.GracePeriod, once in a series of periods, since each start of a crash loop can have such a storm.
	minStormResumeCount  = int(graceCountInterval / limits.GracePerResume)
	maxStormAbsenceCount = 1024
)

// graceCounter measures the grace that has yet to be added to the absent memberships.
type graceCounter struct {
	// tickedAt is the last call of countGrace.
	tickedAt clock.Time
	elapsed  time.Duration
	// resumeCount is the memberships that have resumed since the last interval.
	resumeCount int
	// hasSkippedGrace is set from an uncounted storm until a grace period has run to its end. It is stored.
	// Storms count again from skipEndsAt, which is zero if that storm was in an earlier run.
	hasSkippedGrace bool
	skipEndsAt      clock.Time
}

// countGrace runs at each tick.
func (m *Machine) countGrace() {
	counter, startedAt := &m.graceCounter, m.recovery.GetGraceStartTime()
	previous := max(counter.tickedAt, startedAt)
	counter.tickedAt = m.now
	if counter.hasSkippedGrace && m.recovery.IsServing() && m.now >= m.recovery.GetGraceEndTime() {
		counter.hasSkippedGrace = false
		m.addEffect(StoreSkippedGrace{false})
	}
	if len(m.absences) == 0 {
		counter.elapsed, counter.resumeCount = 0, 0
		return
	}
	if m.now.Sub(m.resumesDelayedAt) < graceCountInterval || m.now.Sub(startedAt) > limits.GracePeriod || m.now.Sub(previous) >= limits.StallThreshold {
		return
	}
	counter.elapsed += m.now.Sub(previous)
	if counter.elapsed < graceCountInterval {
		return
	}
	elapsed, isStorm := counter.elapsed, counter.resumeCount >= minStormResumeCount && m.CountAbsentMemberships() > maxStormAbsenceCount
	counter.elapsed, counter.resumeCount = 0, 0
	if isStorm && !counter.hasSkippedGrace {
		counter.hasSkippedGrace, counter.skipEndsAt = true, m.now.Add(limits.GracePeriod)
		m.addEffect(StoreSkippedGrace{true})
	}
	if isStorm && m.now < counter.skipEndsAt {
		elapsed = 0
	}
	for _, absences := range m.absences {
		for member := range absences.members {
			if member.keepAliveAt == 0 || m.now.Sub(member.keepAliveAt) >= limits.LeaseDelay {
				m.setUsedGrace(member, member.usedGrace+elapsed)
			}
		}
	}
	m.expireSilentMemberships()
}

func (m *Machine) setUsedGrace(member *membership, usedGrace time.Duration) {
	if member.usedGrace == usedGrace {
		return
	}
	member.usedGrace = usedGrace
	record := m.host.FindJoinRecord(member.entry.ID)
	if record == nil {
		record = &pb.JoinRecord{MembershipId: member.entry.ID[:]}
	}
	record.UsedGraceMs, record.ObservedHeads = uint32(usedGrace.Milliseconds()), nil
	if usedGrace != 0 && member.predecessor == nil {
		record.ObservedHeads = member.listObservedHeads()
	}
	m.addEffect(StoreJoinRecord{record})
}

// expireSilentMemberships ends the absent memberships that have used up their grace. If the server has been up too
// little for that before their TTL ends, it suffices that they have missed the P6 limit of earlier periods.
func (m *Machine) expireSilentMemberships() {
	currentGrace := m.now.Sub(m.recovery.GetGraceStartTime())
	for _, absences := range m.absences {
		for member := range absences.members {
			hasMissedResume := member.usedGrace-currentGrace >= limits.ResumeGrace
			if member.usedGrace >= maxUsedGrace || (hasMissedResume && m.recovery.HasEntryExpired(m.now, member.getAbsence())) {
				m.expireMembership(member)
			}
		}
	}
}

const (
	// minMarkedSilence is the silence of a device, two keep-alives, from which the log is marked every silenceMarkInterval.
	minMarkedSilence    = 2 * limits.KeepAliveInterval
	silenceMarkInterval = 2 * time.Second
)

// markSilence adds an empty record to the mirrored log while a lease may be about to fire. If the server is then cut
// off, fires the lease and is rolled back to before such a record, a mirror has evidence of the loss (P4).
func (m *Machine) markSilence() {
	if m.now < m.nextSilenceCheckAt || !m.recovery.IsServing() {
		return
	}
	m.nextSilenceCheckAt = m.now.Add(silenceMarkInterval)
	for _, member := range m.memberships {
		if !member.isUnresumed && m.now.Sub(member.keepAliveAt) >= minMarkedSilence {
			m.addEffect(Record{&pb.LogRecord{}})
			return
		}
	}
}

// Package recovery is the state machine that takes a server from a start or a stall to serving. It is
// pure and not safe for concurrent use. Each input is a method, whose results are its effects.
//
// No phase waits for a device. A membership that holds no running lease is absent: renewals except it,
// and its leave waits for the end of the grace period (grace.go). evidence.go judges whether the disk has lost events.
package recovery

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxLinkSetupDuration is the four round trips of a link to a connected peer.
const maxLinkSetupDuration = 4 * time.Second

// Phase is the progress of recovery. A long stall goes back from Serving to CatchingUp.
type Phase uint8

const (
	// Loading reads the active rooms from the store.
	Loading Phase = iota
	// Replaying waits for the mirrors. The server adds nothing to its log, and states no marks.
	Replaying
	// CatchingUp waits for the peers. The server shows no roster, and accepts no join.
	CatchingUp
	// Serving is normal operation.
	Serving
)

// Options describe one run of a server.
type Options struct {
	// StartedAt is when devices could first reach the server.
	StartedAt clock.Time
	// MajorityStartedAt is since when a majority of the nodes has been up, or zero if that is unknown or there is one node.
	MajorityStartedAt clock.Time
	// Inherited is set after a failover, which continues the previous leader's recovery. The store then has every event of the earlier runs.
	Inherited *pb.LeaseUpdate
}

// Machine is the recovery of one run.
type Machine struct {
	// startedAt is the server's start, which a failover does not change.
	startedAt   clock.Time
	isInherited bool
	phase       Phase
	// loadedAt is when this run began to dial the peers of its rooms.
	loadedAt clock.Time
	// catchUpDeadline is when to stop waiting for peers, or zero when the server waits for none.
	catchUpDeadline clock.Time
	// hasCaughtUp concerns the whole run, so no stall clears it.
	hasCaughtUp                 bool
	hasLostEvents, hasLostRooms bool
	// hasDecidedAllRooms is HasDecidedMemberships for the rooms that were still loading or deferred too.
	hasDecidedAllRooms bool
	// returnedAt is the last full renewal of the earlier runs, and renewedAt that of this run. Zero means unknown.
	returnedAt, renewedAt       clock.Time
	graceStartedAt, graceEndsAt clock.Time
	// majorityStartedAt is Options.MajorityStartedAt until the first stall, and then zero.
	majorityStartedAt clock.Time
	// resumedAt is the last ExtendGrace.
	resumedAt clock.Time
	// graceCredit delays the end of an inherited grace period. It is not passed on, so failovers do not add up.
	graceCredit time.Duration
	// isGraceAfterFailovers is set if the server has been up, but without a leader, until graceStartedAt.
	isGraceAfterFailovers bool
	// probeDeadlines has, by mark digest, until when a device that has probed may resume. lastProbeDeadline is their maximum.
	probeDeadlines    map[uint32]clock.Time
	lastProbeDeadline clock.Time
}

// New returns a Machine in the phase Loading.
func New(options Options) *Machine {
	if inherited := options.Inherited; inherited != nil {
		m := &Machine{
			startedAt: clock.Time(inherited.StartedAtUs), isInherited: true, returnedAt: clock.Time(inherited.RenewedAtUs),
			graceStartedAt: clock.Time(inherited.GraceStartedAtUs), graceEndsAt: clock.Time(inherited.GraceStartedAtUs + inherited.GraceDurationUs), graceCredit: limits.LossCredit,
			isGraceAfterFailovers: inherited.IsGraceAfterFailovers, majorityStartedAt: options.MajorityStartedAt,
		}
		if inherited.AsOfUs != 0 && options.StartedAt.Sub(clock.Time(inherited.AsOfUs)) > limits.MaxFailoverSeriesDuration {
			m.startGrace(options.StartedAt)
			m.isGraceAfterFailovers = true
		}
		return m
	}
	m := &Machine{startedAt: options.StartedAt, majorityStartedAt: options.MajorityStartedAt}
	m.startGrace(options.StartedAt)
	return m
}

// NewLeaseUpdate returns the times that the next leader inherits, without leases.
func (m *Machine) NewLeaseUpdate(now clock.Time) *pb.LeaseUpdate {
	return &pb.LeaseUpdate{
		AsOfUs: int64(now), StartedAtUs: int64(m.startedAt), RenewedAtUs: int64(max(m.returnedAt, m.renewedAt)),
		GraceStartedAtUs: int64(m.graceStartedAt), GraceDurationUs: int64(m.graceEndsAt - m.graceStartedAt), IsGraceAfterFailovers: m.isGraceAfterFailovers,
	}
}

// GetStartTime returns the server's start, which a failover does not change.
func (m *Machine) GetStartTime() clock.Time { return m.startedAt }

// MarkLoaded reports that the active rooms are in memory.
func (m *Machine) MarkLoaded(now clock.Time) {
	m.phase, m.loadedAt = Replaying, now
	if now < m.startedAt {
		// A leader that was elected before the server's start takes resumes and probes from now on.
		m.graceEndsAt = m.getResumeDeadline(m.startedAt, limits.GracePeriod)
	}
	// Devices get no answer during a slow load.
	if !m.isInherited {
		m.graceEndsAt = max(m.graceEndsAt, now.Add(limits.ResumeGrace))
	}
}

// RecordStall reports a duration of at least limits.StallThreshold in which the process did not run.
func (m *Machine) RecordStall(now clock.Time, duration time.Duration) {
	m.majorityStartedAt = 0
	m.startGrace(now)
	if duration >= limits.LinkTimeout && m.HasReplayed() {
		m.StartCatchUp(now)
	}
}

// RecordReturnedRenewal takes a peer's date of the last full renewal of an earlier run.
func (m *Machine) RecordReturnedRenewal(renewedAt clock.Time) {
	m.returnedAt = max(m.returnedAt, min(renewedAt, m.startedAt), 1)
}

// StartCatchUp reports that the mirrors have been replayed.
func (m *Machine) StartCatchUp(now clock.Time) {
	m.phase, m.catchUpDeadline = CatchingUp, now.Add(limits.RecoveryTimeout)
}

// CheckCatchUp is called regularly in the phase CatchingUp. It reports whether HasCaughtUp has become true.
func (m *Machine) CheckCatchUp(now clock.Time, isAnyAwaited bool) bool {
	// After a lost room nothing tells how much is still to come, so the first catch-up takes its full time.
	isAwaited := isAnyAwaited || (m.hasLostRooms && !m.hasCaughtUp)
	if m.catchUpDeadline == 0 || (isAwaited && now < m.catchUpDeadline) {
		return false
	}
	isFirst := !m.hasCaughtUp
	m.catchUpDeadline, m.hasCaughtUp = 0, true
	return isFirst
}

// AwaitsUnlinkedPeers reports whether the catch-up waits for a peer without a link. It does not after a long wait for
// the mirrors, during which that peer was dialled too (P3, P5). A replay of lost events may have added peers.
func (m *Machine) AwaitsUnlinkedPeers(now clock.Time, log LogStatus) bool {
	return m.hasCaughtUp || log == LogTruncated || now.Sub(m.loadedAt) < maxLinkSetupDuration
}

// RecordRenewal reports that the server has renewed its own entries, which puts them on its rosters. The results say
// whether the last membership of an earlier run has now resumed or ended, and whether IsServing has become true.
// hasAllRooms is false while a room is loading or deferred.
func (m *Machine) RecordRenewal(now clock.Time, isFull, hasAllRooms bool) (hasDecided, isServing bool) {
	hasDecided, isServing = isFull && hasAllRooms && !m.hasDecidedAllRooms, m.phase == CatchingUp && m.catchUpDeadline == 0
	m.hasDecidedAllRooms = m.hasDecidedAllRooms || hasDecided
	if isFull {
		m.renewedAt = now
	}
	if isServing {
		m.phase = Serving
	}
	return hasDecided, isServing
}

// GetPhase returns the present phase.
func (m *Machine) GetPhase() Phase { return m.phase }

// HasReplayed reports whether the server can add to its log and state its marks.
func (m *Machine) HasReplayed() bool { return m.phase > Replaying }

// HasCaughtUp reports whether the peers have been heard or have timed out since the start.
func (m *Machine) HasCaughtUp() bool { return m.hasCaughtUp }

// IsRenewing reports whether the server has all its own events that it can get, so that it fires leases and renews.
func (m *Machine) IsRenewing() bool {
	return m.hasCaughtUp || (m.isInherited && m.HasReplayed())
}

// IsServing reports whether the server shows rosters and accepts joins.
func (m *Machine) IsServing() bool { return m.phase == Serving }

// HasDecidedMemberships reports whether each loaded membership of an earlier run has resumed or ended.
func (m *Machine) HasDecidedMemberships() bool { return m.renewedAt != 0 }

package engine

import (
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file decides which memberships of earlier runs go on. The disk may have lost their leaves, so
// each is unconfirmed at first: its lease is overdue, and senders give it no key. Its device's resume
// confirms it, unless its lease may have fired in a part of the log that is lost. The device then
// rejoins as a new membership, because P4 takes priority over P6. See journal/lost-leaves.md.

// maxUnconfirmedDuration is how long after a device's last confirmation its lease is still running.
// The confirmation may follow the last keep-alive by one interval.
const maxUnconfirmedDuration = limits.LeaseDelay - limits.KeepAliveInterval

// recordResume counts request as a keep-alive of m, and confirms m if its lease cannot have fired.
func (e *Engine) recordResume(m *membership, request *joinRequest) {
	m.recordKeepAlive(request.session.keepAliveAt)
	if !e.readiness.isReady && m.entry.IsUnconfirmed() && !m.isAwaitingLogStatus {
		e.readiness.resumeCount++
		maxGrace := maxResumeGrace + time.Duration(e.readiness.resumeCount)*gracePerResume
		e.leases.GrantGrace(min(e.now.Add(resumeGraceExtension), e.options.StartedAt.Add(maxGrace)))
	}
	switch {
	case !m.entry.IsUnconfirmed():
	case m.isNew || request.isLeaseProven || e.options.Mirror.GetLogStatus() == mirror.LogVerified:
		e.confirmMembership(m)
	case !m.isAwaitingLogStatus:
		m.isAwaitingLogStatus = true
		e.readiness.awaitingLogStatus = append(e.readiness.awaitingLogStatus, m)
	}
}

// isLeaseProven reports whether the device that wrote join at writtenAt still had a running lease
// when this run started.
func (e *Engine) isLeaseProven(join *pb.Join, writtenAt clock.Time) bool {
	unconfirmedDuration := time.Duration(join.UnconfirmedMs) * time.Millisecond
	return unconfirmedDuration-writtenAt.Sub(e.options.StartedAt) < maxUnconfirmedDuration
}

// decideResumes confirms or ends the memberships that wait for the mirrors. If none answers within
// lostJoinTimeout, their leases fire.
func (e *Engine) decideResumes() {
	awaiting := e.readiness.awaitingLogStatus
	if len(awaiting) == 0 {
		return
	}
	status := e.options.Mirror.GetLogStatus()
	if status == mirror.LogUnverified || (status == mirror.LogUnverifiable && !e.readiness.hasCaughtUp) {
		e.leases.GrantGrace(min(e.now.Add(resumeGraceExtension), e.options.StartedAt.Add(lostJoinTimeout)))
		return
	}
	e.readiness.awaitingLogStatus = nil
	for _, m := range awaiting {
		switch {
		case e.memberships[m.entry.ID] != m:
		case status == mirror.LogVerified:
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

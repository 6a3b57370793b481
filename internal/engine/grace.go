package engine

import (
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
)

const (
	// resumeTimeout is the least grace period after a start or a stall. P6: a device that can reach the
	// server only at the end of limits.ResumeGrace dials within 500 ms, and is accepted 1.5 round trips of up to 1 s later.
	resumeTimeout = limits.ResumeGrace + 2*time.Second
	// resumeGraceExtension follows each resume, since more may be unread or in the accept queue.
	resumeGraceExtension = 500 * time.Millisecond

	// maxResumeGrace bounds the grace period. P3: the server is ready within 10 s.
	maxResumeGrace = 9 * time.Second
	// Each resume adds gracePerResume to that bound, up to maxResumeGap after the last one. A server that
	// is too slow for its returning devices is then ready late, instead of evicting them (P6). A resume is
	// authenticated and counts once, so no flood of connections moves the bound.
	gracePerResume = 10 * time.Millisecond
	maxResumeGap   = 5 * time.Second
)

// gracePeriod is the time after a start or a stall in which no lease fires. It goes on for as long as
// a connection that arrived in time may still deliver a resume. After a stall that leaves no lease
// overdue, the server is ready meanwhile.
type gracePeriod struct {
	minEndsAt, endsAt           clock.Time
	resumeCount                 int
	lastResumeAt, expectedUntil clock.Time
	// hasEnded is set once endsAt has passed on a ready server.
	hasEnded bool
}

func (g *gracePeriod) getMaxEndTime() clock.Time {
	bound := g.minEndsAt.Add(maxResumeGrace - resumeTimeout)
	return max(bound, min(bound.Add(time.Duration(g.resumeCount)*gracePerResume), g.lastResumeAt.Add(maxResumeGap)))
}

func (e *Engine) startGrace(minEndsAt clock.Time) {
	e.readiness.grace = gracePeriod{minEndsAt: minEndsAt, endsAt: minEndsAt}
	e.leases.GrantGrace(minEndsAt)
}

// countKeepAlive extends the grace period within its bound. Every device of a busy server sends one after
// a short stall, so they must not raise the bound.
func (e *Engine) countKeepAlive(m *membership) { e.extendDeadlineOnce(&m.countedGrace) }

// countResume counts the first resume of m in the grace period. A keep-alive that was buffered during the
// stall may precede it. The one that follows it must not count, or the server would be ready 4 s later.
func (e *Engine) countResume(m *membership) {
	if grace := &e.readiness.grace; e.extendDeadlineOnce(&m.resumedGrace) {
		grace.lastResumeAt, m.countedGrace = e.now, grace.minEndsAt
		grace.resumeCount++
	}
}

// extendDeadlineOnce reports whether countedGrace did not name the running grace period yet.
func (e *Engine) extendDeadlineOnce(countedGrace *clock.Time) bool {
	grace := &e.readiness.grace
	if grace.hasEnded || *countedGrace == grace.minEndsAt {
		return false
	}
	*countedGrace = grace.minEndsAt
	grace.expectedUntil = e.now.Add(resumeGraceExtension)
	return true
}

// extendGrace must run before any lease fires.
func (e *Engine) extendGrace() {
	grace := &e.readiness.grace
	if grace.hasEnded || e.now < grace.endsAt {
		return
	}
	if e.now < grace.getMaxEndTime() && e.now < grace.expectedUntil {
		grace.endsAt = min(e.now.Add(tickInterval), grace.getMaxEndTime())
		e.leases.GrantGrace(grace.endsAt)
	} else {
		grace.hasEnded = e.readiness.isReady
	}
}

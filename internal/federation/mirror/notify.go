package mirror

import (
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// waiter is one call of NotifyMirrored.
type waiter struct {
	index    uint64
	deadline clock.Time
	notify   func(isMirrored bool)
}

// NotifyMirrored calls notify with true once one mirror has synced the record at index and the
// whole log before it. It calls notify with false as soon as no mirror is reachable, or after
// AcknowledgementTimeout. It never blocks. notify runs on a goroutine of Run, with no lock held, and
// must not block for long; once Run has ended it is no longer called.
//
// A nonzero failoverDeadline ends the wait earlier if no mirror is linked yet. The request may have waited under the previous leader.
func (m *Mirror) NotifyMirrored(index uint64, failoverDeadline clock.Time, notify func(isMirrored bool)) {
	now := m.options.Clock.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	deadline := max(now.Add(AcknowledgementTimeout), m.failoverEndsAt)
	if slices.ContainsFunc(m.chosen, m.mayFailOver) {
		deadline = now.Add(failoverTimeout)
	}
	if failoverDeadline != 0 && !slices.ContainsFunc(m.chosen, m.isReachable) {
		deadline = min(deadline, failoverDeadline)
	}
	m.waiters = append(m.waiters, waiter{index: index, deadline: deadline, notify: notify})
	if index < m.mirroredCount || !m.canWait() {
		m.notifySignal.raise()
	} else {
		m.requestPushes()
	}
}

func (m *Mirror) runNotifications(ctx context.Context) error {
	var finished []waiter
	for {
		if err := m.notifySignal.wait(ctx); err != nil {
			return err
		}
		now := m.options.Clock.Now()
		m.mutex.Lock()
		mirroredCount, canWait := m.mirroredCount, m.canWait()
		m.waiters = slices.DeleteFunc(m.waiters, func(next waiter) bool {
			isFinished := next.index < mirroredCount || !canWait || now >= next.deadline
			if isFinished {
				finished = append(finished, next)
			}
			return isFinished
		})
		m.mutex.Unlock()
		// After a pause, the waiters' deadlines have passed, but another node may have become the leader. ConfirmCommits
		// fails in that case, so a deposed leader sends no unmirrored acknowledgement. Those that it does send survive
		// the rollback of one node.
		if slices.ContainsFunc(finished, func(next waiter) bool { return next.index >= mirroredCount }) {
			if err := m.options.Store.ConfirmCommits(); err != nil {
				return err
			}
		}
		for _, next := range finished {
			isMirrored := next.index < mirroredCount
			if !isMirrored {
				m.metrics.unmirroredAcknowledgements.Inc()
			}
			next.notify(isMirrored)
		}
		finished = slices.Delete(finished, 0, len(finished))
	}
}

// canWait reports whether a mirror is reachable, or may become reachable through a failover. The caller must hold
// m.mutex.
func (m *Mirror) canWait() bool {
	return slices.ContainsFunc(m.chosen, m.isReachable) || len(m.chosen) > 0 && m.options.Clock.Now() < m.failoverEndsAt
}

// mayFailOver reports whether name is a reachable mirror of this server, and either of the two has several nodes.
// The caller must hold m.mutex.
func (m *Mirror) mayFailOver(name string) bool {
	return m.isReachable(name) && m.sessions[name].hasOtherNodes && slices.Contains(m.chosen, name)
}

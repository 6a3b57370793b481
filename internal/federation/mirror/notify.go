package mirror

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// minStoredSilence keeps the round trips of a working link out of the store.
const minStoredSilence = time.Second

// waiter is one call of NotifyMirrored.
type waiter struct {
	index       uint64
	needsQuorum bool
	requestedAt clock.Time
	notify      func(isMirrored bool, missingMirrors []string)
	isMirrored  bool
	// missingMirrors is set when the wait ends without isMirrored.
	missingMirrors []string
}

// NotifyMirrored calls notify with true once one mirror, or with needsQuorum a write quorum, has synced the record at
// index and the whole log before it. It calls notify with false once no further mirror is awaited: none that lacks the
// record is reachable, or each has been silent or far behind for AcknowledgementTimeout. missingMirrors then has those that lack it, and is empty only on a
// server without peers. NotifyMirrored never blocks. notify runs on a goroutine of Run, with no lock held, and must not block for long; once Run has ended it is no longer called.
func (m *Mirror) NotifyMirrored(index uint64, needsQuorum bool, notify func(isMirrored bool, missingMirrors []string)) {
	added := waiter{index: index, needsQuorum: needsQuorum, requestedAt: m.options.Clock.Now(), notify: notify}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.followDirectory() // A server that has just got its first peer must not answer as one without.
	if m.updateWaiter(&added, added.requestedAt) {
		m.notifySignal.raise()
	} else {
		m.requestPushes()
	}
	m.waiters = append(m.waiters, added)
}

// updateWaiter sets the results in w, and reports whether the wait has ended. The caller must hold m.mutex.
func (m *Mirror) updateWaiter(w *waiter, now clock.Time) (isFinished bool) {
	hasRecord := func(name string) bool { return w.index < m.mirroredCounts[name] }
	w.isMirrored = slices.ContainsFunc(m.chosen, hasRecord) &&
		!(w.needsQuorum && slices.ContainsFunc(m.stored.Sets, func(set *pb.MirrorSet) bool { return !m.hasWriteQuorum(set, hasRecord) }))
	isFinished = w.isMirrored || !slices.ContainsFunc(m.targets, func(name string) bool { return !hasRecord(name) && m.isAwaited(name, w.requestedAt, now) })
	if w.missingMirrors = nil; isFinished && !w.isMirrored {
		w.missingMirrors = slices.DeleteFunc(slices.Sorted(slices.Values(m.targets)), hasRecord)
	}
	return isFinished
}

// isAwaited reports whether a receipt that has waited since requestedAt still waits for the mirror name. The caller must
// hold m.mutex.
func (m *Mirror) isAwaited(name string, requestedAt, now clock.Time) bool {
	silentSince, mayFailOver := m.silentSince[name]
	if mayFailOver && now.Sub(min(requestedAt, silentSince)) < failoverTimeout {
		return true
	}
	if !m.isReachable(name) {
		return false
	}
	// A mirror that lacks little and keeps answering is not silent. The link's window takes some round trips to follow a longer path.
	awaitedSince := requestedAt
	if state := &m.sessions[name].push; state.isCurrent && state.inFlightSize <= pushChunkSize {
		awaitedSince = max(requestedAt, state.acknowledgedAt)
	}
	return now.Sub(awaitedSince) < AcknowledgementTimeout && now.Sub(requestedAt) < failoverTimeout
}

func (m *Mirror) notifyWaiters() error {
	var finished []waiter
	now := m.options.Clock.Now()
	m.mutex.Lock()
	m.waiters = slices.DeleteFunc(m.waiters, func(next waiter) bool {
		isFinished := m.updateWaiter(&next, now)
		if isFinished {
			finished = append(finished, next)
		}
		return isFinished
	})
	m.mutex.Unlock()
	// After a pause, the waiters' deadlines have passed, but another node may have become the leader. ConfirmCommits
	// fails in that case, so a deposed leader sends no unmirrored acknowledgement. Those that it does send survive
	// the rollback of one node.
	if slices.ContainsFunc(finished, func(next waiter) bool { return !next.isMirrored }) {
		if err := m.options.Store.ConfirmCommits(); err != nil {
			return err
		}
	}
	for _, next := range finished {
		if !next.isMirrored {
			m.metrics.unmirroredAcknowledgements.Inc()
		}
		next.notify(next.isMirrored, next.missingMirrors)
	}
	return nil
}

// startSilence records that an answer of s is outstanding from now on, if either end may fail over. The caller must hold m.mutex.
func (m *Mirror) startSilence(s *session, now clock.Time) {
	if _, isSilent := m.silentSince[s.name]; !isSilent && s.hasOtherNodes && m.isReachable(s.name) && slices.Contains(m.targets, s.name) {
		m.silentSince[s.name] = now
	}
}

// inheritSilences continues the previous leader's waits, so that no series of failovers postpones a receipt.
func (m *Mirror) inheritSilences(now clock.Time) {
	for _, name := range m.targets {
		m.silentSince[name] = now
		if reading, isStored := m.stored.SilentSinceElapsedUs[name]; isStored && m.options.ElapsedClock != nil {
			m.silentSince[name] = min(now, m.options.ElapsedClock.ToClockTime(elapsed.Time(reading)))
		}
	}
}

// listLongSilences returns the readings for the next leader. The caller must hold m.mutex.
func (m *Mirror) listLongSilences() map[string]int64 {
	readings, now := map[string]int64{}, m.options.Clock.Now()
	for _, name := range m.targets {
		if since, isSilent := m.silentSince[name]; isSilent && now.Sub(since) >= minStoredSilence && m.options.ElapsedClock != nil {
			readings[name] = int64(m.options.ElapsedClock.PeekTimeAt(since))
		}
	}
	return readings
}

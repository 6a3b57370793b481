package mirror

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// A mirror outside the read quorum may have the only copy of a join, or of a write whose receipt was not mirrored. So a start
// also waits for it for limits.RecoveryTimeout, and for longer while there is a sign of a path to it. The timeouts below assume that each path has a round trip of under 1 s.
const (
	// linkSetupTimeout is the five round trips of a link and an inventory. A mirror has that long from its answer to a
	// dial or from a relay's offer, and at least inventoryTimeout from the start.
	linkSetupTimeout = 5 * time.Second
	inventoryTimeout = limits.RecoveryTimeout + linkSetupTimeout
	// relayOfferTimeout applies while a mirror is silent that a responding server may reach. A link to such a server,
	// the query and its link to the mirror take linkSetupTimeout together.
	relayOfferTimeout = tickInterval + linkSetupTimeout
	// mirrorOfferTimeout is how long after its inventory a mirror may offer to reach the others.
	mirrorOfferTimeout = time.Second
)

// answerTimes has, by mirror, how long after the start it responded and sent its inventory.
type answerTimes struct{ respondedAfter, listedAfter map[string]time.Duration }

// runRecoveryTimeout ends the wait for mirrors that do not answer.
func (m *Mirror) runRecoveryTimeout(ctx context.Context) error {
	times := answerTimes{respondedAfter: map[string]time.Duration{}, listedAfter: map[string]time.Duration{}}
	for elapsed := time.Duration(0); elapsed < m.updateAnswerTimeout(elapsed, times); elapsed += tickInterval {
		if err := m.options.Clock.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	m.isPastTimeout, m.needsRelays = true, false
	m.mutex.Unlock()
	m.recoverySignal.raise()
	return nil
}

// updateAnswerTimeout returns how long after the start to wait for the mirrors that have sent no inventory yet. It
// updates times and m.needsRelays.
func (m *Mirror) updateAnswerTimeout(elapsed time.Duration, times answerTimes) time.Duration {
	m.mutex.Lock()
	chosen := m.chosen
	pending := slices.DeleteFunc(slices.Clone(chosen), func(name string) bool { return m.acknowledged[name] != nil })
	timeout := limits.RecoveryTimeout
	awaited, neededCount := m.listAwaitedServers()
	if !m.needsRestore && countNames(awaited, func(name string) bool { return m.acknowledged[name] != nil }) < neededCount {
		timeout = max(timeout, elapsed+tickInterval) // The other mirrors' time counts from the quorum's answers.
	}
	// A restore waits for every mirror in any case.
	maySearch := m.options.SearchRelay != nil && !m.needsRestore && !m.isRecovered()
	m.mutex.Unlock()
	hasSilentMirror := false
	for _, name := range chosen {
		switch {
		case len(pending) > 0 && !slices.Contains(pending, name):
			times.listedAfter[name] = cmp.Or(times.listedAfter[name], elapsed)
			timeout = max(timeout, times.listedAfter[name]+mirrorOfferTimeout)
		case slices.Contains(pending, name) && m.options.HasResponded != nil && m.options.HasResponded(name):
			times.respondedAfter[name] = cmp.Or(times.respondedAfter[name], elapsed)
			timeout = max(timeout, inventoryTimeout, times.respondedAfter[name]+linkSetupTimeout)
		case slices.Contains(pending, name):
			hasSilentMirror = true
			if maySearch && m.options.SearchRelay(name) {
				timeout = max(timeout, relayOfferTimeout)
			}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.needsRelays = hasSilentMirror && (maySearch || elapsed > 0) && !m.isRecovered()
	return timeout
}

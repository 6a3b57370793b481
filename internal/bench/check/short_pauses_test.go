package check

import "testing"

func TestRunOfShortPausesExtendsAKeepAliveGapByAtMostFourSeconds(t *testing.T) {
	var pauses []Fault
	for start := 21.0; start < 45; start++ {
		pauses = append(pauses, newFault(Pause, start, start+0.5, 1))
	}
	runBoundaryTests(t, []boundaryTest{{
		name: "silent from 20 s", faults: pauses,
		script: func(h *history, seconds float64) {
			h.advanceTo(20)
			h.bob.silence()
			h.advanceTo(seconds)
			h.expireLease(h.bob)
		},
		allowed: 39, forbidden: 38.999, expected: []Rule{RuleWrongfulLeave},
	}})
}

// A paused process reads the keep-alive when it continues, so the device has no gap.
func TestKeepAliveThatIsSentDuringAShortPauseProtectsTheDevice(t *testing.T) {
	var pauses []Fault
	for start := 20.75; start < 45; start++ {
		pauses = append(pauses, newFault(Pause, start, start+0.5, 1))
	}
	h := newHistory(t, pauses...)
	h.advanceTo(42.5)
	h.expireLease(h.bob)
	expectRules(t, h.finish(), RuleWrongfulLeave)
}

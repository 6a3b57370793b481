package check

import "testing"

func TestDeviceMayNotAddADepartedMember(t *testing.T) {
	// dave leaves at 20 s, and alice is told of him only at the given time.
	addLate := func(h *history, seconds float64) {
		h.alice.isListening = false
		h.advanceTo(19)
		dave := h.join("dave", 1)
		h.advanceTo(20)
		h.leave(dave)
		h.advanceTo(seconds)
		h.alice.RecordRosterAddition(h.now, dave.id)
		h.alice.RecordRosterRemoval(h.now, dave.id, hangUp)
	}
	runBoundaryTests(t, []boundaryTest{
		{name: "attached", script: addLate, allowed: 25, forbidden: 25.001, expected: []Rule{RuleGhost}},
		{name: "isolated", faults: []Fault{newFault(Isolate, 21, 24, 0)}, script: addLate, allowed: 28.999, forbidden: 29, expected: []Rule{RuleGhost}},
	})
}

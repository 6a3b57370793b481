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

func TestDeviceMayNotAddADepartedMemberThatItsServerHasJustShown(t *testing.T) {
	addLate := func(h *history, seconds float64) {
		h.alice.isListening = false
		h.advanceTo(19)
		dave := h.join("dave", 1)
		h.advanceTo(20)
		h.leave(dave, 1, 2)
		h.advanceTo(24)
		h.changeRosters(dave, hangUp, 0)
		h.advanceTo(seconds)
		h.alice.RecordRosterAddition(h.now, dave.id)
		h.alice.RecordRosterRemoval(h.now, dave.id, hangUp)
	}
	runBoundaryTests(t, []boundaryTest{{name: "settled", script: addLate, allowed: 25, forbidden: 25.001, expected: []Rule{RuleGhost}}})
}

package check

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestReceiptSaysWhetherAMirrorWasReachable(t *testing.T) {
	hangUpWith := func(isMirrored bool) func(*history, float64) {
		return func(h *history, seconds float64) {
			h.advanceTo(seconds)
			receipt := h.newReceipt()
			receipt.IsMirrored = isMirrored
			h.alice.RecordLeaveRequest(h.now)
			h.alice.RecordLeaveReceipt(h.now, receipt)
		}
	}
	banWithMirroredReceipt := func(h *history, seconds float64) {
		h.advanceTo(seconds)
		h.RecordBanRequest(h.now, "dave")
		h.RecordBanReceipt(h.now, "dave", h.newReceipt())
	}
	joinWithUnmirroredReceipt := func(h *history, seconds float64) {
		h.advanceTo(seconds)
		receipt := h.newReceipt()
		receipt.IsMirrored = false
		h.checkMirroring(h.now, 0, receipt, false, nil, h.now, h.now)
	}
	notMirrored := []Rule{RuleNotMirrored}
	runBoundaryTests(t, []boundaryTest{
		{
			name: "false after a cut", faults: []Fault{newFault(Partition, 5, 12, 0)},
			script: hangUpWith(false), allowed: 21.999, forbidden: 22, expected: notMirrored,
		},
		{
			name: "false for a join with one of two mirrors", faults: []Fault{newFault(Kill, 21, 99, 1), newFault(Kill, 23, 99, 2)},
			script: joinWithUnmirroredReceipt, allowed: 23, forbidden: 22.999, expected: notMirrored,
		},
		{
			name: "false for a leave with both mirrors", faults: []Fault{newFault(Kill, 23, 99, 2)},
			script: hangUpWith(false), allowed: 23, forbidden: 22.999, expected: notMirrored,
		},
		{
			name: "true for a ban with one of two mirrors", faults: []Fault{newFault(Kill, 21, 99, 2)},
			script: banWithMirroredReceipt, allowed: 21.999, forbidden: 22, expected: []Rule{RuleFalselyMirrored},
		},
		{
			name: "true while the mirrors are paused", faults: []Fault{newFault(Pause, 21, 99, 1, 2)},
			script: banWithMirroredReceipt, allowed: 21.999, forbidden: 22, expected: []Rule{RuleFalselyMirrored},
		},
		{
			name:   "true after the mirrors have run during a pause of the server",
			faults: []Fault{newFault(Pause, 15, 22, 1, 2), newFault(Pause, 21, 23, 0), newFault(Pause, 22.5, 99, 1, 2)},
			script: banWithMirroredReceipt, allowed: 23, forbidden: 23.001, expected: []Rule{RuleFalselyMirrored},
		},
		{
			name: "true in a cut", faults: []Fault{newFault(Partition, 21, 99, 0)},
			script: banWithMirroredReceipt, allowed: 21.999, forbidden: 22, expected: []Rule{RuleFalselyMirrored},
		},
	})
}

func TestBanThatHasSucceededHasNoExcuse(t *testing.T) {
	h := newHistory(t, newFault(Partition, 18, 23, 0), newFault(Rollback, 21, 22, 0))
	h.advanceTo(20)
	h.RecordBanRequest(h.now, "bob")
	h.RecordBanReceipt(h.now, "bob", &pb.Receipt{EventId: []byte("lost")})
	h.changeRosters(h.bob, banned, 0)
	h.advanceTo(24)
	h.changeRosters(h.bob, added, 0)
	violations := h.finish().ViolationsByRule
	for _, rule := range []Rule{RuleUnsavedSuccess, RuleMemberReturned, RuleEventNotDurable} {
		if violations[rule] == 0 {
			t.Errorf("the violations are %v, expected %s", violations, rule)
		}
	}
}

func TestRepetitionThatSucceedsRequiresTheEarlierBan(t *testing.T) {
	for isRepeated, expected := range map[bool]bool{false: false, true: true} {
		h := newHistory(t, newFault(Partition, 18, 21, 0), newFault(Wipe, 23, 24, 0))
		h.advanceTo(20)
		h.RecordBanRequest(h.now, "dave")
		h.RecordUnsavedBan(h.now, "dave", &pb.Receipt{EventId: []byte("lost")})
		if h.advanceTo(22); isRepeated {
			h.RecordBanReceipt(h.now, "dave", &pb.Receipt{IsMirrored: true})
		}
		h.advanceTo(60)
		if violations := h.finish().ViolationsByRule; violations[RuleEventNotDurable] > 0 != expected {
			t.Errorf("isRepeated is %t, and the violations are %v", isRepeated, violations)
		}
	}
}

func TestLostBanExcusesNoReturn(t *testing.T) {
	// The unsaved ban is lost at 21 s, and its repetition succeeds at 40 s.
	for name, test := range map[string]struct {
		server       int
		hasKeptDisk  bool
		isDeviceOnly bool
		returnedAt   float64
	}{
		"banning server, before the success": {returnedAt: 39},
		"banning server, after it":           {returnedAt: 40.1},
		"its device, within a frame's delay": {isDeviceOnly: true, returnedAt: 44.9},
		"its device, later":                  {isDeviceOnly: true, returnedAt: 45.1},
		"other server, within P1's limit":    {server: 2, returnedAt: 44.9},
		"other server, later":                {server: 2, returnedAt: 45.1},
		"device of a server with its disk":   {server: 2, hasKeptDisk: true, isDeviceOnly: true, returnedAt: 39},
	} {
		faults := []Fault{newFault(Partition, 18, 23, 0), newFault(Rollback, 21, 22, 0)}
		if !test.hasKeptDisk {
			faults = append(faults, newFault(Rollback, 21, 22, 2))
		}
		h := newHistory(t, faults...)
		h.advanceTo(20)
		h.RecordBanRequest(h.now, "bob")
		h.RecordUnsavedBan(h.now, "bob", &pb.Receipt{EventId: []byte("lost")})
		h.changeRosters(h.bob, banned, 0, 2)
		if test.returnedAt > 40 {
			h.advanceTo(40)
			h.RecordBanReceipt(h.now, "bob", h.newReceipt())
		}
		if h.advanceTo(test.returnedAt); test.isDeviceOnly {
			h.participants[test.server].RecordRosterAddition(h.now, h.bob.id)
		} else {
			h.RecordServerChange(h.now, 0, test.server, h.bob.id, added)
		}
		if violations := h.finish().ViolationsByRule; violations[RuleMemberReturned] == 0 {
			t.Errorf("%s: the violations are %v, expected %s", name, violations, RuleMemberReturned)
		}
	}
}

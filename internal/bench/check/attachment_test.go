package check

import (
	"fmt"
	"testing"
)

// reconnectCarol drops her connection from start to end, and has alice send at a time under a key that she lacks.
func reconnectCarol(h *history, start, end, sentAt float64) {
	h.advanceTo(start)
	h.carol.RecordDisconnect(h.now, "EOF")
	h.advanceTo(end)
	h.carol.RecordConnect(h.now)
	h.advanceTo(sentAt)
	h.shareKey(h.alice, newKeyIndex(2, 0), h.bob)
	h.alice.sendFrame(h.now, h.now, newKeyIndex(2, 0))
}

func TestOnlyAReconnectionWithACauseBeginsAnAllowance(t *testing.T) {
	for _, test := range []struct {
		name            string
		faults          []Fault
		start, end      float64
		expectedCount   int64
		beginsAllowance bool
	}{
		{name: "no fault", start: 40, end: 41, expectedCount: 1},
		{name: "another server's fault", faults: []Fault{newFault(Kill, 20, 25, 1)}, start: 40, end: 41, expectedCount: 1},
		{name: "a pause, within its allowance", faults: []Fault{newFault(Pause, 28, 31, 2)}, start: 40, end: 41, beginsAllowance: true},
		{name: "a pause, after its allowance", faults: []Fault{newFault(Pause, 26, 29, 2)}, start: 40, end: 41, expectedCount: 1},
		{name: "a kill that is noticed late", faults: []Fault{newFault(Kill, 20, 21, 2)}, start: 40, end: 41, beginsAllowance: true},
		{name: "a fault before the new connection", faults: []Fault{newFault(Pause, 29, 30, 2)}, start: 28, end: 41, expectedCount: 1, beginsAllowance: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHistory(t, test.faults...)
			reconnectCarol(h, test.start, test.end, 45)
			report := h.finish()
			if report.UnplannedReconnectionCount != test.expectedCount {
				t.Errorf("counted %d unplanned reconnections, expected %d", report.UnplannedReconnectionCount, test.expectedCount)
			}
			if key := fmt.Sprintf("%03d s: EOF", int(test.start)/5*5); report.UnplannedReconnections[key] != test.expectedCount {
				t.Errorf("the unplanned reconnections are %v, expected %d for %q", report.UnplannedReconnections, test.expectedCount, key)
			}
			if test.beginsAllowance {
				expectRules(t, report)
			} else {
				expectRules(t, report, RuleKeyMissing)
			}
		})
	}
}

func TestShedJoinHasTenSecondsFromItsAdmission(t *testing.T) {
	for sentAt, expected := range map[float64][]Rule{45: nil, 45.001: {RuleKeyMissing}} {
		h := newHistory(t)
		h.advanceTo(20)
		dave := h.connect("dave", 0)
		dave.id = MembershipID{4}
		for _, seconds := range []float64{20, 25} {
			h.advanceTo(seconds)
			dave.RecordJoinRequest(h.now, dave.id, false)
			dave.RecordJoinDeferral(h.now)
		}
		h.advanceTo(35)
		dave.RecordJoinRequest(h.now, dave.id, false)
		h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
		h.advanceTo(36)
		dave.nextKeepAliveAt, dave.isListening = h.now, true
		dave.RecordJoinReceipt(h.now, h.newReceipt())
		for id := range h.rosters[0] {
			dave.RecordRosterAddition(h.now, id)
		}
		h.changeRosters(dave, added)
		h.advanceTo(sentAt)
		h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
		for _, sender := range []*participant{h.alice, h.bob, h.carol} {
			h.rotate(sender, newKeyIndex(2, 0), h.alice, h.bob, h.carol, dave)
		}
		report := h.finish()
		expectRules(t, report, expected...)
		if report.ShedJoinCount != 1 || report.JoinToDecrypt.Max != toDuration(sentAt-20) {
			t.Errorf("got %d shed joins and a latency of %v, expected 1 and one from the scheduled time", report.ShedJoinCount, report.JoinToDecrypt.Max)
		}
	}
}

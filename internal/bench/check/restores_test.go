package check

import (
	"testing"
	"time"
)

func TestWaitForMirrorsLastsFromEvidenceUntilEachIsHeard(t *testing.T) {
	// Servers 1 to 3 are the mirrors of server 0, which lacks what it wrote from 15 s on.
	rollback, deadMirror := newPowerLoss(Rollback, 20, 21, 0), newFault(Kill, 10, 90, 1)
	rollback.Age = 5 * time.Second
	splitUntil := func(end float64) Fault { return newFault(Partition, 10, end, 2, 3) }
	deadReplica := newFault(Kill, 20, 60, 4)
	for name, test := range map[string]struct {
		faults    []Fault
		at        float64
		isSettled bool
	}{
		"a peer has the lost writes":         {[]Fault{rollback, deadMirror}, 50, false},
		"the reachable peers never got them": {[]Fault{rollback, deadMirror, splitUntil(25), deadReplica}, 59, true},
		"the peer that has them returns":     {[]Fault{rollback, deadMirror, splitUntil(25), deadReplica}, 60, false},
		"their only holder is wiped":         {[]Fault{rollback, deadMirror, splitUntil(25), newFault(Wipe, 20, 22, 4)}, 50, true},
		"one mirror is heard":                {[]Fault{newFault(Wipe, 20, 21, 0), newFault(Kill, 10, 40, 1), newFault(Kill, 35, 90, 2)}, 49, false},
		"both are heard, one at a time":      {[]Fault{newFault(Wipe, 20, 21, 0), newFault(Kill, 10, 40, 1), newFault(Kill, 35, 90, 2)}, 50, true},
	} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 5, Faults: test.faults})
		if err != nil {
			t.Fatal(err)
		}
		if actual := timeline.servers[0].reachableSettled.contains(toDuration(test.at)); actual != test.isSettled {
			t.Errorf("%s: at %v s, server 0 is settled: %t, expected %t", name, test.at, actual, test.isSettled)
		}
	}
}

// The server has recovered from the reboot at 22 s, so its marker shows the rollback although no other server does.
func TestRollbackSoonAfterARebootMayBeKnownFromTheMarker(t *testing.T) {
	rollback := newFault(Rollback, 24, 25, 1)
	rollback.Age = time.Second
	h := newHistory(t, newPowerLoss(Kill, 20, 21, 1), rollback, newFault(Partition, 24, 90, 1))
	h.advanceTo(20)
	h.RecordServerStreamBreak(h.now, 1)
	h.advanceTo(22)
	h.restoreStream(1)
	h.advanceTo(24)
	h.RecordServerStreamBreak(h.now, 1)
	if h.timeline.servers[1].reachableSettled.contains(toDuration(50)) {
		t.Error("server 1 is settled at 50 s, expected its wait for the mirrors to be excused")
	}
}

func TestServerThatServesAfterADiskLossIsCheckedWhileAMirrorIsDown(t *testing.T) {
	for _, kind := range []FaultKind{Wipe, Rollback} {
		runBoundaryTests(t, []boundaryTest{{
			name: string(kind), faults: []Fault{newFault(kind, 20.5, 21, 1), newFault(Kill, 10, 100, 2)},
			script: func(h *history, seconds float64) {
				h.advanceTo(10)
				h.RecordServerStreamBreak(h.now, 2)
				h.advanceTo(20.5)
				h.RecordServerStreamBreak(h.now, 1)
				h.advanceTo(22)
				h.restoreStream(1)
				h.bob.RecordConnect(h.now)
				h.bob.RecordSnapshot(h.now)
				h.advanceTo(seconds)
				h.bob.RecordFrameWithheld(h.now)
				h.restoreStream(2)
			},
			allowed: 31.999, forbidden: 32, expected: []Rule{RuleFrameWithheld},
		}})
	}
}

func TestOnlyARolledBackServerMayBecomeUnreadyAgain(t *testing.T) {
	for kind, expected := range map[FaultKind][]Rule{Rollback: nil, Wipe: {RuleRosterUnavailable}} {
		h := newHistory(t, newPowerLoss(kind, 20.5, 21, 1), newFault(Kill, 10, 100, 2))
		h.advanceTo(22)
		h.restoreStream(1)
		h.bob.RecordConnect(h.now)
		h.advanceTo(35)
		h.RecordServerStreamBreak(h.now, 1)
		h.advanceTo(50)
		h.restoreStream(1)
		expectRules(t, h.finish(), expected...)
	}
}

func TestMemberMayNotReturnEvenIfEveryCopyOfItsBanIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		wiped    []int
		expected []Rule
	}{"both holders are wiped": {[]int{0, 1}, []Rule{RuleMemberReturned}}, "the mirror keeps its disk": {[]int{0}, []Rule{RuleMemberReturned}}} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, newFault(Kill, 19, 23, 2), newFault(Wipe, 21, 22, test.wiped...))
			h.advanceTo(20)
			h.ban(h.carol, 0, 1)
			h.advanceTo(23)
			h.changeRosters(h.carol, added, 0, 1)
			expectRules(t, h.finish(), test.expected...)
		})
	}
}

package check

import (
	"reflect"
	"testing"
	"time"
)

func newNodeFault(kind FaultKind, start, end float64) NodeFault {
	return NodeFault{Kind: kind, Start: toDuration(start), End: toDuration(end), Server: 2, NodeCount: 3}
}

// newNodeHistory returns a history at 20 s, when server 2 loses its leader for 30 s.
func newNodeHistory(t *testing.T) *history {
	h := newHistoryWith(t, TimelineOptions{NodeFaults: []NodeFault{newNodeFault(Kill, 20, 50)}})
	h.advanceTo(20)
	return h
}

func TestServerIsDownOnlyWithoutAMajority(t *testing.T) {
	newLoss := func(kind FaultKind, start, end float64) []Fault {
		return []Fault{{Kind: kind, Start: toDuration(start), End: toDuration(end), Servers: []int{2}, isUpperBound: true}}
	}
	for name, test := range map[string]struct {
		faults   []NodeFault
		expected []Fault
	}{
		"one node at a time":           {[]NodeFault{newNodeFault(Wipe, 10, 20), newNodeFault(Pause, 30, 40), newNodeFault(Kill, 40, 50)}, nil},
		"two nodes":                    {[]NodeFault{newNodeFault(Kill, 10, 30), newNodeFault(Partition, 20, 40)}, newLoss(Kill, 20, 30)},
		"a node that has just started": {[]NodeFault{newNodeFault(Kill, 10, 15), newNodeFault(Kill, 20, 40)}, nil},
		"a wiped node needs a leader":  {[]NodeFault{newNodeFault(Wipe, 10, 15), newNodeFault(Kill, 20, 40)}, newLoss(Kill, 20, 40)},
		"a wiped node has had no leader": {
			[]NodeFault{newNodeFault(Kill, 5, 40), newNodeFault(Wipe, 10, 15), newNodeFault(Pause, 49, 60), newNodeFault(Pause, 70, 80)},
			append(newLoss(Kill, 10, 40), newLoss(Kill, 49, 60)...),
		},
		"two wiped nodes": {[]NodeFault{newNodeFault(Wipe, 10, 25), newNodeFault(Wipe, 20, 22)}, newLoss(Wipe, 20, 25)},
	} {
		if actual := listMajorityLosses(test.faults); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: the losses are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestWipedNodeHasNoLeaderWhileItsServerIsPaused(t *testing.T) {
	pause := Fault{Kind: Pause, Start: toDuration(5), End: toDuration(40), Servers: []int{2}}
	for secondFaultAt, expectedCount := range map[float64]int{49: 1, 51: 0} {
		if losses := listMajorityLosses([]NodeFault{newNodeFault(Wipe, 10, 15), newNodeFault(Pause, secondFaultAt, 60)}, pause); len(losses) != expectedCount {
			t.Errorf("a second fault at %v s gives the losses %+v, expected %d", secondFaultAt, losses, expectedCount)
		}
	}
}

func TestCrashOfNodesExcusesNoWaitForMirrors(t *testing.T) {
	crash, secondCrash, reboot := newNodeFault(Kill, 19, 21), newNodeFault(Kill, 20, 21), newNodeFault(Kill, 19, 21)
	reboot.IsPowerLoss = true
	cut, serverCrash := newFault(Partition, 10, 50, 2), newFault(Kill, 20, 21, 2)
	for name, test := range map[string]struct {
		faults     []Fault
		nodeFaults []NodeFault
		isSettled  bool
	}{
		"two crashes":                     {[]Fault{cut}, []NodeFault{crash, secondCrash}, true},
		"a crash and a reboot":            {[]Fault{cut}, []NodeFault{reboot, secondCrash}, false},
		"a crash and a rollback":          {[]Fault{cut}, []NodeFault{newNodeFault(Rollback, 19, 21), secondCrash}, false},
		"a crash of all nodes":            {[]Fault{cut, serverCrash}, []NodeFault{crash}, true},
		"the same, during a reboot":       {[]Fault{cut, serverCrash}, []NodeFault{reboot}, false},
		"the same, long after a rollback": {[]Fault{cut, serverCrash}, []NodeFault{newNodeFault(Rollback, 5, 6)}, true},
	} {
		timeline := newHistoryWith(t, TimelineOptions{Faults: test.faults, NodeFaults: test.nodeFaults}).timeline
		if actual := timeline.servers[2].reachableSettled.contains(toDuration(35)); actual != test.isSettled {
			t.Errorf("%s: server 2 is settled at 35 s: %t, expected %t", name, actual, test.isSettled)
		}
	}
}

func TestServerIsCutOffOnlyWhileFaultsHitAMajority(t *testing.T) {
	first, second := newNodeFault(Kill, 20, 100), newNodeFault(Kill, 21, 120)
	for name, test := range map[string]struct {
		faults      []NodeFault
		expectedEnd float64
	}{
		"two nodes":                   {[]NodeFault{first, second}, 100},
		"a wiped node may vote again": {[]NodeFault{newNodeFault(Wipe, 10, 15), first, second}, 100},
		"three nodes":                 {[]NodeFault{first, second, newNodeFault(Pause, 30, 110)}, 110},
		"a fault finds no follower":   {[]NodeFault{first, second, {Kind: Kill, Start: toDuration(22), End: toDuration(110), Server: 2, NodeCount: 3, IsFollower: true}}, 100},
		"a fault finds no node":       {[]NodeFault{first, second, newNodeFault(Pause, 30, 110), newNodeFault(Kill, 40, 130)}, 110},
	} {
		path := newHistoryWith(t, TimelineOptions{NodeFaults: test.faults}).timeline.getPath(2, 0)
		if expected := (intervalSet{{second.Start + expiryLimit, toDuration(test.expectedEnd)}}); !reflect.DeepEqual(path.expired.load(), expected) {
			t.Errorf("%s: its members must be expired during %v, expected %v", name, path.expired.load(), expected)
		}
	}
}

func TestLossOfANodeExemptsOnlyItsDevicesForTenSeconds(t *testing.T) {
	for _, test := range []struct {
		wasOnNode      bool
		withheldAt     float64
		expected       []Rule
		unplannedCount int64
	}{
		{true, 30, nil, 0},
		{true, 30.001, []Rule{"P8.frame_withheld"}, 0},
		{false, 25, []Rule{"P8.frame_withheld"}, 1},
		{false, 60, []Rule{RuleFrameWithheld}, 1},
	} {
		h := newNodeHistory(t)
		if test.wasOnNode {
			h.carol.RecordNodeLoss(h.now, h.now)
		}
		h.advanceTo(23)
		h.carol.RecordDisconnect(h.now, "EOF")
		h.carol.RecordConnect(h.now)
		h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
		h.advanceTo(test.withheldAt)
		h.carol.RecordFrameWithheld(h.now)
		report := h.finish()
		expectRules(t, report, test.expected...)
		if report.UnplannedReconnectionCount != test.unplannedCount || report.Checks[P8] == 0 {
			t.Errorf("%+v: got %d unplanned reconnections and %d checks of P8", test, report.UnplannedReconnectionCount, report.Checks[P8])
		}
	}
}

func TestLossOfANodeCostsNoMembership(t *testing.T) {
	h := newNodeHistory(t)
	h.carol.RecordNodeLoss(h.now, h.now)
	h.advanceTo(25)
	h.expireLease(h.carol)
	expectRules(t, h.finish(), "P8.wrongful_leave")
}

func TestKeepAlivesToALostNodeCountWhileTheDeviceCanDial(t *testing.T) {
	const noStall = 1000
	wrongful, blocked := []Rule{"P8.wrongful_leave"}, []Rule{RuleBlockedDeviceRemoved}
	for name, test := range map[string]struct {
		fault                   NodeFault
		wasOnNode, hasRedialled bool
		stalledAt, expiredAt    float64
		expected                []Rule
	}{
		"stall before the loss":           {newNodeFault(Kill, 21, 50), true, false, 10, 35, blocked},
		"stall before the loss, too soon": {newNodeFault(Kill, 21, 50), true, false, 10, 34.999, wrongful},
		"stall after the loss":            {newNodeFault(Pause, 21, 50), true, false, 25, 39, blocked},
		"stall after the loss, too soon":  {newNodeFault(Pause, 21, 50), true, false, 25, 38.999, wrongful},
		"no stall":                        {newNodeFault(Kill, 21, 50), true, false, noStall, 45, wrongful},
		"stall on another node":           {newNodeFault(Kill, 21, 50), false, false, 10, 45, wrongful},
		"stall after a redial":            {newNodeFault(Kill, 21, 50), true, true, 25, 45, wrongful},
		"short kill":                      {newNodeFault(Kill, 21, 21.1), true, false, 10, 45, blocked},
		"pause as short as a delay":       {newNodeFault(Pause, 21, 21.999), true, false, 10, 45, []Rule{RuleWrongfulLeave}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistoryWith(t, TimelineOptions{NodeFaults: []NodeFault{test.fault}})
			for second := 1.0; second < test.expiredAt; second++ {
				h.advanceTo(second)
				switch {
				case second == test.stalledAt:
					h.carol.RecordInterruption(h.now)
				case h.now == test.fault.Start && test.wasOnNode:
					h.carol.RecordNodeLoss(h.now, h.now)
				case h.now == test.fault.Start+time.Second && test.hasRedialled:
					h.carol.RecordConnect(h.now)
				}
			}
			h.advanceTo(test.expiredAt)
			h.expireLease(h.carol)
			expectRules(t, h.finish(), test.expected...)
		})
	}
}

func TestJoinDuringTheLossOfANodeIncludesItsConnection(t *testing.T) {
	for completedAt, expected := range map[float64][]Rule{30: nil, 30.001: {RuleJoinLate, "P8.connection_late"}} {
		h := newNodeHistory(t)
		dave := h.connect("dave", 2)
		h.advanceTo(completedAt)
		h.requestJoin(dave)
		h.changeRosters(dave, added)
		h.exchangeKeys(dave)
		expectRules(t, h.finish(), expected...)
	}
}

// The join begins at 20 s, while server 2 lacks one node, and carol loses hers at lostAt.
func TestJoinWaitsOnlyForAPeerThatLosesItsNodeMeanwhile(t *testing.T) {
	for _, test := range []struct {
		lostAt, bobAt, carolAt float64
		isCarolOnNode          bool
		isLate                 bool
	}{
		{23, 30, 33, true, false},
		{23, 30, 33.001, true, true},
		{23, 30.001, 33, true, true},
		{23, 30, 30.001, false, true},
		{30, 30, 33, true, false},
		{30.001, 30, 33, true, true},
	} {
		faults := []NodeFault{newNodeFault(Pause, 20, 50), newNodeFault(Kill, test.lostAt, 50)}
		faults[0].NodeCount, faults[1].NodeCount = 5, 5
		h := newHistoryWith(t, TimelineOptions{NodeFaults: faults})
		h.advanceTo(20)
		dave := h.join("dave", 0)
		exchangeKeys := func(seconds float64, peer *participant) {
			h.advanceTo(seconds)
			h.shareKey(dave, newKeyIndex(1, 0), peer)
			h.shareKey(peer, newKeyIndex(1, 0), dave)
		}
		exchangeKeys(23, h.alice)
		exchangeKeys(test.bobAt, h.bob)
		h.advanceTo(test.carolAt)
		if test.isCarolOnNode {
			h.carol.RecordNodeLoss(h.now, faults[1].Start)
		}
		exchangeKeys(test.carolAt, h.carol)
		if report := h.finish(); (report.ViolationsByRule[RuleJoinLate] == 1) != test.isLate {
			t.Errorf("%+v: the violations are %v", test, report.ViolationsByRule)
		}
	}
}

// The join begins at 20 s, and the allowance of bob's server at 23 s.
func TestJoinDuringANodeLossAwaitsAPeerOnlyUntilItsServerIsSettled(t *testing.T) {
	for completedAt, isLate := range map[float64]bool{32.999: false, 33: true} {
		h := newHistoryWith(t, TimelineOptions{NodeFaults: []NodeFault{newNodeFault(Kill, 20, 50)}, Faults: []Fault{newFault(Pause, 18, 23, 1)}})
		h.advanceTo(20)
		dave := h.connect("dave", 2)
		h.advanceTo(23)
		h.requestJoin(dave)
		h.changeRosters(dave, added)
		for _, peer := range []*participant{h.alice, h.carol, h.bob} {
			if peer == h.bob {
				h.advanceTo(completedAt)
			}
			h.shareKey(dave, newKeyIndex(1, 0), peer)
			h.shareKey(peer, newKeyIndex(1, 0), dave)
		}
		if report := h.finish(); (report.ViolationsByRule[RuleJoinLate] == 1) != isLate {
			t.Errorf("completion at %v s: the violations are %v", completedAt, report.ViolationsByRule)
		}
	}
}

func TestJoinerThatLosesItsNodeMeanwhileHasTenSecondsForItsKeys(t *testing.T) {
	for completedAt, isLate := range map[float64]bool{35: false, 35.001: true} {
		faults := []NodeFault{newNodeFault(Kill, 20, 50), newNodeFault(Kill, 25, 50)}
		faults[1].Server = 0
		h := newHistoryWith(t, TimelineOptions{NodeFaults: faults})
		h.advanceTo(20)
		dave := h.join("dave", 0)
		h.advanceTo(25)
		dave.RecordNodeLoss(h.now, h.now)
		h.advanceTo(completedAt)
		h.exchangeKeys(dave)
		if report := h.finish(); (report.ViolationsByRule[RuleJoinLate] == 1) != isLate {
			t.Errorf("completion at %v s: the violations are %v", completedAt, report.ViolationsByRule)
		}
	}
}

func TestLargeDrainingCallMayMissNoFrameInAFailover(t *testing.T) {
	h := newHistoryWith(t, TimelineOptions{NodeFaults: []NodeFault{newNodeFault(Kill, 20, 50)}})
	h.advanceTo(19)
	for number := range 100 {
		h.leave(h.join("leaver "+string(rune('A'+number)), 0))
	}
	for number := serverCount; number < 129; number++ {
		h.join(string(rune('A'+number)), 0)
	}
	h.alice.RecordFrameWithheld(toDuration(21))
	if report := h.finish(); report.Violations[P8] != 1 {
		t.Errorf("the violations are %v, expected one of P8", report.ViolationsByRule)
	}
}

package check

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLongOutageMayCostAMembershipOnlyAfterADiskLoss(t *testing.T) {
	// The last answered keep-alive is that of 20 s.
	kill := newFault(Kill, 22, 35, 1)
	for _, test := range []struct {
		name        string
		faults      []Fault
		isProtected bool
	}{
		{"wipe", []Fault{newFault(Wipe, 22, 35, 1)}, false},
		{"shorter wipe", []Fault{newFault(Wipe, 22, 34.999, 1)}, true},
		{"rollback", []Fault{newFault(Rollback, 22, 35, 1)}, false},
		{"restart", []Fault{kill}, true},
		{"restart with one mirror", []Fault{kill, newFault(Partition, 30, 50, 0)}, true},
		{"restart without mirrors", []Fault{kill, newFault(Partition, 30, 50, 1)}, true},
		{"shorter restart without mirrors", []Fault{newFault(Kill, 22, 34.999, 1), newFault(Partition, 30, 50, 1)}, true},
		{"restart with one wiped mirror", []Fault{kill, newFault(Wipe, 30, 31, 0)}, true},
		{"restart with two wiped mirrors", []Fault{kill, newFault(Wipe, 30, 31, 0, 2)}, true},
		{"restart long after a wipe", []Fault{newFault(Wipe, 1, 2, 1), kill}, true},
		{"pause without mirrors", []Fault{newFault(Pause, 22, 35, 1), newFault(Partition, 30, 50, 1)}, true},
	} {
		h := newHistory(t, test.faults...)
		h.advanceTo(3)
		h.bob.RecordConnect(h.now)
		h.advanceTo(36)
		h.bob.RecordConnect(h.now)
		if actual := h.bob.current.Load().isProtected(h.timeline, toDuration(37)); actual != test.isProtected {
			t.Errorf("%s: isProtected is %t, expected %t", test.name, actual, test.isProtected)
		}
	}
}

func TestMembershipThatSurvivesALongWipeIsProtectedAgain(t *testing.T) {
	resumeAndExpire := func(h *history, seconds float64) {
		h.advanceTo(41)
		h.bob.RecordConnect(h.now)
		h.bob.RecordSnapshot(h.now)
		h.restoreStream(1)
		h.advanceTo(seconds)
		h.expireLease(h.bob)
	}
	for seconds, expected := range map[float64]Rule{42: RuleRejoinAfterShortOutage, 50.999: RuleRejoinAfterShortOutage, 51: RuleWrongfulLeave} {
		h := newHistory(t, newFault(Wipe, 22, 40.5, 1))
		resumeAndExpire(h, seconds)
		expectRules(t, h.finish(), expected)
	}
}

func TestListingBeforeTheResumeDoesNotDecideALongWipe(t *testing.T) {
	h := newHistory(t, newFault(Wipe, 22, 40.5, 1))
	h.advanceTo(41)
	h.restoreStream(1)
	h.bob.RecordConnect(h.now)
	h.expireLease(h.bob)
	if report := h.finish(); report.Violations[P6] != 0 {
		t.Errorf("got the violations %v, expected none of P6", report.ViolationsByRule)
	}
}

func TestKeepAliveOfADeviceThatDoesNotReadIsNotAnswered(t *testing.T) {
	for interruptedAt, expected := range map[float64]float64{12.5: 8, 13.5: 12} {
		h := newHistory(t)
		h.advanceTo(interruptedAt)
		h.bob.RecordInterruption(h.now)
		h.advanceTo(30)
		if actual := h.bob.current.Load().findAnsweredKeepAlive(h.timeline); actual != toDuration(expected) {
			t.Errorf("after an interruption at %v s, the last answered keep-alive is that of %v, expected %v s", interruptedAt, actual, expected)
		}
	}
}

func TestAllowanceAfterAWipeNeedsEveryMirror(t *testing.T) {
	// Servers 1 and 2 are the mirrors of server 0.
	wipe, cut := newFault(Wipe, 40, 41, 0), newFault(Partition, 30, 70, 2)
	for _, test := range []struct {
		name      string
		faults    []Fault
		settledAt float64
	}{
		{"the reachable mirror is wiped too", []Fault{wipe, cut, newFault(Wipe, 40, 41, 1)}, 80},
		{"it is rolled back too", []Fault{wipe, cut, newFault(Rollback, 40, 41, 1)}, 80},
		{"it was wiped and refilled", []Fault{wipe, cut, newFault(Wipe, 10, 11, 1)}, 80},
		{"it is wiped after it has answered", []Fault{wipe, cut, newFault(Wipe, 52, 53, 1)}, 80},
		{"the unreachable mirror is wiped too", []Fault{wipe, cut, newFault(Wipe, 40, 41, 2)}, 80},
		{"both are wiped and reachable", []Fault{wipe, newFault(Wipe, 40, 41, 1, 2)}, 51},
	} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 5, Faults: test.faults})
		if err != nil {
			t.Fatal(err)
		}
		if at, _ := timeline.servers[0].reachableSettled.findFirst(toDuration(40), never); at != toDuration(test.settledAt) {
			t.Errorf("%s: server 0 is settled at %v, expected %v s", test.name, at, test.settledAt)
		}
	}
}

func TestRollbackCanLoseAJoinThatWasRequestedBeforeItsCopyAndCommittedAfter(t *testing.T) {
	rollback := newFault(Rollback, 20, 21, 1)
	rollback.Age = toDuration(0.1)
	commitAndExpire := func(h *history, seconds float64) {
		h.advanceTo(19.5)
		dave := h.connect("dave", 1)
		dave.id = MembershipID{1}
		dave.RecordJoinRequest(h.now, dave.id, true)
		h.advanceTo(seconds)
		h.changeRosters(dave, added, 1)
		h.advanceTo(22)
		dave.RecordConnect(h.now)
		h.expireLease(dave)
	}
	for seconds, expected := range map[float64]Rule{19.9: RuleRejoinAfterShortOutage, 19.899: RuleWrongfulLeave} {
		h := newHistory(t, rollback)
		commitAndExpire(h, seconds)
		expectRules(t, h.finish(), expected)
	}
}

func TestReceiptThatADeviceReadLateIsDatedByItsSighting(t *testing.T) {
	for _, test := range []struct {
		sightedAt     float64
		isInterrupted bool
		copyCount     int
		expected      bool
	}{{15, true, 0, true}, {15, false, 0, false}, {15, true, 1, false}, {22, true, 0, false}} {
		h := newHistory(t, newFault(Partition, 10, 25, 1), newFault(Wipe, 20, 21, 1))
		if test.isInterrupted {
			h.bob.RecordInterruption(toDuration(12))
		}
		late := receipt{at: toDuration(40), server: 1, copyCount: test.copyCount, subject: h.bob.current.Load(), sightedAt: toDuration(test.sightedAt)}
		if actual := h.isLossExcused(late); actual != test.expected {
			t.Errorf("isLossExcused is %t for %+v", actual, test)
		}
	}
}

func TestPauseUnderASecondExtendsAGapOnlyByItsLength(t *testing.T) {
	for pauseEnd, expected := range map[float64]float64{10.5: 15.5, 11: 26} {
		h := newHistory(t, newFault(Pause, 10, pauseEnd, 1))
		if actual := h.bob.current.Load().findGapEnd(h.timeline, toDuration(30)); actual != toDuration(expected) {
			t.Errorf("with a pause until %v s, the gap ends at %v, expected %v s", pauseEnd, actual, expected)
		}
	}
}

// The pause covers the instant 5 s after the restart.
func TestShortPauseHidesNoIsolationAfterARestart(t *testing.T) {
	for _, test := range []struct {
		isolationStart, isolationEnd, pauseEnd float64
		isProtected                            bool
	}{
		{9, 50, 16.4, false},
		{9, 15, 16.4, true},
		{9, 15.8, 16.4, true},
		{16.2, 50, 16.4, true},
		{9, 20, 17, true},
	} {
		h := newHistory(t, newFault(Kill, 10, 11, 1), newFault(Pause, 15.5, test.pauseEnd, 1), newFault(Isolate, test.isolationStart, test.isolationEnd, 1))
		if gapEnd := h.bob.current.Load().findGapEnd(h.timeline, toDuration(24)); (gapEnd > toDuration(24)) != test.isProtected {
			t.Errorf("the gap ends at %v for %+v", gapEnd, test)
		}
	}
}

func TestJoinCannotSettleOnAServerThatMayHaveLostTheRoom(t *testing.T) {
	rollback, cut := newFault(Rollback, 20, 21, 1), newFault(Partition, 15, 60, 1)
	recentRollback := rollback
	recentRollback.Age = toDuration(10)
	for _, test := range []struct {
		name      string
		faults    []Fault
		hasRoster bool
		settlesAt float64
	}{
		{"no copy is reachable", []Fault{rollback, cut}, false, 70},
		{"it has shown a roster since", []Fault{rollback, cut}, true, 35},
		{"the copy is newer than its entry", []Fault{recentRollback, cut}, false, 35},
		{"another server of the room is reachable", []Fault{rollback}, false, 35},
	} {
		h := newHistory(t, test.faults...)
		h.advanceTo(25)
		h.recordServing(h.now, 1, true) // It serves another room.
		if test.hasRoster {
			h.restoreStream(1)
		}
		dave := h.connect("dave", 1)
		dave.RecordJoinRequest(h.now, MembershipID{1}, true)
		if actual := dave.current.Load().settlesAt.load(); actual != toDuration(test.settlesAt) {
			t.Errorf("%s: the join settles at %v, expected %v s", test.name, actual, test.settlesAt)
		}
	}
}

func TestUnacknowledgedJoinThatADiskLostIsProtectedOnlyOnceItIsListedAgain(t *testing.T) {
	for _, isListed := range []bool{false, true} {
		h := newHistory(t, newFault(Rollback, 20, 21, 1), newFault(Partition, 15, 60, 1))
		h.advanceTo(19)
		dave := h.connect("dave", 1)
		dave.id, dave.nextKeepAliveAt = MembershipID{1}, toDuration(23)
		dave.RecordJoinRequest(h.now, dave.id, true)
		h.advanceTo(22)
		h.recordServing(h.now, 1, true)
		dave.RecordConnect(h.now)
		if isListed {
			h.changeRosters(dave, added, 1)
		}
		h.advanceTo(40)
		if actual := dave.current.Load().isProtected(h.timeline, h.now); actual != isListed {
			t.Errorf("with isListed %t, isProtected is %t", isListed, actual)
		}
	}
}

func TestSecondHandAdditionOfAMemberWhoseLeaveItsHomeServerLost(t *testing.T) {
	// Server 0 is cut off when alice leaves, and starts again at 30 s. Server 1 still shows her.
	addSecondHand := func(h *history, seconds float64) {
		h.detachDevices()
		h.advanceTo(21)
		h.leave(h.alice, 0)
		h.advanceTo(seconds)
		h.changeRosters(h.alice, entryExpired, 2)
		h.changeRosters(h.alice, added, 2)
		h.changeRosters(h.alice, leaseExpired, 1, 2)
	}
	cut := newFault(Partition, 20, 30, 0)
	runBoundaryTests(t, []boundaryTest{
		{name: "wipe", faults: []Fault{cut, newFault(Wipe, 25, 30, 0)}, script: addSecondHand, allowed: 39.999, forbidden: 40, expected: []Rule{RuleGhost}},
		{name: "restart", faults: []Fault{cut, newFault(Kill, 25, 30, 0)}, script: addSecondHand, allowed: 34.999, forbidden: 35, expected: []Rule{RuleGhost}},
	})
}

// resumeWithUnmirroredReceipt ends bob's interruption at 40 s, and returns a receipt for bob to read.
func (h *history) resumeWithUnmirroredReceipt(hasReconnected bool) *pb.Receipt {
	h.advanceTo(40)
	h.bob.RecordResumption(h.now)
	if hasReconnected {
		h.bob.RecordConnect(h.now)
	}
	unmirrored := h.newReceipt()
	unmirrored.IsMirrored = false
	return unmirrored
}

func TestReceiptIsNotDatedBeforeItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		partitionAt float64
		readReceipt func(h *history, hasReconnected bool)
	}{
		"join": {1, func(h *history, hasReconnected bool) {
			unmirrored := h.resumeWithUnmirroredReceipt(hasReconnected)
			h.bob.RecordJoinReceipt(h.now, unmirrored)
		}},
		"leave": {10, func(h *history, hasReconnected bool) {
			h.bob.RecordLeaveRequest(h.now)
			h.RecordServerChange(h.now, 0, 1, h.bob.id, hangUp)
			unmirrored := h.resumeWithUnmirroredReceipt(hasReconnected)
			h.bob.RecordLeaveReceipt(h.now, unmirrored)
		}},
	} {
		for _, hasReconnected := range []bool{false, true} {
			h := newHistory(t, newFault(Partition, test.partitionAt, 25, 1), newFault(Wipe, 20, 21, 1))
			h.advanceTo(15)
			h.bob.RecordInterruption(h.now)
			test.readReceipt(h, hasReconnected)
			if isExcused := h.isLossExcused(h.receipts[len(h.receipts)-1]); isExcused == hasReconnected {
				t.Errorf("%s: with hasReconnected %t, isLossExcused is %t", name, hasReconnected, isExcused)
			}
		}
	}
}

func TestServerLeavesTheRoomOnlyIfEveryCopyOfItsEntryIsLost(t *testing.T) {
	// Server 1 enters at time 0, with server 2 as its only reachable mirror.
	cut, wipe := newFault(Partition, 0, 8, 0), newFault(Wipe, 3, 4, 1, 2)
	for name, test := range map[string]struct {
		faults                                                       []Fault
		hasPeerReplica, isListedLater, isEventKept, isExpectedInRoom bool
	}{
		"every copy is lost":            {faults: []Fault{cut, wipe}},
		"a mirror keeps its disk":       {faults: []Fault{cut, newFault(Wipe, 3, 4, 1)}, isExpectedInRoom: true},
		"the disks are lost later":      {faults: []Fault{newFault(Partition, 0, 30, 0), newFault(Wipe, 20, 21, 1, 2)}, isExpectedInRoom: true},
		"an intact server listed it":    {faults: []Fault{cut, wipe}, hasPeerReplica: true, isExpectedInRoom: true},
		"it lists a member later":       {faults: []Fault{cut, wipe}, isListedLater: true, isExpectedInRoom: true},
		"a final history has its event": {faults: []Fault{cut, wipe}, isEventKept: true, isExpectedInRoom: true},
	} {
		h := &history{Call: NewCall(newHistory(t, test.faults...).options)}
		bob := h.connect("bob", 1)
		if h.requestJoin(bob); test.hasPeerReplica {
			h.RecordServerChange(h.now, 0, 0, bob.id, added)
		}
		h.RecordServerStreamBreak(toDuration(3), 1)
		if h.RecordServerSnapshot(toDuration(9), 0, 1, nil); test.isListedLater {
			h.RecordServerChange(toDuration(10), 0, 1, bob.id, added)
		}
		if expected := test.isExpectedInRoom && !test.isEventKept; h.getServer(1).isInRoom() != expected {
			t.Errorf("%s: isInRoom is %t before the end, expected %t", name, !expected, expected)
		}
		states := map[int]FinalState{0: {}}
		if test.isEventKept {
			states[0] = FinalState{EventIDs: h.eventIDs}
		}
		if count := h.Finish(toDuration(11), states).ViolationsByRule[RuleRosterUnavailable]; (count > 0) != test.isExpectedInRoom {
			t.Errorf("%s: %d violations of %s, with isExpectedInRoom %t", name, count, RuleRosterUnavailable, test.isExpectedInRoom)
		}
	}
}

// Server 0 acknowledges the ban at 20 s without a mirror, and the banned user joins at 40 s.
func TestBanThatADiskLostBindsNoLaterJoin(t *testing.T) {
	for name, test := range map[string]struct {
		outage    Fault
		isBinding bool
	}{
		"wipe":                   {newFault(Wipe, 21, 22, 0), false},
		"restart":                {newFault(Kill, 21, 22, 0), true},
		"wipe before the ban":    {newFault(Wipe, 5, 6, 0), true},
		"wipe after the frame":   {newFault(Wipe, 60, 61, 0), true},
		"wipe of another server": {newFault(Wipe, 21, 22, 1), true},
	} {
		h := newHistory(t, newFault(Partition, 18, 23, 0), test.outage)
		h.advanceTo(20)
		h.RecordBanRequest(h.now, "dave")
		h.RecordUnsavedBan(h.now, "dave", &pb.Receipt{EventId: []byte("ban")})
		h.advanceTo(40)
		h.exchangeKeys(h.join("dave", 1))
		h.advanceTo(56)
		h.carol.sendFrame(h.now, h.now, newKeyIndex(1, 0))
		if report := h.finish(); (report.ViolationsByRule[RuleKeyUsedAfterBan] > 0) != test.isBinding {
			t.Errorf("%s: the violations are %v", name, report.ViolationsByRule)
		}
	}
}

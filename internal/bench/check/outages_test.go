package check

import (
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestMirrorsFollowTheOrderOfNames(t *testing.T) {
	timeline, err := NewTimeline(TimelineOptions{ServerCount: 5, ServerNames: []string{"server2", "server10", "server3", "server1", "server4"}})
	if err != nil {
		t.Fatal(err)
	}
	for number, expected := range [][]int{{2, 4, 3}, {0, 2, 4}, {4, 3, 1}, {1, 0, 2}, {3, 1, 0}} {
		if actual := timeline.servers[number].mirrors; !slices.Equal(actual, expected) {
			t.Errorf("the mirrors of server %d are %v, expected %v", number, actual, expected)
		}
	}
}

func TestRebootedMirrorCountsOnceItsCopyIsConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		reboots   []Fault
		settledAt float64
	}{
		"the mirror has not rebooted":     {nil, 31},
		"the copy was confirmed":          {[]Fault{newPowerLoss(Kill, 5, 6, 1)}, 31},
		"the mirror rebooted just before": {[]Fault{newPowerLoss(Kill, 18, 19, 1)}, 60},
		"the mirror reboots too":          {[]Fault{newPowerLoss(Kill, 20, 21, 1)}, 60},
	} {
		faults := append([]Fault{newPowerLoss(Kill, 20, 21, 0), newFault(Kill, 10, 50, 3)}, test.reboots...)
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 6, Faults: faults})
		if err != nil {
			t.Fatal(err)
		}
		if at, _ := timeline.getPath(0, 5).settled.load().findFirst(toDuration(20), never); at != toDuration(test.settledAt) {
			t.Errorf("%s: server 0 is settled at %v, expected %v s", name, at, test.settledAt)
		}
	}
}

func TestAllowanceAfterAKnownDiskLossBeginsWhenAllMirrorsAreConnected(t *testing.T) {
	for _, test := range []struct {
		name      string
		kind      FaultKind
		cutOff    []int
		settledAt float64
	}{
		{"two mirrors are cut off", Wipe, []int{1, 2}, 60},
		{"one mirror and another server are cut off", Wipe, []int{3, 5}, 60},
		{"only another server is cut off", Wipe, []int{5}, 31},
		{"a mirror may show the rollback", Rollback, []int{1}, 60},
		{"another server may show the rollback", Rollback, []int{1, 2, 3}, 60},
		{"all mirrors answer after the rollback", Rollback, []int{5}, 31},
	} {
		faults := []Fault{newPowerLoss(test.kind, 20, 21, 0), newFault(Partition, 10, 50, test.cutOff...)}
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 6, Faults: faults})
		if err != nil {
			t.Fatal(err)
		}
		for _, settled := range []intervalSet{timeline.getPath(0, 4).settled.load(), timeline.getPath(4, 0).settled.load(), timeline.servers[0].reachableSettled.load()} {
			if at, _ := settled.findFirst(toDuration(20), never); at != toDuration(test.settledAt) {
				t.Errorf("%s: server 0 is settled at %v, expected %v s", test.name, at, test.settledAt)
			}
		}
	}
}

func TestOnlyAServerThatCannotRuleOutAnOldDiskMayWait(t *testing.T) {
	crash, reboot, cut := newFault(Kill, 20, 21, 0), newPowerLoss(Kill, 20, 21, 0), newFault(Partition, 10, 50, 0)
	for name, test := range map[string]struct {
		serverCount int
		faults      []Fault
		isSettled   bool
	}{
		"a crash behind a cut":                      {4, []Fault{crash, cut}, true},
		"a reboot behind a cut":                     {4, []Fault{reboot, cut}, false},
		"a crash after that reboot":                 {4, []Fault{newPowerLoss(Kill, 12, 13, 0), crash, cut}, false},
		"a reboot of the only server":               {1, []Fault{reboot}, true},
		"a reboot while the only mirror is down":    {2, []Fault{reboot, newFault(Kill, 10, 50, 1)}, false},
		"a reboot while one of two is down":         {3, []Fault{reboot, newFault(Kill, 10, 50, 1)}, true},
		"a reboot while one of three is down":       {5, []Fault{reboot, newFault(Kill, 10, 50, 1)}, true},
		"a reboot while two of three are down":      {5, []Fault{reboot, newFault(Kill, 10, 50, 1, 3)}, false},
		"a reboot beside a dead and a wiped mirror": {3, []Fault{reboot, newFault(Kill, 10, 50, 1), newFault(Wipe, 19, 20, 2)}, false},
		"the same, after the refill":                {3, []Fault{reboot, newFault(Kill, 15, 50, 1), newFault(Wipe, 1, 2, 2)}, true},
		"a wipe behind a cut":                       {4, []Fault{newFault(Wipe, 20, 21, 0), cut}, false},
	} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: test.serverCount, Faults: test.faults})
		if err != nil {
			t.Fatal(err)
		}
		if actual := timeline.servers[0].reachableSettled.covers(toDuration(31), toDuration(49)); actual != test.isSettled {
			t.Errorf("after %s, server 0 is settled: %t, expected %t", name, actual, test.isSettled)
		}
	}
}

func TestRollbackCanLoseAJoinOnlyWithoutMirrors(t *testing.T) {
	rollback := newFault(Rollback, 20, 21, 1)
	for _, test := range []struct {
		faults   []Fault
		expected []Rule
	}{
		{[]Fault{rollback, newFault(Partition, 15, 25, 1)}, []Rule{RuleRejoinAfterShortOutage}},
		{[]Fault{rollback, newFault(Partition, 15, 25, 0)}, []Rule{RuleWrongfulLeave}},
		{[]Fault{newFault(Kill, 20, 21, 1), newFault(Partition, 15, 25, 1)}, []Rule{RuleWrongfulLeave}},
	} {
		h := newHistory(t, test.faults...)
		h.advanceTo(22)
		h.bob.RecordConnect(h.now)
		h.expireLease(h.bob)
		expectRules(t, h.finish(), test.expected...)
	}
}

func TestWipeMayCostAJoinOnlyIfOneMirrorMissedItAndTheOtherIsCutOff(t *testing.T) {
	wipe, missed, cutOff := newFault(Wipe, 20, 21, 1), newFault(Partition, 5, 22, 0), newFault(Partition, 20, 40, 2)
	for expected, schedules := range map[bool][][]Fault{true: {{wipe, missed, cutOff}}, false: {{wipe, missed}, {wipe, cutOff}}} {
		for _, faults := range schedules {
			h := newHistory(t, faults...)
			h.advanceTo(15)
			if actual := h.join("dave", 1).current.Load().mayAnswerWithoutJoin(h.timeline, wipe); actual != expected {
				t.Errorf("mayAnswerWithoutJoin is %t under %v, expected %t", actual, faults, expected)
			}
		}
	}
}

func TestReceiptThatAnIsolationHeldPredatesAWipe(t *testing.T) {
	for kind, expected := range map[FaultKind]bool{Isolate: true, Partition: false} {
		h := newHistory(t, newFault(kind, 10, 30, 1), newFault(Wipe, 20, 21, 1))
		if actual := h.isLossExcused(receipt{at: toDuration(30), server: 1}); actual != expected {
			t.Errorf("after a fault of kind %s, isLossExcused is %t, expected %t", kind, actual, expected)
		}
	}
}

func TestKeepAliveCountsOnlyOnAConnectionToTheRunningProcess(t *testing.T) {
	for hasReconnected, expected := range map[bool][]Rule{false: nil, true: {RuleWrongfulLeave}} {
		h := newHistory(t, newFault(Kill, 21, 22, 1))
		h.advanceTo(24)
		if hasReconnected {
			h.bob.RecordConnect(h.now)
		}
		h.bob.RecordInterruption(h.now)
		h.bob.silence()
		h.advanceTo(27)
		h.expireLease(h.bob)
		expectRules(t, h.finish(), expected...)
	}
}

func TestSecondHandAdditionAroundAHeal(t *testing.T) {
	// Servers 1 and 2 are cut off until 30 s. Dave joined on server 0, and only server 1 learned of it.
	addSecondHand := func(isShownElsewhere bool) func(*history, float64) {
		return func(h *history, seconds float64) {
			h.detachDevices()
			h.advanceTo(19)
			dave := h.join("dave", 0, 0)
			if isShownElsewhere {
				h.changeRosters(dave, added, 1)
			}
			h.advanceTo(21)
			h.leave(dave, 0)
			h.advanceTo(seconds)
			h.changeRosters(dave, added, 2)
			h.changeRosters(dave, hangUp, 1, 2)
		}
	}
	faults := []Fault{newFault(Partition, 20, 30, 0), newFault(Partition, 19, 30, 2)}
	runBoundaryTests(t, []boundaryTest{
		{name: "shown by a server that missed the leave", faults: faults, script: addSecondHand(true), allowed: 34.999, forbidden: 35, expected: []Rule{RuleGhost}},
		{name: "shown nowhere", faults: faults, script: addSecondHand(false), allowed: 29.999, forbidden: 30, expected: []Rule{RuleGhost}},
	})
}

func TestLeaverMayNotReturnWhileItsHomeServerHasTheLeave(t *testing.T) {
	for _, kind := range []FaultKind{Wipe, Kill} {
		h := newHistory(t, newFault(Partition, 20, 24, 2), newFault(Partition, 22, 40, 0), newFault(kind, 22, 23, 1))
		h.detachDevices()
		h.advanceTo(21)
		h.leave(h.alice, 0, 1)
		h.advanceTo(26)
		h.bob.isListening = false
		h.changeRosters(h.alice, added, 1)
		h.advanceTo(41)
		h.changeRosters(h.alice, hangUp, 1, 2)
		expectRules(t, h.finish(), RuleMemberReturned)
	}
}

func TestJoinSettlesOnlyOnceItsServerCanReachTheRoom(t *testing.T) {
	for cutOff, expected := range map[int]float64{0: 50, 2: 15} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: serverCount, Faults: []Fault{newFault(Partition, 1, 40, cutOff)}})
		if err != nil {
			t.Fatal(err)
		}
		device := NewCall(CallOptions{Timeline: timeline}).AddDevice("dave", "phone", 1)
		device.RecordJoinRequest(toDuration(5), MembershipID{1}, true)
		if actual := device.current.Load().settlesAt.load(); actual != toDuration(expected) {
			t.Errorf("with server %d cut off, the join settles at %v, expected %v s", cutOff, actual, expected)
		}
	}
}

func TestServerThatLeavesTheRoomGivesNoFinalReasonForLiveMembers(t *testing.T) {
	for reason, expected := range map[pb.LeaveReason]int64{entryExpired: 0, banned: 1} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: serverCount})
		if err != nil {
			t.Fatal(err)
		}
		call := NewCall(CallOptions{Timeline: timeline})
		call.AddDevice("alice", "phone", 0).RecordJoinRequest(0, MembershipID{1}, true)
		call.AddDevice("dave", "phone", 1).RecordJoinRequest(0, MembershipID{2}, true)
		call.RecordServerChange(1, 0, 1, MembershipID{1}, added)
		call.RecordBanRequest(2, "dave")
		call.RecordServerChange(3, 0, 1, MembershipID{1}, reason)
		if actual := call.violations.counts[RuleWrongfulLeave]; actual != expected {
			t.Errorf("%v gave %d wrongful leaves, expected %d", reason, actual, expected)
		}
	}
}

func TestMemberMayNotReturnAfterTheLossOfItsBan(t *testing.T) {
	for _, isMirrored := range []bool{false, true} {
		h := newHistory(t, newFault(Partition, 18, 19, 0), newFault(Rollback, 21, 22, 0))
		h.advanceTo(20)
		receipt := h.newReceipt()
		receipt.IsMirrored = isMirrored
		h.RecordBanRequest(h.now, "bob")
		h.answerBan("bob", receipt)
		h.changeRosters(h.bob, banned, 0)
		h.advanceTo(24)
		h.changeRosters(h.bob, added, 0)
		expectRules(t, h.finish(), RuleMemberReturned)
	}
}

func TestJoinThatADiskMayHaveLostIsProtectedOnlyIfItsDeviceStays(t *testing.T) {
	for stoppedAt, isProtected := range map[float64]bool{31.999: false, 32.001: true} {
		h := newHistory(t, newFault(Rollback, 20.5, 21, 1), newFault(Partition, 15, 21.5, 1))
		h.advanceTo(22)
		h.bob.RecordConnect(h.now)
		h.advanceTo(stoppedAt)
		h.vanish(h.bob)
		if actual := h.bob.current.Load().isProtected(h.timeline, toDuration(33)); actual != isProtected {
			t.Errorf("after a stop at %v s, isProtected is %t, expected %t", stoppedAt, actual, isProtected)
		}
	}
}

func TestLaterKillDoesNotProtectADeviceThatStoppedBeforeItResumed(t *testing.T) {
	for _, killedAt := range []float64{23, 100} {
		for _, hasResumed := range []bool{false, true} {
			h := newHistory(t, newFault(Kill, 10, 11, 1), newFault(Kill, killedAt, killedAt+1, 1))
			if h.advanceTo(16.5); hasResumed {
				h.bob.RecordConnect(h.now)
				h.bob.RecordKeepAlive(h.now)
			}
			h.advanceTo(17)
			h.vanish(h.bob)
			for at, expected := range map[float64]bool{16.9: true, 18: hasResumed} {
				if actual := h.bob.current.Load().isProtected(h.timeline, toDuration(at)); actual != expected {
					t.Errorf("killedAt %v s, hasResumed %t: isProtected is %t at %v s", killedAt, hasResumed, actual, at)
				}
			}
		}
	}
}

func TestRollbackCanLoseOnlyAJoinThatIsNewerThanItsCopy(t *testing.T) {
	for age, expected := range map[float64][]Rule{20.001: {RuleRejoinAfterShortOutage}, 19.999: {RuleWrongfulLeave}} {
		rollback := newFault(Rollback, 20, 21, 1)
		rollback.Age = toDuration(age)
		h := newHistory(t, rollback, newFault(Partition, 15, 25, 1))
		h.advanceTo(22)
		h.bob.RecordConnect(h.now)
		h.expireLease(h.bob)
		expectRules(t, h.finish(), expected...)
	}
}

func TestEventMayBeLostOnlyWithEveryCopy(t *testing.T) {
	// Servers 1 to 3 are the mirrors of server 0, which acknowledges the event at 10 s.
	wipe := func(start float64, servers ...int) Fault { return newFault(Wipe, start, start+1, servers...) }
	for _, test := range []struct {
		name      string
		faults    []Fault
		copyCount int
		expected  bool
	}{
		{"a server that is no mirror loses its disk too", []Fault{wipe(11, 0, 4)}, 1, false},
		{"a mirror loses its disk before the other must have the event", []Fault{wipe(11, 0, 1)}, 1, true},
		{"the same, for a write quorum", []Fault{wipe(11, 0, 1)}, 2, false},
		{"a write quorum loses its disks before the third mirror must have the event", []Fault{wipe(11, 0, 1, 2)}, 2, true},
		{"a mirror loses its disk later", []Fault{wipe(16, 0, 1)}, 1, false},
		{"two mirrors lose their disks", []Fault{wipe(16, 0, 1, 2)}, 1, false},
		{"all mirrors lose their disks", []Fault{wipe(16, 0, 1, 2, 3)}, 1, true},
		{"all are rolled back", []Fault{wipe(16, 0), newFault(Rollback, 16, 17, 1, 2, 3)}, 1, true},
		{"all lose them during a cut", []Fault{wipe(20, 0), wipe(50, 1, 2, 3), newFault(Partition, 19, 60, 0)}, 1, true},
		{"unmirrored, and still cut off", []Fault{newFault(Partition, 5, 25, 0), wipe(20, 0)}, 0, true},
		{"unmirrored, and healed long before", []Fault{newFault(Partition, 5, 25, 0), wipe(40, 0)}, 0, false},
	} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 5, Faults: test.faults})
		if err != nil {
			t.Fatal(err)
		}
		if actual := timeline.mayHaveLostEvent(0, toDuration(10), test.copyCount, never); actual != test.expected {
			t.Errorf("%s: mayHaveLostEvent is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestKillOfZeroLengthIsARestart(t *testing.T) {
	for kind, isSettled := range map[FaultKind]bool{Kill: false, Pause: true} {
		if actual := newHistory(t, newFault(kind, 20, 20, 1)).timeline.servers[1].reachableSettled.contains(toDuration(25)); actual != isSettled {
			t.Errorf("5 s after a fault of kind %s, isSettled is %t, expected %t", kind, actual, isSettled)
		}
	}
}

func TestDeviceMayBeAheadOfItsServersStreamByTheAgreementLimit(t *testing.T) {
	expireOnDeviceFirst := func(h *history, seconds float64) {
		h.advanceTo(55)
		h.alice.isListening = false
		h.alice.RecordRosterRemoval(h.now, h.carol.id, entryExpired)
		h.alice.RecordConnect(h.now + 1) // This checks its whole roster.
		h.advanceTo(seconds)
		h.alice.RecordConnect(h.now)
		h.changeRosters(h.carol, entryExpired, 0, 1)
		h.changeRosters(h.alice, entryExpired, 2)
		h.changeRosters(h.bob, entryExpired, 2)
		h.editFinalStates = func(states map[int]FinalState) { states[2] = states[0] }
	}
	runBoundaryTests(t, []boundaryTest{{
		name: "expiry", faults: []Fault{newFault(Partition, 20, 200, 2)}, script: expireOnDeviceFirst,
		allowed: 65, forbidden: 65.001, expected: []Rule{RuleRostersDisagree},
	}})
}

// A stream withholds an addition with outdated evidence, and must never show it after the leave.
func TestLeaveOnTheStreamSupersedesADevicesAddition(t *testing.T) {
	addOnDeviceOnly := func(h *history) {
		h.advanceTo(55)
		h.changeRosters(h.carol, entryExpired, 0, 1)
		h.changeRosters(h.alice, entryExpired, 2)
		h.changeRosters(h.bob, entryExpired, 2)
		h.advanceTo(71)
		h.alice.RecordRosterAddition(h.now, h.carol.id)
		h.changeRosters(h.alice, added, 2)
		h.changeRosters(h.bob, added, 2)
		h.advanceTo(72)
		h.leave(h.carol, 1, 2)
	}
	faults := []Fault{newFault(Partition, 20, 70, 2)}
	runBoundaryTests(t, []boundaryTest{{
		name: "the stream is late", faults: faults, allowed: 81, forbidden: 81.001, expected: []Rule{RuleRostersDisagree},
		script: func(h *history, seconds float64) {
			addOnDeviceOnly(h)
			h.alice.RecordRosterRemoval(h.now, h.carol.id, hangUp)
			h.advanceTo(seconds)
			h.RecordServerChange(h.now, 0, 0, h.carol.id, hangUp)
		},
	}, {
		name: "the device keeps the member", faults: faults, allowed: 81, forbidden: 81.001, expected: []Rule{RuleRostersDisagree},
		script: func(h *history, seconds float64) {
			addOnDeviceOnly(h)
			h.RecordServerChange(h.now, 0, 0, h.carol.id, hangUp)
			h.advanceTo(seconds)
			h.alice.RecordRosterRemoval(h.now, h.carol.id, hangUp)
		},
	}})
}

func TestHealIsNotChargedWithALaterEntry(t *testing.T) {
	timeline, err := NewTimeline(TimelineOptions{ServerCount: serverCount, Faults: []Fault{newFault(Kill, 5, 6, 0)}})
	if err != nil {
		t.Fatal(err)
	}
	call := NewCall(CallOptions{Timeline: timeline})
	call.AddDevice("alice", "phone", 0).RecordJoinRequest(0, MembershipID{1}, true)
	call.RecordServerChange(0, 0, 0, MembershipID{1}, added)
	entrant := call.AddDevice("dave", "phone", 2)
	entrant.RecordJoinRequest(toDuration(20), MembershipID{2}, true)
	entrant.RecordJoinReceipt(toDuration(20), nil)
	call.RecordServerChange(toDuration(21), 0, 2, MembershipID{1}, added)
	if actual := call.heals[0].convergedAt; actual != toDuration(6) {
		t.Errorf("the call converged at %v, expected 6 s", actual)
	}
}

func TestJoinThatADiskMayHaveLostIsProtectedOnlyAfterAnIsolation(t *testing.T) {
	h := newHistory(t, newFault(Rollback, 20.5, 21, 1), newFault(Partition, 15, 21.5, 1), newFault(Isolate, 23, 26, 1))
	h.advanceTo(22)
	h.bob.RecordConnect(h.now)
	h.advanceTo(40)
	if actual := h.bob.current.Load().getProtectedInterval(h.timeline, h.now).start; actual != toDuration(36) {
		t.Errorf("the protection begins at %v, expected 36 s", actual)
	}
}

func TestHangUpCoversAJoinThatOvertookIt(t *testing.T) {
	h := newHistory(t)
	dave := h.connect("dave", 0)
	dave.RecordLeaveRequest(h.now)
	h.requestJoin(dave)
	h.changeRosters(dave, added)
	h.changeRosters(dave, hangUp)
	expectRules(t, h.finish())
}

func TestAbsenceFromASnapshotIsALeaveUnlessTheJoinWasLost(t *testing.T) {
	for kind, expected := range map[FaultKind]time.Duration{Kill: toDuration(23), Rollback: never} {
		h := newHistory(t, newFault(kind, 20, 21, 1), newFault(Partition, 15, 40, 1))
		h.advanceTo(22)
		h.vanish(h.bob)
		h.RecordServerSnapshot(toDuration(23), 0, 1, nil)
		if actual := h.bob.current.Load().leftAt.load(); actual != expected {
			t.Errorf("after a fault of kind %s, the leave is dated %v, expected %v", kind, actual, expected)
		}
	}
}

func TestLaterInterruptionDoesNotHideAMissedRestart(t *testing.T) {
	for resumedAt, expected := range map[float64]bool{25.999: true, 26.001: false} {
		h := newHistory(t, newFault(Kill, 20, 21, 1))
		h.advanceTo(19)
		h.bob.RecordInterruption(h.now)
		h.bob.RecordResumption(toDuration(resumedAt))
		h.bob.RecordInterruption(toDuration(28))
		if actual := h.bob.current.Load().isProtected(h.timeline, toDuration(29)); actual != expected {
			t.Errorf("after an interruption until %v s, isProtected is %t, expected %t", resumedAt, actual, expected)
		}
	}
}

func TestDeviceMayBeAheadOnlyOfAChangeThatItsServerMakes(t *testing.T) {
	// Server 2 is cut off. Alice's device drops carol for 0.5 s, and server 0 does so at the given time.
	expireAndRestore := func(h *history, seconds float64) {
		h.advanceTo(40)
		h.alice.RecordRosterRemoval(h.now, h.carol.id, entryExpired)
		h.advanceTo(40.5)
		h.alice.RecordRosterAddition(h.now, h.carol.id)
		h.advanceTo(seconds)
		h.RecordServerChange(h.now, 0, 0, h.carol.id, entryExpired)
		h.RecordServerChange(h.now, 0, 0, h.carol.id, added)
		h.advanceTo(55)
	}
	cut := newFault(Partition, 20, 200, 2)
	runBoundaryTests(t, []boundaryTest{{
		name: "brief removal", faults: []Fault{cut}, script: expireAndRestore,
		allowed: 50, forbidden: 50.001, expected: []Rule{RuleRostersDisagree},
	}})
	h := newHistory(t, cut, newFault(Pause, 40.6, 43, 0))
	expireAndRestore(h, 43)
	expectRules(t, h.finish())
}

func TestDiskLossDelaysProtectionOnlyUntilTheJoinIsListedAgain(t *testing.T) {
	for isListed, expected := range map[bool][]Rule{false: {RuleRejoinAfterShortOutage}, true: {RuleWrongfulLeave}} {
		h := newHistory(t, newFault(Rollback, 20.5, 21, 1), newFault(Partition, 15, 21.5, 1), newFault(Isolate, 25, 28, 1))
		h.advanceTo(22)
		h.bob.RecordConnect(h.now)
		if isListed {
			h.restoreStream(1)
		}
		h.advanceTo(35)
		h.expireLease(h.bob)
		expectRules(t, h.finish(), expected...)
	}
}

func TestInterruptionAfterADiskLossOnlyDelaysProtection(t *testing.T) {
	interruptAndExpire := func(h *history, seconds float64) {
		h.advanceTo(22)
		h.bob.RecordConnect(h.now)
		h.advanceTo(25)
		h.bob.RecordInterruption(h.now)
		h.advanceTo(27)
		h.bob.RecordResumption(h.now)
		h.advanceTo(seconds)
		h.expireLease(h.bob)
	}
	for seconds, expected := range map[float64]Rule{36.999: RuleRejoinAfterShortOutage, 37: RuleWrongfulLeave} {
		h := newHistory(t, newFault(Rollback, 20.5, 21, 1), newFault(Partition, 15, 21.5, 1))
		interruptAndExpire(h, seconds)
		expectRules(t, h.finish(), expected)
	}
}

func TestAbsenceFromASnapshotIsALeaveIfTheJoinSurvivedTheDiskLoss(t *testing.T) {
	for isListed, expected := range map[bool]time.Duration{false: never, true: toDuration(61)} {
		h := newHistory(t, newFault(Rollback, 20, 21, 1), newFault(Partition, 15, 30, 1), newFault(Kill, 59, 60, 1))
		h.advanceTo(35)
		if isListed {
			h.restoreStream(1)
		}
		h.advanceTo(38)
		h.vanish(h.bob)
		h.RecordServerSnapshot(toDuration(61), 0, 1, nil)
		if actual := h.bob.current.Load().leftAt.load(); actual != expected {
			t.Errorf("with isListed %t, the leave is dated %v, expected %v", isListed, actual, expected)
		}
	}
}

func TestHangUpCoversNoJoinAfterItsReceipt(t *testing.T) {
	h := newHistory(t)
	h.bob.RecordLeaveRequest(h.now)
	h.bob.RecordLeaveReceipt(h.now, h.newReceipt())
	h.changeRosters(h.bob, hangUp)
	h.advanceTo(1)
	h.requestJoin(h.bob)
	h.changeRosters(h.bob, added)
	h.advanceTo(2)
	h.changeRosters(h.bob, hangUp)
	expectRules(t, h.finish(), RuleWrongfulLeave)
}

func TestDeviceThatStopsBeforeItsResumeIsProtectedUntilItStops(t *testing.T) {
	for _, test := range []struct {
		name           string
		script         func(*history)
		protectedUntil float64
	}{
		{"it vanishes", func(h *history) { h.vanish(h.bob) }, 55.3},
		{"it vanishes after its resume", func(h *history) { h.bob.RecordConnect(h.now); h.vanish(h.bob) }, 70.3},
		{"it is interrupted", func(h *history) { h.bob.RecordInterruption(h.now) }, 65},
	} {
		h := newHistory(t, newFault(Kill, 47, 50, 1))
		h.advanceTo(55.3)
		test.script(h)
		if end := h.bob.current.Load().getProtectedInterval(h.timeline, toDuration(57.57)).end; end != toDuration(test.protectedUntil) {
			t.Errorf("%s: the protection ends at %v, expected %v s", test.name, end, test.protectedUntil)
		}
	}
}

func TestDeviceThatKeepsDiallingARestartedServerStaysProtected(t *testing.T) {
	kill := newFault(Kill, 47, 50, 1)
	for _, test := range []struct {
		name           string
		faults         []Fault
		isInterrupted  bool
		protectedUntil time.Duration
	}{
		{"no other fault", []Fault{kill}, false, never},
		{"a second restart", []Fault{kill, newFault(Kill, 68, 69, 1)}, false, never},
		{"an isolation", []Fault{kill, newFault(Isolate, 68, 90, 1)}, false, toDuration(68)},
		{"an interruption", []Fault{kill}, true, toDuration(70)},
	} {
		h := newHistory(t, test.faults...)
		if h.advanceTo(70); test.isInterrupted {
			h.bob.RecordInterruption(h.now)
		}
		if end := h.bob.current.Load().getProtectedInterval(h.timeline, toDuration(80)).end; end != test.protectedUntil {
			t.Errorf("%s: the protection ends at %v, expected %v", test.name, end, test.protectedUntil)
		}
	}
}

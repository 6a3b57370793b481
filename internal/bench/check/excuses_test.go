package check

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each test here plants a fault beside a condition that excuses something else.

func expectViolation(t *testing.T, report *Report, rule Rule, isExpected bool) {
	t.Helper()
	if report.ViolationsByRule[rule] > 0 != isExpected {
		t.Errorf("the violations are %v, expected %s: %t", report.ViolationsByRule, rule, isExpected)
	}
}

func newCap(start, end float64, servers ...int) Fault {
	fault := newFault(SlowLink, start, end, servers...)
	fault.MbitPerSecond = 9
	return fault
}

// shedJoin begins a join on server 2 at 20 s, sheds it every 5 s until shedUntil, and completes it at admittedAt.
func shedJoin(h *history, shedUntil, admittedAt float64) *participant {
	h.advanceTo(20)
	dave := h.connect("dave", 2)
	for seconds := 20.0; seconds <= shedUntil; seconds += 5 {
		h.advanceTo(seconds)
		dave.RecordJoinDeferral(h.now)
	}
	h.advanceTo(admittedAt)
	h.requestJoin(dave)
	h.changeRosters(dave, added)
	return dave
}

func TestOnlyARealOverloadExcusesAShedJoinAndOnlyUntilItEnds(t *testing.T) {
	for name, test := range map[string]struct {
		mayBeOverloaded       bool
		shedUntil, admittedAt float64
		expected              []Rule
	}{
		"an idle server, in time":   {false, 25, 30, nil},
		"an idle server, too late":  {false, 25, 30.001, []Rule{RuleShedJoinLate}},
		"an idle server, for 300 s": {false, 315, 320, []Rule{RuleShedJoinLate}},
		"an overload of 300 s":      {true, 315, 320, nil},
		"soon after an overload":    {true, 40, 60, nil},
		"long after an overload":    {true, 40, 60.001, []Rule{RuleShedJoinLate}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistoryWith(t, TimelineOptions{MayBeOverloaded: func(int) bool { return false }, IsMachineSlow: func(int) bool { return test.mayBeOverloaded }})
			h.exchangeKeys(shedJoin(h, test.shedUntil, test.admittedAt))
			expectRules(t, h.finish(), test.expected...)
		})
	}
}

func TestShedRejoinMustCompleteAfterTheOverload(t *testing.T) {
	for admittedAt, isLate := range map[float64]bool{81: false, 81.001: true} {
		h := newHistory(t, newFault(Isolate, 21, 60, 1))
		shedRejoin(h)
		h.advanceTo(admittedAt)
		h.bob.RecordSnapshot(h.now)
		expectViolation(t, h.finish(), RuleShedJoinLate, isLate)
	}
}

func TestShedJoinDuringTheLossOfANodeHasTenSecondsFromItsAdmission(t *testing.T) {
	for keysAt, isLate := range map[float64]bool{45: false, 45.001: true} {
		h := newNodeHistory(t)
		dave := shedJoin(h, 30, 35)
		h.advanceTo(keysAt)
		h.exchangeKeys(dave)
		expectViolation(t, h.finish(), RuleJoinLate, isLate)
	}
}

func TestRollingRestartBeginsNoAllowance(t *testing.T) {
	h := newHistoryWith(t, TimelineOptions{NodeFaults: []NodeFault{newNodeFault(Kill, 20, 21), newNodeFault(Kill, 22, 23)}})
	h.advanceTo(25)
	h.alice.RecordFrameWithheld(h.now)
	h.carol.RecordFrameWithheld(h.now)
	if count := h.finish().ViolationsByRule["P8.frame_withheld"]; count != 2 {
		t.Errorf("%d withheld frames are violations, expected 2", count)
	}
}

func TestWipedServerIsDownUntilAllItsNodesRun(t *testing.T) {
	timeline := newHistoryWith(t, TimelineOptions{Faults: []Fault{newFault(Wipe, 20, 25, 2)}, NodeFaults: []NodeFault{newNodeFault(Pause, 24, 40)}}).timeline
	if down := timeline.servers[2].down; len(down) != 1 || down[0] != (interval{toDuration(20), toDuration(40)}) || len(timeline.servers[0].down) > 0 {
		t.Errorf("server 2 is down during %v, and server 0 during %v, expected only server 2 from 20 s to 40 s", down, timeline.servers[0].down)
	}
}

func TestCapExcusesOnlyMissingKeys(t *testing.T) {
	for expected, plantFault := range map[Rule]func(*history){
		RuleNotMirrored: func(h *history) {
			h.bob.RecordLeaveRequest(h.now)
			h.bob.RecordLeaveReceipt(h.now, &pb.Receipt{EventId: h.newReceipt().EventId})
		},
		RuleEventNotDurable: func(h *history) {
			h.RecordReceipt(h.now, 1, &pb.Receipt{EventId: []byte("lost")})
			h.advanceTo(140)
		},
		RuleJoinIncomplete: func(h *history) {
			h.ban(h.bob)
			h.AddDevice("dave", "phone", 1).RecordJoinScheduled(h.now)
			h.advanceTo(40)
		},
	} {
		h := newHistory(t, newCap(5, 200, 1), newFault(Wipe, 120, 121, 1))
		h.advanceTo(20)
		plantFault(h)
		expectViolation(t, h.finish(), expected, true)
	}
}

func TestPathIsCappedOnlyIfEveryRelayIs(t *testing.T) {
	cut := newFault(Partition, 10, 100, 0)
	cut.From = []int{1}
	for expected, relays := range map[bool][]int{false: {2}, true: {2, 3}} {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 4, Faults: []Fault{cut, newCap(10, 100, relays...)}})
		if err != nil {
			t.Fatal(err)
		}
		if actual := timeline.getPath(0, 1).capped.contains(50 * time.Second); actual != expected {
			t.Errorf("with caps on the relays %v, the path is capped: %t, expected %t", relays, actual, expected)
		}
	}
}

func TestCapExcusesNoKeyOnALinkThatNeedsLess(t *testing.T) {
	estimate := func(a, b int) float64 { return map[int]float64{1: 10, 2: 9}[a+b] }
	timeline := newHistoryWith(t, TimelineOptions{Faults: []Fault{newCap(10, 100, 0)}, EstimateLinkKeyBandwidth: estimate}).timeline
	for peer, expected := range map[int]bool{1: true, 2: false} {
		if actual := timeline.getPath(0, peer).capped.contains(50 * time.Second); actual != expected {
			t.Errorf("the path to server %d is capped: %t, expected %t", peer, actual, expected)
		}
	}
}

func TestApproximateFaultExcusesNoFalseReceiptInAnExactOne(t *testing.T) {
	for isApproximate, isExpected := range map[bool]bool{false: true, true: false} {
		cut, external := newFault(Partition, 10, 99, 0), newFault(Pause, 2, 3, 1)
		cut.IsApproximate, external.IsApproximate = isApproximate, true
		h := newHistory(t, external, cut)
		h.advanceTo(20)
		h.RecordBanRequest(h.now, "dave")
		h.RecordBanReceipt(h.now, "dave", h.newReceipt())
		expectViolation(t, h.finish(), RuleFalselyMirrored, isExpected)
	}
}

// Server 1 shows the unsaved ban in the banning server's allowance, and keeps its disk. So the ban has survived the wipe.
func TestBanThatSurvivedADiskLossBindsALaterJoin(t *testing.T) {
	h := newHistory(t, newFault(Partition, 15, 19, 0), newFault(Wipe, 21, 22, 0))
	h.advanceTo(20)
	h.RecordBanRequest(h.now, "carol")
	h.RecordUnsavedBan(h.now, "carol", &pb.Receipt{EventId: h.newReceipt().EventId})
	h.changeRosters(h.carol, banned)
	h.advanceTo(40)
	h.rotate(h.alice, newKeyIndex(2, 0), h.bob, h.join("carol", 2))
	h.advanceTo(56)
	h.alice.sendFrame(h.now, h.now, newKeyIndex(2, 0))
	report := h.finish()
	expectViolation(t, report, RuleKeyUsedAfterBan, true)
	expectViolation(t, report, RuleBanUndone, true)
}

func TestBanThatHasSucceededIsNeverUndone(t *testing.T) {
	for name, faults := range map[string][]Fault{"no fault": nil, "a wipe": {newFault(Wipe, 21, 22, 0)}, "two rollbacks": {newFault(Rollback, 21, 22, 0, 1)}} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, faults...)
			h.advanceTo(20)
			h.RecordBanRequest(h.now, "dave")
			h.RecordBanReceipt(h.now, "dave", h.newReceipt())
			h.advanceTo(23)
			h.join("dave", 2)
			h.advanceTo(24)
			expectViolation(t, h.finish(), RuleBanUndone, true)
		})
	}
}

func TestBanIsDatedByItsFirstSightingOnAnyRoster(t *testing.T) {
	for name, test := range map[string]struct {
		faults   []Fault
		expected Rule
	}{
		"the home server is connected": {nil, RuleKeyUsedAfterLeave},
		"it is cut off":                {[]Fault{newFault(Partition, 19, 99, 2)}, RuleKeyUsedAfterBan},
	} {
		t.Run(name, func(t *testing.T) {
			for sentAt, isLate := range map[float64]bool{35: false, 35.001: true} {
				h := newHistory(t, test.faults...)
				h.advanceTo(20)
				h.RecordBanRequest(h.now, "carol")
				h.changeRosters(h.carol, banned, 0, 1)
				h.advanceTo(24)
				h.answerBan("carol", h.newQuorumReceipt(0))
				h.advanceTo(sentAt)
				h.bob.sendFrame(h.now, h.now, newKeyIndex(1, 0))
				expectViolation(t, h.finish(), test.expected, isLate)
			}
		})
	}
}

// Server 2 is cut off, and misses the leave that the other two lose.
func TestLeaverMayNotReturnAfterDiskLosses(t *testing.T) {
	h := newHistory(t, newFault(Partition, 19, 23, 2), newFault(Rollback, 21, 22, 0, 1))
	h.advanceTo(20)
	h.leave(h.bob, 0, 1)
	h.advanceTo(24)
	h.RecordServerChange(h.now, 0, 0, h.bob.id, added)
	expectViolation(t, h.finish(), RuleMemberReturned, true)
}

func TestOutagesWithServiceInBetweenAreNotSummed(t *testing.T) {
	h := newHistory(t, newFault(Wipe, 20, 24, 1), newFault(Kill, 30, 34, 1))
	h.advanceTo(20)
	h.RecordServerStreamBreak(h.now, 1)
	h.advanceTo(25)
	h.restoreStream(1)
	h.advanceTo(30)
	h.RecordServerStreamBreak(h.now, 1)
	h.advanceTo(35)
	h.expireLease(h.bob)
	expectViolation(t, h.finish(), RuleRejoinAfterShortOutage, true)
}

func TestJoinWithoutAReceiptMustSurviveAShortOutage(t *testing.T) {
	h := newHistory(t, newFault(Partition, 19, 30, 1), newFault(Rollback, 21, 22, 1))
	h.advanceTo(20)
	dave := h.connect("dave", 1)
	dave.id = MembershipID{4}
	dave.RecordJoinRequest(h.now, dave.id, false)
	dave.RecordSnapshot(h.now)
	h.changeRosters(dave, added, 1)
	h.advanceTo(23)
	h.expireLease(dave)
	expectViolation(t, h.finish(), RuleRejoinAfterShortOutage, true)
}

// playCrashLoop restarts server 1 every 5 s from 20 s on. Its device resumes each time, and carol has vanished at 20 s.
func playCrashLoop(t *testing.T, end float64, keepsOnServer bool) *Report {
	var faults []Fault
	for start := 20.0; start < 200; start += 5 {
		faults = append(faults, newFault(Kill, start, start+1, 1))
	}
	h := newHistory(t, faults...)
	h.advanceTo(20)
	h.vanish(h.carol)
	h.bob.isListening = false
	h.changeRosters(h.carol, leaseExpired, 0, 2)
	if !keepsOnServer {
		h.changeRosters(h.carol, leaseExpired, 1)
	}
	for start := 20.0; start < end; start += 5 {
		h.advanceTo(start)
		h.bob.RecordDisconnect(h.now, "")
		h.RecordServerStreamBreak(h.now, 1)
		h.advanceTo(start + 2)
		h.bob.RecordConnect(h.now)
		h.bob.RecordSnapshot(h.now)
		h.restoreStream(1)
	}
	h.advanceTo(end)
	return h.finish()
}

func TestCrashLoopDoesNotExtendTheStayOfASilentMember(t *testing.T) {
	expectViolation(t, playCrashLoop(t, 80, true), RuleExpiredMemberKept, false)
	expectViolation(t, playCrashLoop(t, 85, true), RuleExpiredMemberKept, true)
	// The device is attached for 3 s in each round, and has one allowance.
	expectViolation(t, playCrashLoop(t, 95, false), RuleExpiredMemberKept, false)
	expectViolation(t, playCrashLoop(t, 100, false), RuleExpiredMemberKept, true)
}

// Server 1 never lists dave before the cut.
func TestGhostOnADisconnectedServerThatHoldsTheLeave(t *testing.T) {
	for cutAt, isGhost := range map[float64]bool{25: false, 25.001: true} {
		for _, isOnDevice := range []bool{false, true} {
			h := newHistory(t, newFault(Partition, cutAt, 99, 1))
			h.advanceTo(20)
			dave := h.join("dave", 2, 2)
			h.leave(dave, 2)
			if h.advanceTo(40); isOnDevice {
				h.bob.RecordRosterAddition(h.now, dave.id)
			} else {
				h.RecordServerChange(h.now, 0, 1, dave.id, added)
			}
			expectViolation(t, h.finish(), RuleGhost, isGhost)
		}
	}
}

func TestRemovalWithoutAReasonIsFinalOnADevice(t *testing.T) {
	for reason, expected := range map[pb.LeaveReason]bool{pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW: false, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED: true} {
		h := newHistory(t)
		h.advanceTo(20)
		h.alice.RecordRosterRemoval(h.now, h.bob.id, reason)
		h.advanceTo(21)
		h.alice.RecordRosterAddition(h.now, h.bob.id)
		report := h.finish()
		expectViolation(t, report, RuleWrongfulLeave, expected)
		expectViolation(t, report, RuleMemberReturned, expected)
	}
}

func TestDeviceMustRejoinAfterARevocationThatNobodyRequested(t *testing.T) {
	h := newHistory(t, newFault(Isolate, 21, 60, 1))
	h.advanceTo(41)
	h.bob.RecordMembershipEnd(h.now, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED)
	h.advanceTo(80)
	expectViolation(t, h.finish(), RuleRejoinMissing, true)
}

func TestPageAddsNoMemberThatTheRosterHas(t *testing.T) {
	h := newHistory(t)
	h.advanceTo(20)
	h.leave(h.bob, 1, 2)
	h.advanceTo(26)
	h.alice.RecordRosterPage(h.now, []MembershipID{h.bob.id, h.carol.id}, false)
	h.changeRosters(h.bob, hangUp, 0)
	expectRules(t, h.finish(), RuleLeaveNotReplicated)
}

package check

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each test here plants a fault just outside an excuse that the promises grant.

func TestLoadIsNoOverloadWhileTheServerAdmitsNobody(t *testing.T) {
	for name, test := range map[string]struct {
		isMachineSlow, admitsOthers bool
		hintInterval                float64
		isLate                      bool
	}{
		"no admission":         {hintInterval: 5, isLate: true},
		"a hint for each 19 s": {hintInterval: 19, isLate: true},
		"other admissions":     {hintInterval: 5, admitsOthers: true},
		"a slow machine":       {hintInterval: 5, isMachineSlow: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistoryWith(t, TimelineOptions{IsMachineSlow: func(int) bool { return test.isMachineSlow }})
			h.advanceTo(20)
			dave := h.connect("dave", 2)
			for seconds := 20.0; seconds < 320; seconds += test.hintInterval {
				h.advanceTo(seconds)
				dave.RecordJoinDeferral(h.now)
				if test.admitsOthers {
					h.carol.RecordConnect(h.now)
					h.carol.RecordSnapshot(h.now)
				}
			}
			h.advanceTo(320)
			h.requestJoin(dave)
			expectViolation(t, h.finish(), RuleShedJoinLate, test.isLate)
		})
	}
}

func TestServerMayNotShedAConnectionWithoutAHint(t *testing.T) {
	requestAt := func(h *history, seconds float64) {
		h.advanceTo(20)
		dave := h.connect("dave", 2)
		h.advanceTo(seconds)
		h.requestJoin(dave)
		h.changeRosters(dave, added)
		h.exchangeKeys(dave)
	}
	runBoundaryTests(t, []boundaryTest{
		{name: "no fault", script: requestAt, allowed: 30, forbidden: 30.001, expected: []Rule{RuleConnectionLate}},
		{name: "a pause", faults: []Fault{newFault(Pause, 22, 25, 2)}, script: requestAt, allowed: 45, forbidden: 45.001, expected: []Rule{RuleConnectionLate}},
	})
}

func TestCapExcusesNoFailureWithTheKeyAtHand(t *testing.T) {
	for generation, isViolation := range map[uint64]bool{1: true, 2: false} {
		h := newHistory(t, newCap(5, 200, 1))
		h.advanceTo(20)
		h.bob.RecordDecryption(h.now, Frame{Sender: h.alice.id, KeyIndex: newKeyIndex(generation, 0), SentAt: h.now, EncryptedAt: h.now}, Undecryptable)
		expectViolation(t, h.finish(), RuleFrameUndecryptable, isViolation)
	}
}

// Server 0 is in its allowance, so its unmirrored receipt promises no copy. Server 2 has one if it has shown the change.
func TestEventMustSurviveOnAServerThatHasShownIt(t *testing.T) {
	actions := map[string]func(h *history, receipt *pb.Receipt, servers ...int){
		"join": func(h *history, receipt *pb.Receipt, servers ...int) {
			dave := h.connect("dave", 0)
			dave.id = MembershipID{4}
			dave.RecordJoinRequest(h.now, dave.id, false)
			dave.RecordJoinReceipt(h.now, receipt)
			h.changeRosters(dave, added, servers...)
		},
		"ban": func(h *history, receipt *pb.Receipt, servers ...int) {
			h.RecordBanRequest(h.now, "bob")
			h.RecordUnsavedBan(h.now, "bob", receipt)
			h.changeRosters(h.bob, banned, servers...)
		},
		"leave": func(h *history, receipt *pb.Receipt, servers ...int) {
			h.alice.RecordLeaveRequest(h.now)
			h.alice.RecordLeaveReceipt(h.now, receipt)
			h.changeRosters(h.alice, hangUp, servers...)
		},
	}
	for name, test := range map[string]struct {
		shownOn, wiped []int
		isViolation    bool
	}{
		"only at home":             {[]int{0}, []int{0}, false},
		"on a server that stays":   {[]int{0, 2}, []int{0}, true},
		"on one that is wiped too": {[]int{0, 2}, []int{0, 2}, false},
	} {
		for actionName, act := range actions {
			t.Run(actionName+" "+name, func(t *testing.T) {
				h := newHistory(t, newFault(Partition, 15, 19, 0), newFault(Wipe, 21, 22, test.wiped...))
				h.advanceTo(20)
				act(h, &pb.Receipt{EventId: []byte("lost")}, test.shownOn...)
				h.advanceTo(23)
				expectViolation(t, h.finish(), RuleEventNotDurable, test.isViolation)
			})
		}
	}
}

// The snapshots have the member's join, and precede its leave.
func TestServerThatIsRolledBackHasNoCopyOfALeaveThatItHasShown(t *testing.T) {
	for age, isViolation := range map[time.Duration]bool{5 * time.Second: false, 100 * time.Millisecond: true} {
		rollback := newFault(Rollback, 21, 22, 2)
		rollback.Age = age
		h := newHistory(t, newFault(Partition, 15, 19, 0), newFault(Wipe, 21, 22, 0), rollback)
		h.advanceTo(20)
		h.alice.RecordLeaveRequest(h.now)
		h.alice.RecordLeaveReceipt(h.now, &pb.Receipt{EventId: []byte("lost")})
		h.changeRosters(h.alice, hangUp, 0, 2)
		h.advanceTo(23)
		expectViolation(t, h.finish(), RuleEventNotDurable, isViolation)
	}
}

// Server 1 serves from a snapshot, and cannot reach its mirror 2 before 100 s.
func TestUnheardMirrorCausesNoReconnection(t *testing.T) {
	for droppedAt, hasCause := range map[float64]bool{60: false, 101: true} {
		h := newHistory(t, newFault(Kill, 10, 100, 2), newPowerLoss(Rollback, 20, 21, 1))
		h.advanceTo(22)
		h.restoreStream(1)
		h.bob.RecordConnect(h.now)
		h.advanceTo(droppedAt)
		h.bob.RecordDisconnect(h.now, "EOF")
		if count := h.finish().UnplannedReconnectionCount; count == 0 != hasCause {
			t.Errorf("a drop at %g s gave %d unplanned reconnections, expected a cause: %t", droppedAt, count, hasCause)
		}
	}
}

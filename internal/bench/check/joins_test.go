package check

import (
	"reflect"
	"testing"
	"time"
)

// requestUnansweredJoin connects dave to server 1 at 20 s, and sends a join that gets no roster.
func requestUnansweredJoin(h *history) *participant {
	h.advanceTo(20)
	dave := h.connect("dave", 1)
	dave.RecordJoinRequest(h.now, MembershipID{4}, true)
	return dave
}

func TestJoinThatNeverCompletes(t *testing.T) {
	incomplete := []Rule{RuleJoinIncomplete}
	waitUntilEnd := func(h *history, seconds float64) {
		requestUnansweredJoin(h)
		h.advanceTo(seconds)
	}
	departAfter := func(isShed bool) func(*history, float64) {
		return func(h *history, seconds float64) {
			dave := requestUnansweredJoin(h)
			if isShed {
				dave.RecordJoinDeferral(h.now)
			}
			if h.advanceTo(min(seconds, 60)); seconds < 60 {
				dave.RecordLeaveRequest(h.now)
				dave.RecordStop(h.now)
			}
		}
	}
	runBoundaryTests(t, []boundaryTest{
		{name: "no answer", script: waitUntilEnd, allowed: 29.999, forbidden: 30, expected: incomplete},
		{
			name: "no answer after a cut", faults: []Fault{newFault(Pause, 19, 24, 1)},
			script: waitUntilEnd, allowed: 34, forbidden: 34.001, expected: []Rule{RuleJoinIncomplete, RuleMemberMissing},
		},
		{name: "no answer until the device departs", script: departAfter(false), allowed: 29.999, forbidden: 30, expected: incomplete},
		{name: "shed until the run ends", script: departAfter(true), allowed: 40, forbidden: 60, expected: []Rule{RuleJoinIncomplete, RuleShedJoinLate}},
		{name: "shed until the device departs", script: departAfter(true), allowed: 40, forbidden: 40.001, expected: []Rule{RuleShedJoinLate}},
		{
			name: "shed from a restart until the run ends", faults: []Fault{newFault(Kill, 17, 19, 1)},
			script: departAfter(true), allowed: 40, forbidden: 60, expected: []Rule{RuleJoinIncomplete, RuleShedJoinLate},
		},
		{
			name: "no connection", allowed: 29.999, forbidden: 30, expected: incomplete,
			script: func(h *history, seconds float64) {
				h.AddDevice("dave", "phone", 1).RecordJoinScheduled(toDuration(20))
				h.advanceTo(seconds)
			},
		},
		{
			name: "refusal", faults: []Fault{newFault(Kill, 10, 12, 1)}, allowed: 21.999, forbidden: 22, expected: incomplete,
			script: func(h *history, seconds float64) {
				dave := requestUnansweredJoin(h)
				h.advanceTo(seconds)
				dave.RecordJoinRefusal(h.now)
			},
		},
		{
			name: "refusal of a banned user", allowed: 1, forbidden: 0, expected: incomplete,
			script: func(h *history, banCount float64) {
				dave := requestUnansweredJoin(h)
				if banCount > 0 {
					h.RecordBanRequest(h.now, "dave")
				}
				dave.RecordJoinRefusal(h.now)
			},
		},
		{
			name: "a peer's key never arrives, and it sends no frame", allowed: 30, forbidden: 30.001, expected: incomplete,
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.join("dave", 0)
				h.advanceTo(seconds)
			},
		},
	})
}

func TestJoinLastsUntilARealDecryptionSucceeds(t *testing.T) {
	h := newMeasuredHistory(t)
	dave := h.join("dave", 0)
	dave.RecordDecryption(h.now, h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0)), Undecryptable)
	h.exchangeKeys(dave)
	for seconds := 21.0; seconds <= 28; seconds++ {
		h.advanceTo(seconds)
		outcome := Decrypted
		if seconds < 27 {
			outcome = Undecryptable
		}
		dave.RecordDecryption(h.now, h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0)), outcome)
	}
	report := h.finish()
	expectSamples(t, "JoinToDecrypt", report.JoinToDecrypt, 1, 7)
	if expected := map[Rule]int64{RuleKeyUnusable: 6}; !reflect.DeepEqual(report.ViolationsByRule, expected) {
		t.Errorf("violations are %v, expected %v", report.ViolationsByRule, expected)
	}
}

func TestKeyThatArrivesAfterTheFrameIsNotUnusable(t *testing.T) {
	runBoundaryTests(t, []boundaryTest{{
		name: "receipt", allowed: 21, forbidden: 20.999, expected: []Rule{RuleKeyUnusable},
		script: func(h *history, seconds float64) {
			h.advanceTo(20)
			dave := h.join("dave", 0)
			h.advanceTo(seconds)
			h.exchangeKeys(dave)
			h.advanceTo(21)
			dave.RecordDecryption(h.now, h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0)), Undecryptable)
		},
	}})
}

func TestJoinDoesNotWaitForAPeerThatIsShed(t *testing.T) {
	h := newHistory(t)
	requestUnansweredJoin(h).RecordJoinDeferral(h.now)
	erin := h.join("erin", 0)
	h.advanceTo(20.5)
	h.exchangeKeys(erin)
	h.advanceTo(25)
	expectSamples(t, "JoinToDecrypt", h.finish().JoinToDecrypt, 1, 0.5)
}

func TestSecondsDateJoinsAndViolations(t *testing.T) {
	h := newMeasuredHistory(t)
	dave := h.join("dave", 0)
	h.advanceTo(22.5)
	h.exchangeKeys(dave)
	h.alice.RecordFrameWithheld(h.now)
	seconds := h.finish().Seconds
	offered, completed := seconds[20], seconds[22]
	if offered.OfferedJoinCount != 1 || offered.CompletedJoinCount != 0 || offered.JoinToDecrypt.GetQuantile(0.99) != 2500*time.Millisecond ||
		completed.CompletedJoinCount != 1 || completed.ViolationCount != 1 {
		t.Errorf("second 20 is %+v and second 22 is %+v, expected a join of 2.5 s from one to the other, and a violation", offered, completed)
	}
}

// The pair with carol is still open when her lease fires, and the join is measured after her next interruption.
func TestJoinDoesNotWaitForAPeerThatWasInterruptedEarlier(t *testing.T) {
	for wasInterrupted, expectedSeconds := range map[bool]float64{true: 0.5, false: 15} {
		h := newHistory(t)
		h.advanceTo(14)
		h.carol.silence()
		if wasInterrupted {
			h.carol.RecordInterruption(h.now)
		}
		h.advanceTo(20)
		dave := h.join("dave", 0)
		h.advanceTo(20.5)
		for _, peer := range []*participant{h.alice, h.bob} {
			h.shareKey(dave, newKeyIndex(1, 0), peer)
			h.shareKey(peer, newKeyIndex(1, 0), dave)
		}
		h.advanceTo(35)
		h.expireLease(h.carol)
		h.carol.RecordResumption(h.now)
		h.advanceTo(36)
		h.carol.RecordInterruption(h.now)
		expectSamples(t, "JoinToDecrypt", h.finish().JoinToDecrypt, 1, expectedSeconds)
	}
}

package check

import (
	"testing"
	"time"
)

func TestLockout(t *testing.T) {
	afterLeave := []Rule{RuleKeyUsedAfterLeave}
	sendAfterLeave := func(keyIndex uint64) func(*history, float64) {
		return func(h *history, seconds float64) {
			h.advanceTo(20)
			h.leave(h.bob)
			h.advanceTo(seconds)
			h.alice.sendFrame(h.now, h.now, keyIndex)
		}
	}
	cutBanFromHome := []Fault{newFault(Partition, 15, 60, 1)}
	runBoundaryTests(t, []boundaryTest{
		{name: "received key", script: sendAfterLeave(newKeyIndex(1, 0)), allowed: 35, forbidden: 35.001, expected: afterLeave},
		{name: "derived key", script: sendAfterLeave(newKeyIndex(1, 7)), allowed: 35, forbidden: 35.001, expected: afterLeave},
		{
			name: "isolated sender", faults: []Fault{newFault(Isolate, 19, 60, 0)},
			script: sendAfterLeave(newKeyIndex(1, 0)), allowed: 35, forbidden: 35.001, expected: afterLeave,
		},
		{
			name: "undelivered key", allowed: 35, forbidden: 35.001, expected: afterLeave,
			script: func(h *history, seconds float64) {
				h.alice.RecordKeysEncrypted(h.now, newKeyIndex(2, 0), []MembershipID{h.bob.id})
				h.shareKey(h.alice, newKeyIndex(2, 0), h.carol)
				sendAfterLeave(newKeyIndex(2, 0))(h, seconds)
			},
		},
		{
			name: "later step derives no earlier one", allowed: 4, forbidden: 5, expected: afterLeave,
			script: func(h *history, step float64) {
				h.shareKey(h.alice, newKeyIndex(2, 5), h.bob)
				h.shareKey(h.alice, newKeyIndex(2, 0), h.carol)
				sendAfterLeave(newKeyIndex(2, uint64(step)))(h, 50)
			},
		},
		{
			name: "key encrypted after the frame", allowed: 35, forbidden: 35.001, expected: afterLeave,
			script: func(h *history, seconds float64) {
				h.shareKey(h.alice, newKeyIndex(2, 0), h.carol)
				sendAfterLeave(newKeyIndex(2, 0))(h, seconds)
				h.shareKey(h.alice, newKeyIndex(2, 0), h.bob)
			},
		},
		{
			name: "return to a retired generation", allowed: 3, forbidden: 1, expected: afterLeave,
			script: func(h *history, generation float64) {
				h.advanceTo(20)
				h.leave(h.bob)
				h.rotate(h.alice, newKeyIndex(2, 0), h.carol)
				h.advanceTo(100)
				h.rotate(h.alice, newKeyIndex(3, 0), h.carol)
				h.shareKey(h.alice, newKeyIndex(uint64(generation), 0), h.carol)
				h.alice.sendFrame(h.now, h.now, newKeyIndex(uint64(generation), 0))
			},
		},
		{
			name: "leave dated by a device's sighting", allowed: 55, forbidden: 55.001, expected: afterLeave,
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.vanish(h.bob)
				h.advanceTo(40)
				h.carol.RecordRosterRemoval(h.now, h.bob.id, leaseExpired)
				h.advanceTo(42)
				h.changeRosters(h.bob, leaseExpired)
				h.advanceTo(seconds)
				h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
			},
		},
		{
			name: "ban that the home server has not heard", faults: cutBanFromHome,
			allowed: 35, forbidden: 35.001, expected: []Rule{RuleKeyUsedAfterBan},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.ban(h.bob, 0, 2)
				h.advanceTo(seconds)
				h.carol.sendFrame(h.now, h.now, newKeyIndex(1, 0))
			},
		},
		{
			name: "ban and a sender that is cut off from it", faults: cutBanFromHome,
			allowed: 77, forbidden: 77.001, expected: afterLeave,
			script: func(h *history, seconds float64) {
				dave := h.join("dave", 1)
				h.rotate(dave, newKeyIndex(1, 0), h.participants...)
				h.advanceTo(20)
				h.ban(h.bob, 0, 2)
				h.advanceTo(62)
				h.changeRosters(h.bob, banned, 1)
				h.advanceTo(seconds)
				dave.sendFrame(h.now, h.now, newKeyIndex(1, 0))
			},
		},
		{
			name: "real decryption", allowed: 35, forbidden: 35.001, expected: []Rule{RuleDepartedDecrypted},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.leave(h.bob)
				h.rotate(h.alice, newKeyIndex(2, 0), h.carol)
				h.advanceTo(seconds)
				h.RecordLockoutAttempt(h.bob.id, h.alice.sendFrame(h.now, h.now, newKeyIndex(2, 0)), Decrypted)
			},
		},
	})
}

func TestDecryptability(t *testing.T) {
	keyMissing := []Rule{RuleKeyMissing}
	sendWithoutCarol := func(h *history, seconds float64) {
		h.advanceTo(seconds)
		h.rotate(h.alice, newKeyIndex(2, 0), h.bob)
		h.alice.sendFrame(h.now, h.now, newKeyIndex(2, 0))
	}
	slowLink := func(roundTripSeconds, mbitPerSecond float64) []Fault {
		fault := newFault(SlowLink, 20, 40, 2)
		fault.RoundTrip, fault.MbitPerSecond = toDuration(roundTripSeconds), mbitPerSecond
		return []Fault{fault}
	}
	oneWayCut := newFault(Partition, 20, 40, 2)
	oneWayCut.IsOneWay = true
	withhold := func(h *history, seconds float64) {
		h.advanceTo(seconds)
		h.alice.RecordFrameWithheld(h.now)
	}
	runBoundaryTests(t, []boundaryTest{
		{name: "after the join", script: sendWithoutCarol, allowed: 10, forbidden: 10.001, expected: keyMissing},
		{name: "before a cut", faults: []Fault{oneWayCut}, script: sendWithoutCarol, allowed: 20, forbidden: 19.999, expected: keyMissing},
		{name: "after a cut", faults: []Fault{oneWayCut}, script: sendWithoutCarol, allowed: 49.999, forbidden: 50, expected: keyMissing},
		{name: "third server is down", faults: []Fault{newFault(Kill, 5, 40, 1)}, script: sendWithoutCarol, allowed: 10, forbidden: 30, expected: keyMissing},
		{name: "round trip of 1 s", faults: slowLink(1, 0), script: sendWithoutCarol, allowed: 30, forbidden: 50, expected: keyMissing},
		{name: "round trip under 1 s", faults: slowLink(0.999, 0), script: sendWithoutCarol, allowed: 10, forbidden: 21, expected: keyMissing},
		{name: "cap below the keys' need", faults: slowLink(0, 9), script: sendWithoutCarol, allowed: 49.999, forbidden: 50, expected: keyMissing},
		{name: "cap at the keys' need", faults: slowLink(0, 10), script: sendWithoutCarol, allowed: 10, forbidden: 30, expected: keyMissing},
		{
			name: "after a reconnection", allowed: 35, forbidden: 35.001, expected: keyMissing,
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.carol.RecordInterruption(h.now)
				h.carol.RecordDisconnect(h.now, "EOF")
				h.advanceTo(24)
				h.carol.RecordResumption(h.now)
				h.advanceTo(25)
				h.carol.RecordConnect(h.now)
				sendWithoutCarol(h, seconds)
			},
		},
		{
			name: "only a later step", allowed: 3, forbidden: 2, expected: keyMissing,
			script: func(h *history, step float64) {
				h.advanceTo(20)
				h.shareKey(h.alice, newKeyIndex(2, 3), h.bob, h.carol)
				h.alice.sendFrame(h.now, h.now, newKeyIndex(2, uint64(step)))
			},
		},
		{
			name: "real decryption", allowed: 10, forbidden: 10.001, expected: []Rule{RuleFrameUndecryptable},
			script: func(h *history, seconds float64) {
				h.advanceTo(seconds)
				frame := h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
				h.bob.RecordDecryption(h.now+toDuration(0.5), frame, Undecryptable)
			},
		},
		{name: "withheld frame", script: withhold, allowed: 10, forbidden: 10.001, expected: []Rule{RuleFrameWithheld}},
		{
			name: "withheld frame to which nobody is entitled", faults: []Fault{newFault(Partition, 20, 40, 0)},
			script: withhold, allowed: 49.999, forbidden: 50, expected: []Rule{RuleFrameWithheld},
		},
		{
			name: "wrong plaintext within every allowance", faults: []Fault{newFault(Isolate, 0, 40, 0)},
			allowed: float64(Undecryptable), forbidden: float64(WrongPlaintext), expected: []Rule{RuleWrongPlaintext},
			script: func(h *history, outcome float64) {
				h.bob.RecordDecryption(h.now, h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0)), Outcome(outcome))
			},
		},
	})

	h := newHistory(t, slowLink(0, 9)...)
	sendWithoutCarol(h, 30)
	if count := h.finish().CappedMissingKeyCount; count != 1 {
		t.Errorf("CappedMissingKeyCount is %d, expected 1", count)
	}
}

func TestConfidentiality(t *testing.T) {
	joinAfterFrame := func(h *history, seconds float64) (*participant, Frame) {
		h.advanceTo(20)
		frame := h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 3))
		h.advanceTo(seconds)
		return h.join("dave", 1), frame
	}
	runBoundaryTests(t, []boundaryTest{
		{
			name: "key of an earlier frame", allowed: 22, forbidden: 22.001, expected: []Rule{RuleEarlierKeyShared},
			script: func(h *history, seconds float64) {
				dave, frame := joinAfterFrame(h, seconds)
				h.shareKey(h.alice, frame.KeyIndex, dave)
			},
		},
		{
			name: "slow encrypt call", allowed: 28, forbidden: 27.999, expected: []Rule{RuleEarlierKeyShared, RuleEarlierDecrypted},
			script: func(h *history, seconds float64) {
				frame := h.alice.sendFrame(toDuration(26), toDuration(seconds), newKeyIndex(1, 3))
				h.advanceTo(30)
				dave := h.join("dave", 1)
				h.shareKey(h.alice, frame.KeyIndex, dave)
				h.RecordLockoutAttempt(dave.id, frame, Decrypted)
			},
		},
		{
			name: "key that derives it", allowed: 4, forbidden: 2, expected: []Rule{RuleEarlierKeyShared},
			script: func(h *history, step float64) {
				dave, _ := joinAfterFrame(h, 30)
				h.shareKey(h.alice, newKeyIndex(1, uint64(step)), dave)
			},
		},
		{
			name: "real decryption", allowed: 22, forbidden: 22.001, expected: []Rule{RuleEarlierDecrypted},
			script: func(h *history, seconds float64) {
				dave, frame := joinAfterFrame(h, seconds)
				h.RecordLockoutAttempt(dave.id, frame, Decrypted)
			},
		},
	})
}

// sendFrame records a frame of the device's current membership.
func (d *Device) sendFrame(sentAt, encryptedAt time.Duration, keyIndex uint64) Frame {
	frame := Frame{Sender: d.current.Load().id, KeyIndex: keyIndex, SentAt: sentAt, EncryptedAt: encryptedAt}
	d.RecordFrameSent(frame)
	return frame
}

func TestLateFrameIsNotChargedToTheNextMembership(t *testing.T) {
	for _, isEarlierMembership := range []bool{true, false} {
		h := newHistory(t)
		frame := Frame{Sender: h.alice.id, KeyIndex: newKeyIndex(1, 0), SentAt: time.Second, EncryptedAt: time.Second}
		h.advanceTo(1)
		if h.requestJoin(h.alice); !isEarlierMembership {
			frame.Sender = h.alice.id
		}
		h.alice.RecordFrameSent(frame)
		h.advanceTo(5)
		h.rotate(h.alice, newKeyIndex(1, 0), h.join("dave", 0))
		if count := h.Finish(h.now, nil).ViolationsByRule[RuleEarlierKeyShared]; (count == 0) != isEarlierMembership {
			t.Errorf("%d violations of %s, with isEarlierMembership %t", count, RuleEarlierKeyShared, isEarlierMembership)
		}
	}
}

func TestFrameOfAnEarlierMembershipIsWithheldByTheCurrentOne(t *testing.T) {
	for sentAt, expectedCount := range map[float64]int{11: 0, 11.001: 1} {
		h := newHistory(t)
		earlierID := h.alice.id
		h.advanceTo(1)
		h.requestJoin(h.alice)
		h.advanceTo(sentAt)
		h.alice.RecordFrameSent(Frame{Sender: earlierID, KeyIndex: newKeyIndex(1, 0), SentAt: h.now, EncryptedAt: h.now})
		if count := h.finish().ViolationsByRule[RuleFrameWithheld]; int(count) != expectedCount {
			t.Errorf("%d violations of %s for a frame at %v s, expected %d", count, RuleFrameWithheld, sentAt, expectedCount)
		}
	}
}

func TestKeyForAnUnknownRecipient(t *testing.T) {
	h := newHistory(t)
	h.alice.RecordKeysEncrypted(h.now, newKeyIndex(2, 0), []MembershipID{h.bob.id, {}})
	expectRules(t, h.finish(), RuleUnknownRecipient)
}

func TestLateFrameIsDatedByItsSending(t *testing.T) {
	deliverAt := func(change func(*history)) func(*history, float64) {
		return func(h *history, seconds float64) {
			h.options.HasMediaDelay = true
			h.advanceTo(20)
			frame := h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
			h.advanceTo(21)
			change(h)
			h.bob.RecordDecryption(toDuration(seconds), frame, Undecryptable)
		}
	}
	undecryptable := []Rule{RuleFrameUndecryptable}
	runBoundaryTests(t, []boundaryTest{
		{name: "no change", script: deliverAt(func(*history) {}), allowed: 25.001, forbidden: 25, expected: undecryptable},
		{name: "sender leaves", script: deliverAt(func(h *history) { h.leave(h.alice) }), allowed: 25.001, forbidden: 25, expected: undecryptable},
		{name: "sender is banned", script: deliverAt(func(h *history) { h.ban(h.alice) }), allowed: 21, forbidden: 20.999, expected: undecryptable},
		{name: "receiver leaves", script: deliverAt(func(h *history) { h.leave(h.bob) }), allowed: 21, forbidden: 20.999, expected: undecryptable},
		{
			name: "path is cut", faults: []Fault{newFault(Partition, 21, 99, 0)},
			script: deliverAt(func(*history) {}), allowed: 25.001, forbidden: 25, expected: undecryptable,
		},
	})
}

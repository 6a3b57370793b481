package check

import (
	"crypto/sha256"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// joinListener joins a listener on server 1, with the keys of the first three participants. A summary lists only those and itself.
func (h *history) joinListener(name string, hasSummary bool) *participant {
	h.options.HasSummaries = true
	p := h.connect(name, 1)
	p.id, p.nextKeepAliveAt, p.isListening = sha256.Sum256([]byte(name)), h.now+keepAliveInterval, !hasSummary
	p.RecordJoinRequest(h.now, p.id, false)
	for id := range h.rosters[1] {
		if !hasSummary || h.findMembership(id).isSender {
			p.RecordRosterAddition(h.now, id)
		}
	}
	p.RecordRosterAddition(h.now, p.id)
	p.RecordJoinReceipt(h.now, h.newReceipt())
	h.changeRosters(p, added)
	for _, sender := range []*participant{h.alice, h.bob, h.carol} {
		h.shareKey(sender, newKeyIndex(1, 0), p)
	}
	if hasSummary {
		// The first three joined before the history counted changes.
		h.getServer(1).counts = countHistory{{at: h.now, additionCount: int32(len(h.rosters[1]))}}
		p.RecordSummaryCount(h.now, len(h.rosters[1]))
	}
	return p
}

// startSpeech unmutes p, whose entry changes now, and gives its key to receivers.
func (h *history) startSpeech(p *participant, receivers ...*participant) {
	p.RecordSpeechRequest(h.now, h.now)
	p.RecordOwnEntry(h.now, true)
	h.rotate(p, newKeyIndex(1, 0), receivers...)
	p.RecordSpeechStart(h.now)
}

func (h *history) sendSpeechFrame(p *participant) Frame {
	frame := Frame{Sender: p.id, KeyIndex: newKeyIndex(1, 0), SentAt: h.now, EncryptedAt: h.now}
	p.RecordFrameSent(frame)
	return frame
}

func TestSpeechBoundaries(t *testing.T) {
	// The speaker's key never reaches carol.
	speakAt20 := func(h *history) *participant {
		dave := h.joinListener("dave", false)
		h.advanceTo(20)
		h.startSpeech(dave, h.alice, h.bob)
		return dave
	}
	runBoundaryTests(t, []boundaryTest{
		{"a speaker is bound 5 s after its entry changes", nil, func(h *history, seconds float64) {
			dave := speakAt20(h)
			h.advanceTo(seconds)
			h.carol.RecordDecryption(h.now, h.sendSpeechFrame(dave), Undecryptable)
		}, 24.999, 25, []Rule{RuleKeyMissing, RuleFrameUndecryptable}},
		{"a speaker is bound from the return of its Update", nil, func(h *history, seconds float64) {
			dave := h.joinListener("dave", false)
			h.advanceTo(20)
			dave.RecordOwnEntry(h.now, true)
			dave.RecordPrepared(toDuration(21))
			h.advanceTo(seconds)
			dave.RecordFrameWithheld(h.now)
		}, 20.999, 21, []Rule{RuleFrameWithheld}},
		{"an unmute returns within 5 s of the entry's change", nil, func(h *history, seconds float64) {
			dave := h.joinListener("dave", false)
			h.advanceTo(20)
			dave.RecordSpeechRequest(h.now, h.now)
			dave.RecordOwnEntry(h.now, true)
			h.advanceTo(seconds)
		}, 25, 25.001, []Rule{RuleUnmuteLate}},
		{"an early frame is held for 5 s", nil, func(h *history, seconds float64) {
			frame := h.sendSpeechFrame(speakAt20(h))
			h.advanceTo(seconds)
			h.carol.RecordHeldDecryption(h.now, frame.SentAt, frame, Undecryptable)
		}, 25, 24.99, []Rule{RuleFrameUndecryptable}},
		{"a held frame decrypts once its key has arrived", nil, func(h *history, seconds float64) {
			dave := speakAt20(h)
			frame := h.sendSpeechFrame(dave)
			if h.advanceTo(24); seconds <= 25 {
				h.shareKey(dave, frame.KeyIndex, h.carol)
			}
			h.advanceTo(25)
			h.carol.RecordHeldDecryption(h.now, frame.SentAt, frame, Undecryptable)
		}, 26, 24, []Rule{RuleFrameUndecryptable}},
	})
}

func TestUnmuteIsMeasuredForEachPairAndLengthensNoJoin(t *testing.T) {
	h := newHistory(t)
	dave := h.joinListener("dave", false)
	h.advanceTo(15)
	erin := h.joinListener("erin", false)
	h.advanceTo(20)
	h.startSpeech(dave, h.alice)
	h.advanceTo(20.25)
	h.shareKey(dave, newKeyIndex(1, 0), h.bob, erin)
	h.advanceTo(22)
	dave.RecordSpeechEnd(h.now)
	report := h.finish()
	expectRules(t, report)
	unmutes, joins := report.UnmuteToDecrypt.Summarize(), report.JoinToDecrypt.Summarize()
	if unmutes.Count != 4 || unmutes.P50 < 250 || unmutes.P50 > 252 || unmutes.Max != 2000 || report.UnfinishedSampleCount != 1 || joins.Count != 1 || joins.Max != 0 {
		t.Errorf("the unmutes are %+v with %d unfinished, and the joins %+v, expected 0, 250, 250 and 2,000 ms with 1, and one join of 0 ms", unmutes, report.UnfinishedSampleCount, joins)
	}
}

func TestSummaryBoundaries(t *testing.T) {
	runBoundaryTests(t, []boundaryTest{
		{"a summary omits listeners, and counts them within 10 s", nil, func(h *history, seconds float64) {
			h.joinListener("dave", true)
			h.advanceTo(20)
			h.joinListener("erin", false)
			h.advanceTo(seconds + watchDelay.Seconds())
		}, 29.999, 30, []Rule{RuleCountDisagrees}},
		{"a summary counts no member that never was", nil, func(h *history, memberCount float64) {
			h.joinListener("dave", true).RecordSummaryCount(time.Second, int(memberCount))
			h.advanceTo(20)
		}, 4, 5, []Rule{RuleCountDisagrees}},
		{"a count that changes twice a second is judged too", nil, func(h *history, memberCount float64) {
			dave := h.joinListener("dave", true)
			for at := 15.0; at < 18; at += 0.5 {
				h.advanceTo(at)
				dave.RecordSummaryCount(h.now, int(memberCount))
			}
			dave.RecordSummaryCount(h.now, 4)
		}, 4, 5, []Rule{RuleCountDisagrees}},
		{"a summary keeps a sender", nil, func(h *history, seconds float64) {
			dave := h.joinListener("dave", true)
			h.advanceTo(20)
			dave.RecordRosterRemoval(h.now, h.alice.id, pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW)
			h.advanceTo(seconds)
			dave.RecordRosterAddition(h.now, h.alice.id)
		}, 20, 20.001, []Rule{RuleMemberMissing}},
		{"a summary lists a speaker within 10 s", nil, func(h *history, seconds float64) {
			erin, dave := h.joinListener("erin", false), h.joinListener("dave", true)
			h.advanceTo(20)
			h.startSpeech(erin, h.participants...)
			h.advanceTo(seconds)
			dave.RecordRosterAddition(h.now, erin.id)
		}, 30, 30.001, []Rule{RuleMemberMissing}},
		{"a whole roster has the listeners", nil, func(h *history, seconds float64) {
			h.joinListener("erin", false)
			dave := h.joinListener("dave", true)
			h.advanceTo(20)
			dave.RecordSummaryCount(h.now, 0)
			h.advanceTo(seconds)
		}, 20, 20.001, []Rule{RuleMemberMissing}},
		{"a page has the members in its range", nil, func(h *history, seconds float64) {
			dave := h.joinListener("dave", true)
			h.advanceTo(20)
			h.joinListener("erin", false)
			frank := h.joinListener("frank", false)
			h.joinListener("grace", false)
			dave.RecordSummaryCount(h.now, 7)
			h.advanceTo(seconds)
			dave.RecordRosterPage(h.now, []MembershipID{frank.id}, true)
		}, 30, 30.001, []Rule{RulePageDisagrees}},
		{"a page has no member of a server that was cut off 60 s ago", []Fault{newFault(Partition, 20, 90, 2)}, func(h *history, seconds float64) {
			dave := h.joinListener("dave", true)
			h.advanceTo(55)
			h.changeRosters(h.carol, entryExpired, 0, 1)
			for _, p := range []*participant{h.alice, h.bob, dave} {
				h.changeRosters(p, entryExpired, 2)
			}
			dave.RecordRosterRemoval(h.now, h.carol.id, entryExpired)
			dave.RecordSummaryCount(h.now, 3)
			h.advanceTo(seconds)
			dave.RecordRosterPage(h.now, []MembershipID{h.carol.id}, false)
			h.advanceTo(90)
			for _, p := range h.participants {
				h.changeRosters(p, added)
			}
			dave.RecordRosterAddition(h.now, h.carol.id)
			dave.RecordSummaryCount(h.now, 4)
		}, 80, 80.001, []Rule{RulePageDisagrees}},
		{"a page has no ghost", nil, func(h *history, seconds float64) {
			erin, dave := h.joinListener("erin", false), h.joinListener("dave", true)
			h.advanceTo(20)
			h.leave(erin)
			h.advanceTo(seconds)
			dave.RecordRosterPage(h.now, []MembershipID{erin.id}, false)
		}, 25, 25.001, []Rule{RuleGhost}},
	})
}

func TestMutedSpeakerReturnsToAGenerationThatWasJustSuperseded(t *testing.T) {
	runBoundaryTests(t, []boundaryTest{
		{"its holders are known, and the leaver is locked out in time", nil, func(h *history, seconds float64) {
			dave := h.joinListener("dave", false)
			h.advanceTo(20)
			h.startSpeech(dave, h.alice, h.bob, h.carol)
			h.advanceTo(22)
			dave.RecordSpeechEnd(h.now)
			h.advanceTo(50)
			h.leave(h.carol, 0, 1, 2)
			h.advanceTo(52)
			h.shareKey(dave, newKeyIndex(2, 0), h.alice, h.bob)
			h.advanceTo(seconds)
			dave.RecordKeySwitch(h.now, newKeyIndex(1, 0))
			dave.RecordSpeechStart(h.now)
			h.sendSpeechFrame(dave)
			dave.RecordSpeechEnd(h.now)
		}, 64.999, 65.001, []Rule{RuleKeyUsedAfterLeave}},
	})
}

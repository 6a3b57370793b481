package replication

import (
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (s *transcript) commitCallEvent(sequence uint64) {
	committed := newEvent("a", sequence)
	committed.Stream.Class = event.ClassCall
	s.applyEvent(committed, true)
	s.PushEvent(s.room, committed)
}

func TestAnswerRepeatsThePushOfItsBatchOnlyAfterAGap(t *testing.T) {
	s := newTranscript(t, "a", "b")
	s.expectLines("to b: summary request, renewal")
	s.commitCallEvent(1)
	s.receiveSummary("b", &pb.RoomSummary{NeedsAnswer: true})
	s.expectLines("to b: events a1, summary a=1 answer, renewal")

	s.commitCallEvent(2)
	s.receiveSummary("b", &pb.RoomSummary{NeedsAnswer: true})
	s.expectLines("to b: events a2, events a1 a2, summary a=2 answer, renewal")
}

func TestBacklogForwardsRenewalsOnlyToAPeerWithANewLink(t *testing.T) {
	s := newTranscript(t, "a", "b", "c")
	recipient, silent := s.room.FindOrigin("b"), s.room.FindOrigin("c")
	silent.Entries.ApplyEntry(&event.Event{Body: &pb.Event{Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{}}}}, false)
	for _, name := range []string{"b", "c"} {
		s.receiveSummary(name, &pb.RoomSummary{IsAnswer: true})
		s.receiveRenewal(name)
	}
	silent.Peer.ledger.Latest = &pb.SignedRenewal{}
	s.advanceTime(2 * outageThreshold)
	if count := len(s.listForwardedRenewals(recipient, forwardedRenewalCache{})); count != 0 {
		t.Errorf("a peer that has renewed on its link gets %d forwarded renewals, expected none", count)
	}
	s.HandleLinkDown(recipient.Peer)
	s.HandleLinkUp(recipient.Peer)
	if count := len(s.listForwardedRenewals(recipient, forwardedRenewalCache{})); count != 1 {
		t.Errorf("a peer with a new link gets %d forwarded renewals, expected 1", count)
	}
}

func TestCallEventsAreNotFetchedWhileTheirOriginOwesAnAnswer(t *testing.T) {
	missing := newEvent("b", 1)
	missing.Stream.Class = event.ClassCall
	start := func() *transcript {
		s := newTranscript(t, "a", "b", "c")
		s.expectLines("to b: summary request, renewal", "to c: summary request, renewal")
		s.receiveSummary("b", &pb.RoomSummary{}, missing)
		s.receiveSummary("c", &pb.RoomSummary{IsAnswer: true}, missing)
		s.advanceTime(answerTimeout - 2*tickInterval)
		s.expectLines()
		return s
	}

	silent := start()
	silent.advanceTime(2 * tickInterval)
	silent.expectLines("to b: history_request b=0, renewal")

	truncated := start()
	truncated.receiveSummary("b", &pb.RoomSummary{IsAnswer: true}, missing)
	truncated.expectLines("to b: history_request b=0, renewal")
}

// Server c drops the first request, which overtakes the room on its way from server b.
func TestRequestToAnIntroducedServerIsRepeatedIfItsEntriesAreMissing(t *testing.T) {
	entry := newEvent("c", 1)
	entry.Stream.Class = event.ClassCall
	start := func() *transcript {
		s := newTranscript(t, "a", "b")
		s.expectLines("to b: summary request, renewal")
		s.room.FindOrigin("b").HandleIntroduction(s.Machine, "@u:c", nil)
		s.expectLines("to c: summary answer request, renewal")
		return s
	}

	missing := start()
	missing.receiveSummary("c", &pb.RoomSummary{NeedsAnswer: true}, entry)
	missing.expectLines("to c: summary answer request, renewal")
	missing.receiveSummary("c", &pb.RoomSummary{NeedsAnswer: true}, entry)
	missing.expectLines("to c: summary answer, renewal")

	complete := start()
	complete.receiveSummary("c", &pb.RoomSummary{NeedsAnswer: true})
	complete.expectLines("to c: summary answer, renewal")
}

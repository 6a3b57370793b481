package replication

import (
	"errors"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestAnswerHasEventsThenTheSummaryThenTheRenewal(t *testing.T) {
	s := newTranscript(t, "a", "b")
	s.expectLines("to b: summary request, renewal")
	s.commitEvent(1)
	s.expectLines("to b: events a1, renewal")
	s.HandleLinkDown(s.EnsurePeer("b"))
	s.commitEvent(2)
	s.expectLines()
	s.HandleLinkUp(s.EnsurePeer("b"))
	s.receiveSummary("b", &pb.RoomSummary{NeedsAnswer: true}, newEvent("a", 1))
	s.expectLines("to b: events a2, summary a=2 answer, renewal")
}

func TestRenewalCoversNothingAcrossAGapOrANewLink(t *testing.T) {
	s := newTranscript(t, "a", "b")
	s.expectLines("to b: summary request, renewal")
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true})
	s.receiveRenewal("b")
	s.expectCovered("b", true)

	s.receiveEvents("b", newEvent("b", 2))
	s.receiveRenewal("b")
	s.expectCovered("b", false)
	s.advanceTime(fetchDelay)
	s.expectLines("to b: history_request b=0, renewal")
	s.receiveEvents("b", newEvent("b", 1), newEvent("b", 2))
	s.receiveSummary("b", &pb.RoomSummary{}, newEvent("b", 1), newEvent("b", 2))
	s.receiveRenewal("b")
	s.expectCovered("b", true)

	s.HandleLinkDown(s.EnsurePeer("b"))
	s.HandleLinkUp(s.EnsurePeer("b"))
	s.receiveRenewal("b")
	s.expectCovered("b", false)
}

func TestUnansweredFetchMovesToTheNextPeer(t *testing.T) {
	s := newTranscript(t, "a", "b", "c")
	s.expectLines("to b: summary request, renewal", "to c: summary request, renewal")
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true}, newEvent("d", 1))
	s.receiveSummary("c", &pb.RoomSummary{IsAnswer: true}, newEvent("d", 1))
	s.expectLines("to b: history_request d=0, renewal")
	s.advanceTime(fetchTimeout - tickInterval)
	s.expectLines()
	s.advanceTime(tickInterval)
	s.expectLines("to c: history_request d=0, renewal")
}

func TestEntryAnnouncesFetchesJoinsAndIsConfirmed(t *testing.T) {
	s := newTranscript(t)
	s.BootstrapRoom(s.room, "@u:a", "first")
	s.advanceTime(tickInterval)
	s.expectLines("to b: announcement", "to c: announcement")
	s.HandleOffer(s.EnsurePeer("b"), &pb.RoomOffer{RoomHash: []byte("hash"), IsResident: true, Proof: ComputeOfferProof("b", roomID)})
	s.HandleOffer(s.EnsurePeer("c"), &pb.RoomOffer{RoomHash: []byte("hash"), IsResident: true, Proof: ComputeOfferProof("b", roomID)})
	s.expectLines("to b: summary request @u:a, renewal")

	s.progress = GraphBusy
	s.receiveEvents("b", newEvent("b", 1))
	s.SetParticipant(s.room.FindOrigin("b"), true)
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true}, newEvent("b", 1))
	s.advanceTime(2 * BootstrapTimeout)
	s.expectLines()
	s.progress = GraphComplete
	s.HandleGraphChange(s.room)
	s.expectLines("bootstrap of [first]: <nil>")

	s.commitEvent(1)
	s.SetParticipant(s.room.Own, true)
	s.ConfirmBootstrap(s.room)
	s.expectLines("to b: events a1, summary a=1 b=1 request @u:a, renewal")
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true}, newEvent("a", 1), newEvent("b", 1))
	if s.room.bootstrap != nil || s.EnsurePeer("c").NeedsLink() || !s.EnsurePeer("b").NeedsLink() {
		t.Error("expected the bootstrap to have ended, and a link to server b only")
	}
}

func TestEntryFailsOnceEveryServerIsAbsent(t *testing.T) {
	s := newTranscript(t)
	s.BootstrapRoom(s.room, "@u:a", "first")
	s.advanceTime(tickInterval)
	s.expectLines("to b: announcement", "to c: announcement")
	for _, name := range []string{"b", "c"} {
		s.HandleOffer(s.EnsurePeer(name), &pb.RoomOffer{RoomHash: []byte("hash")})
	}
	s.advanceTime(tickInterval)
	s.expectLines("bootstrap of [first]: no server of the federation is in room " + roomID)
}

func TestNonMemberIsSentNoEventAndLeavesNoWatermarks(t *testing.T) {
	s := newTranscript(t, "a")
	s.commitEvent(1)
	s.joinError = errors.New("the room is invite-only")
	s.receiveSummary("b", &pb.RoomSummary{NeedsAnswer: true, EnteringUserId: "@u:b"})
	s.receiveSummary("c", &pb.RoomSummary{NeedsAnswer: true}, newEvent("invented", 1))
	s.expectLines("to b: refusal, renewal")
	if count := len(s.room.FindOrigin("c").request); count != 0 {
		t.Errorf("the watermarks of %d invented origins are kept, expected none", count)
	}
}

func TestInviteeIsJudgedByACompleteState(t *testing.T) {
	s := newTranscript(t, "a")
	s.commitEvent(1)
	s.progress, s.joinError = GraphBusy, errors.New("the room is invite-only")
	s.receiveSummary("b", &pb.RoomSummary{NeedsAnswer: true, EnteringUserId: "@u:b"})
	s.expectLines()
	s.progress, s.joinError = GraphComplete, nil
	s.HandleGraphChange(s.room)
	s.expectLines("to b: events a1, summary a=1 answer, renewal")
}

func TestBacklogOfRenewalsVisitsTheRoomsOnceASecond(t *testing.T) {
	s := newTranscript(t, "a", "b")
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true})
	s.advanceTime(time.Minute)
	const age, spacing = 3 * time.Second, 10 * time.Millisecond
	visitCount := 0
	for range 3 * time.Second / spacing {
		s.SetTime(s.now.Add(spacing))
		s.ExpireOrigins()
		s.receiveOldRenewal("b", age)
		visitCount += len(s.ListDirtyRooms())
		s.finalizeBatch()
	}
	confirmedAge := s.now.Sub(s.room.FindOrigin("b").Entries.GetConfirmedAt())
	if visitCount != 3 || confirmedAge > age+time.Second {
		t.Errorf("300 renewals in 3 s made %d visits and a confirmation of age %v, expected 3 and at most 4s", visitCount, confirmedAge)
	}
	s.receiveRenewal("b")
	s.expectCovered("b", true)
	s.advanceTime(outageThreshold + tickInterval)
	s.expectCovered("b", false)
}

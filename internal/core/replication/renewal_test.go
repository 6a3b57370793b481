package replication

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLeaveInALargeCallFollowsTheSkippedRenewal(t *testing.T) {
	const largeCount = maxSmallCallSize + 1
	finalizeIdle := func(s *transcript) { s.finalizeBatch() }
	for name, test := range map[string]struct {
		memberCount      int
		finalizePrevious func(*transcript)
		gap              time.Duration
		isExpected       bool
	}{
		"large call":    {largeCount, finalizeIdle, tickInterval, true},
		"small call":    {maxSmallCallSize, finalizeIdle, tickInterval, false},
		"after a stall": {largeCount, finalizeIdle, limits.RenewalInterval, false},
		"already sent":  {largeCount, func(s *transcript) { s.commitEvent(1); s.finalizeBatch() }, tickInterval, false},
		"new link": {largeCount, func(s *transcript) {
			s.finalizeBatch()
			s.HandleLinkDown(s.EnsurePeer("b"))
			s.HandleLinkUp(s.EnsurePeer("b"))
		}, tickInterval, false},
		"after a partial renewal": {largeCount, func(s *transcript) { s.SendRenewals(PartialRenewal, 0, false); s.TakeFrames() }, tickInterval, false},
		"after no renewal":        {largeCount, func(s *transcript) { s.TakeFrames() }, tickInterval, false},
	} {
		s := newTranscript(t, "a", "b")
		for index := range test.memberCount {
			body := &pb.Event{Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{}}}
			s.room.Own.Entries.ApplyEntry(&event.Event{MembershipID: event.MembershipID{byte(index)}, Body: body}, false)
		}
		s.awaitRenewal(s.room.Own)
		s.RenewOwnEntries(FullRenewal)
		s.advanceTime(3 * tickInterval)
		previousAt := s.now.Add(tickInterval)
		s.SetTime(previousAt)
		test.finalizePrevious(s)

		s.SetTime(previousAt.Add(test.gap))
		s.SendToPeer(s.EnsurePeer("b"), newSummaryMessage("another room", &pb.RoomSummary{}))
		leave := newEvent("a", 2)
		leave.Body.Content = &pb.Event_CallLeave{CallLeave: &pb.CallLeave{}}
		s.PushEvent(s.room, leave)
		s.ReplicateRoom(s.room, nil)
		s.SendRenewals(FullRenewal, 0, false)
		frame := &pb.ReplicationFrame{}
		if err := proto.Unmarshal(bytes.Join(s.TakeFrames()[0].Frames, nil), frame); err != nil {
			t.Fatal(err)
		}
		// The time of each renewal, and zero for other messages.
		var times []clock.Time
		for _, message := range frame.Messages {
			times = append(times, clock.Time(message.GetRenewal().GetAsOfUs()))
		}
		expected := []clock.Time{0, s.now}
		if test.isExpected {
			expected = slices.Insert(expected, 0, previousAt)
		}
		if times = slices.Compact(times); !slices.Equal(times, expected) {
			t.Errorf("%s: the messages have the times %v, expected %v", name, times, expected)
		}
	}
}

func TestServerThatIsBehindAsksOnlyForTheRenewalsOfUnlinkedPeers(t *testing.T) {
	s := newTranscript(t, "a", "b", "c")
	s.HandleLinkDown(s.EnsurePeer("c"))
	s.SetTime(s.now.Add(2 * outageThreshold))
	for isBehind, expected := range map[bool][]string{false: {"b", "c"}, true: {"c"}} {
		s.options.IsBehind = func(*Peer) bool { return isBehind }
		if names := slices.Sorted(slices.Values(s.listUnreachableOrigins())); !slices.Equal(names, expected) {
			t.Errorf("with isBehind %t, the unreachable origins are %v, expected %v", isBehind, names, expected)
		}
	}
}

func TestLastingBacklogOfRenewalsVisitsNoRoom(t *testing.T) {
	s := newTranscript(t, "a", "b")
	s.receiveSummary("b", &pb.RoomSummary{IsAnswer: true})
	s.advanceTime(time.Minute)
	countVisits := func(age, duration time.Duration) (visitCount int) {
		for range duration / tickInterval {
			s.SetTime(s.now.Add(tickInterval))
			s.ExpireOrigins()
			s.receiveOldRenewal("b", age)
			visitCount += len(s.ListDirtyRooms())
			s.finalizeBatch()
		}
		return visitCount
	}
	const age = 3 * time.Second
	// The waits after an outage rely on an old renewal covering nothing.
	countVisits(age, limits.ConvergenceTimeout)
	s.expectCovered("b", false)
	countVisits(age, 2*limits.RenewalInterval)
	visitCount := countVisits(age, time.Minute)
	if confirmedAge := s.now.Sub(s.room.FindOrigin("b").Entries.GetConfirmedAt()); visitCount != 0 || confirmedAge.Round(tickInterval) != age {
		t.Errorf("a minute of renewals made %d visits and a confirmation of age %v, expected 0 and %v", visitCount, confirmedAge, age)
	}
	// These advance the confirmation while its age grows beyond RosterFreshness.
	for laterAge := age; laterAge <= limits.RosterFreshness; laterAge += tickInterval / 2 {
		countVisits(laterAge, tickInterval)
	}
	s.advanceTime(tickInterval)
	s.expectCovered("b", false)

	countVisits(0, limits.RenewalInterval)
	s.expectCovered("b", true)
	s.advanceTime(outageThreshold + tickInterval)
	countVisits(outageThreshold+tickInterval/2, tickInterval)
	s.expectCovered("b", false)
}

func TestRenewalsThatWaitOnAThinLinkAreNotRequestedFromOthers(t *testing.T) {
	for name, test := range map[string]struct {
		age, silence time.Duration
		isRequested  bool
	}{
		"late":     {age: 4 * time.Second},
		"too late": {age: 6 * time.Second, isRequested: true},
		"silent":   {silence: 3 * time.Second, isRequested: true},
	} {
		s := newTranscript(t, "a", "b")
		s.SetTime(s.now.Add(time.Minute))
		s.receiveOldRenewal("b", test.age)
		s.SetTime(s.now.Add(test.silence))
		if isRequested := len(s.listUnreachableOrigins()) > 0; isRequested != test.isRequested {
			t.Errorf("%s: isRequested is %t, expected %t", name, isRequested, test.isRequested)
		}
	}
}

// P3: the backlog of the old link may have a leave, and a reader gets the members of a cut-off peer without evidence.
func TestPeerWithABacklogIsNotCutOffByTheReplacementOfItsLink(t *testing.T) {
	s := newTranscript(t, "a", "b")
	p, outages := s.EnsurePeer("b"), roomsync.NewOutages(s.now, nil)
	s.advanceTime(limits.ConvergenceTimeout)
	s.receiveRenewal("b")
	s.advanceTime(limits.ConvergenceTimeout)
	p.UpdateCutOff(outages, LinkSample{ConsumedCost: 1}, s.now)
	s.HandleLinkDown(p)
	s.HandleLinkUp(p)
	for _, isCutOff := range []bool{false, true} {
		s.advanceTime(3 * time.Second)
		if p.UpdateCutOff(outages, LinkSample{}, s.now); p.isCutOff != isCutOff {
			t.Errorf("isCutOff is %t %v after the last message, expected %t", p.isCutOff, s.now.Sub(p.linkedAt), isCutOff)
		}
	}
}

package core

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyFullRenewalsAreReturned(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.startCall(abc[:2])
		a := f.servers["a"]
		a.crash()
		crashedAt := f.clock.Now()
		a.start()
		var partialCount int
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				if message.GetRenewal() != nil {
					f.t.Errorf("a server with an absent membership sent %v", message)
				}
				if message.GetPartialRenewal().GetSignedRenewal() != nil {
					partialCount++
				}
				return false
			}
		})
		time.Sleep(limits.GracePeriod - time.Second)
		a.crash()
		a.start()
		time.Sleep(time.Second)
		_ = a.engine.stage(func() error {
			if audience := a.engine.recovery.GetAudience(crashedAt.Add(limits.EntryTTL), roster.Unresumed, true); audience != roster.AudienceNone || partialCount == 0 {
				f.t.Errorf("after %d partial renewals, the audience at the end of the TTL is %d", partialCount, audience)
			}
			return nil
		})
	})
}

func TestSuccessorWithACompleteLogContinuesTheLeases(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a, keepAliveAt := f.servers["a"], f.clock.Now()
		a.crash()
		a.inheritedLeases = &pb.LeaseUpdate{AsOfUs: int64(keepAliveAt)}
		a.start()
		time.Sleep(limits.LeaseDelay + limits.LossCredit - time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if age := f.clock.Now().Sub(devices[1].getView().oldestConfirmation); age > limits.KeyFreshness {
			f.t.Errorf("the successor's confirmation is %v old", age)
		}
		time.Sleep(time.Second + 2*tickInterval)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// P6: at a round trip of 990 ms, the first bytes arrive 1.5 round trips after the dial, and the Join 2 later.
func TestDistantDeviceWithAResumeMarkKeepsItsMembership(t *testing.T) {
	const roundTrip = 990 * time.Millisecond
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		f.servers["a"].restart()
		time.Sleep(limits.ResumeGrace + limits.RedialInterval/2 + 3*roundTrip/2)
		time.Sleep(2 * roundTrip)
		devices[0].connect(true)
		time.Sleep(time.Second)
		if reason := devices[0].getView().endReason; reason != 0 {
			t.Errorf("the membership ended with %v", reason)
		}
	})
}

// P3.
func TestAbsentDeviceLeavesAtTheEndOfTheGracePeriod(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.servers["a"].restart()
		time.Sleep(limits.GracePeriod.Truncate(time.Second) + 2*tickInterval)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// P6: TestDeviceWithALatePathAndALongRoundTripKeepsItsMembership, at a round trip of 600 ms.
func TestDistantDeviceWithoutAResumeMarkKeepsItsMembership(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		f.servers["a"].restart()
		time.Sleep(5*time.Second + 500*time.Millisecond + 2100*time.Millisecond)
		devices[0].connect(true)
		time.Sleep(time.Second)
		if reason := devices[0].getView().endReason; reason != 0 {
			t.Errorf("the membership ended with %v", reason)
		}
	})
}

// Server a gets the control events of d from c, but not yet its call events. Server b forwards a renewal from before both.
func TestForwardedRenewalReturnsNoMembershipThatLeftWithItsUser(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	runFederation(t, names, func(f *testFederation) {
		roomID, devices := f.startCall(names)
		time.Sleep(5 * time.Second)
		for _, name := range names[:2] {
			f.cut(name, "c")
			f.cut(name, "d")
		}
		time.Sleep(8 * time.Second)
		d := f.servers["d"]
		d.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		must(0, d.joinRoom("u", roomID))
		time.Sleep(time.Second)
		d.isolate()
		f.connect("a", "c")
		link := f.getLink("c", "a")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil }
		})
		time.Sleep(8 * time.Second)
		if count := devices[0].getView().additions["@u:d"]; count != 1 {
			t.Errorf("@u:d was added %d times, expected 1", count)
		}
		f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
	})
}

// Server a forwards the new room join of b to c, where it overtakes the call leave and a renewal from before the kick.
func TestEarlierRenewalReturnsNoKickedMembership(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc)
		time.Sleep(5 * time.Second)
		link := f.getLink("b", "c")
		var delayed []*pb.ReplicationMessage
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				delayed = append(delayed, message)
				return true
			}
		})
		time.Sleep(time.Second)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		time.Sleep(time.Second / 4)
		must(0, f.servers["b"].joinRoom("u", roomID))
		time.Sleep(time.Second / 4)
		link.configure(func() { link.isDropped = nil })
		for _, message := range delayed {
			link.Send(federation.LaneEvents, replication.EncodeFrame(message))
			time.Sleep(time.Second / 4)
		}
		time.Sleep(2 * time.Second)
		if count := devices[2].getView().additions["@u:b"]; count != 1 {
			t.Errorf("@u:b was added %d times, expected 1", count)
		}
	})
}

// P3. Server c reads all its links late, as one that is short of CPU time does. It takes server a for unreachable, and server b
// then forwards a renewal that covers a member whose leave is waiting on c's own link.
func TestServerWithABacklogAddsNoLeaverByAForwardedRenewal(t *testing.T) {
	for _, backlog := range []time.Duration{8 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(backlog), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID, devices := f.startCall(abc)
				for _, name := range abc[:2] {
					link := f.getLink(name, "c")
					link.configure(func() { link.extraDelay = backlog })
				}
				time.Sleep(backlog)
				leaver := f.servers["a"].join("leaver", roomID)
				time.Sleep(2500 * time.Millisecond)
				leaver.leave()
				time.Sleep(5 * time.Second)
				countAdditions := func() int {
					devices[2].mu.Lock()
					defer devices[2].mu.Unlock()
					return devices[2].additions[leaver.userID]
				}
				earlierCount := countAdditions()
				time.Sleep(2 * backlog)
				if count := countAdditions(); count != earlierCount {
					t.Errorf("server c added the member %d times more than 5 s after its leave", count-earlierCount)
				}
			})
		})
	}
}

// Server a dies after it has sent b a checkpoint, and neither its history nor anything to c.
func TestSurvivorsAgreeAfterACheckpointWithoutItsHistory(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc)
		leaver := a.join("leaver", roomID)
		time.Sleep(5 * time.Second)
		a.isolate()
		leaver.leave()
		for index := range replication.CheckpointThreshold {
			visitor := a.join(fmt.Sprint("visitor", index), roomID)
			time.Sleep(10 * time.Millisecond)
			visitor.leave()
		}
		f.connect("a", "b")
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil }
		})
		time.Sleep(time.Second / 2)
		a.crash()
		time.Sleep(9 * time.Second)
		for range 20 {
			time.Sleep(time.Second / 2)
			f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
		}
		if count := devices[1].getView().additions["@u:a"]; count != 1 {
			t.Errorf("@u:a was added %d times, expected 1", count)
		}
	})
}

func TestRosterComparisonOmitsARevokedServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc)
		f.servers["c"].isolate()
		f.revokeServer("c")
		time.Sleep(time.Minute)
		digests := must(f.servers["a"].engine.CompareRosters(context.Background(), roomID, "@owner:a"))
		if len(digests) != 2 || !digests[0].HasAnswered || !digests[1].HasAnswered {
			t.Errorf("CompareRosters returned %v, expected answers of a and b only", digests)
		}
	})
}

// P6, P3: renewals that are too old to add a member still keep those that are shown.
func TestLateRenewalsKeepShownMembersAndAddNone(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		link := f.getLink("a", "b")
		link.configure(func() { link.extraDelay = limits.RosterFreshness + 2*time.Second })
		f.servers["a"].join("late", roomID)
		time.Sleep(2 * limits.EntryTTL)
		f.expectRoster(roomID, []string{"b"}, "@u:a", "@u:b")
		if view := devices[1].getView(); view.additions["@u:a"] != 1 || view.additions["@late:a"] != 0 {
			t.Errorf("the additions are %v, expected @u:a once and no @late:a", view.additions)
		}
	})
}

// P6: the refusal of a restarted server concerns an origin that is cut off, and not one whose renewals wait in this server's queue.
func TestRefusalHidesNoMemberOfAServerWhoseRenewalsAreLate(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc)
		for _, name := range []string{"a", "c"} {
			link := f.getLink(name, "b")
			link.configure(func() { link.extraDelay = limits.RosterFreshness + 2*time.Second })
		}
		time.Sleep(2 * limits.ConvergenceTimeout)
		summary := &pb.RoomSummary{RefusedOrigins: []string{"a"}}
		must(0, f.inject("c", "b", &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}))
		time.Sleep(linkDelay)
		f.expectRoster(roomID, []string{"b"}, "@u:a", "@u:b", "@u:c")
	})
}

// P6: server b has a checkpoint without its history, and reads the link of a late. Server c, which lacks that link, asks b for a's renewals.
func TestCheckpointHidesNoMemberOfAServerWhoseRenewalsAreLate(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc)
		a.isolate()
		for index := range replication.CheckpointThreshold {
			visitor := a.join(fmt.Sprint("visitor", index), roomID)
			time.Sleep(10 * time.Millisecond)
			visitor.leave()
		}
		f.connect("a", "b")
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil }
		})
		time.Sleep(2 * time.Second)
		// The lag grows while the renewals keep arriving.
		for delay := time.Second; delay <= limits.RosterFreshness+2*time.Second; delay += time.Second {
			link.configure(func() { link.extraDelay = delay })
			time.Sleep(2 * time.Second)
		}
		time.Sleep(limits.ConvergenceTimeout)
		f.expectRoster(roomID, []string{"b"}, "@u:a", "@u:b", "@u:c")
	})
}

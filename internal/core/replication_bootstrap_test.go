package core

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// suspendCreator returns a room of a, whose creator m is suspended. An entrant reaches m's quota
// before it has the room's first events, so it has to fetch those by ID.
func (f *testFederation) suspendCreator() (roomID string) {
	roomID, devices := f.startCall([]string{"m", "a"})
	f.muteServer("m")
	a, writer := f.servers["a"], f.servers["m"].newForger(roomID)
	// After a restart, an answer lists streams by incarnation.
	writer.incarnation = event.Incarnation{}
	chain := writer.signChain(testControlQuota, a.listHeads(roomID)...)
	must(0, f.injectEvents("m", "a", roomID, chain...))
	time.Sleep(time.Second)
	must(0, f.injectEvents("m", "a", roomID, a.newForger(roomID).signJoins(1, chain[len(chain)-1].ID)...))
	slices.Reverse(chain)
	must(0, f.injectEvents("m", "a", roomID, chain...))
	time.Sleep(time.Second)
	f.servers["m"].crash()
	a.crash()
	a.start()
	devices[1].connect(true)
	time.Sleep(10 * time.Second)
	return roomID
}

func TestEntrantWaitsForParentsOfASuspendedOrigin(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID, b := f.suspendCreator(), f.servers["b"]
		b.join("u", roomID)
		synctest.Wait()
		for deadline := time.Now().Add(replication.BootstrapTimeout); !inspectRoom(b, roomID, (*rooms.Room).IsCreated) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		if count := b.countMembers(roomID); count != 0 {
			f.t.Fatalf("b has %d members, expected only the create event", count)
		}
		b.join("v", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@v:b")
	})
}

func TestWithheldParentDelaysAnEntryAtMostUntilItsTimeout(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID := f.suspendCreator()
		must(0, f.injectEvents("b", "a", roomID, f.servers["a"].newForger(roomID).signJoins(1, event.ID{1})...))
		f.servers["b"].join("u", roomID)
		time.Sleep(replication.BootstrapTimeout + time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
	})
}

// addLargeControlEvents commits 4.8 MB of control events as the room's owner, which is over twice replication.MaxAnswerSize.
func (s *testServer) addLargeControlEvents(roomID string) {
	for range 30 {
		must(0, s.engine.update(func() error {
			body := &pb.Event{Sender: s.getUserID("owner"), Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{MembershipPrefixes: make([]uint64, 20_000)}}}
			_, err := s.engine.rooms.Loaded[roomID].CommitEvent(body)
			return err
		}))
	}
}

func TestBootstrapMovesToAnotherServerWhenItsSourceDies(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, c := f.shareRoom("a", "b"), f.servers["c"]
		f.servers["a"].addLargeControlEvents(roomID)
		time.Sleep(5 * time.Second)
		var joiner sync.WaitGroup
		joiner.Go(func() {
			if err := c.joinRoom("u", roomID); err != nil {
				t.Errorf("the join failed within %v: %v", replication.BootstrapTimeout, err)
			}
		})
		time.Sleep(2*linkDelay + linkDelay/2)
		f.servers["a"].crash()
		joiner.Wait()
	})
}

// addInvites commits count invites as the room's owner, each in a stream of its own if hasOwnStreams is set.
func (s *testServer) addInvites(roomID string, count int, hasOwnStreams bool) {
	s.restartForReplay()
	writer := s.newForger(roomID)
	for range count {
		if hasOwnStreams {
			writer = s.newForger(roomID)
		}
		invite := writer.signEvent(event.NewMemberBody(s.getUserID("owner"), s.getUserID(rand.Text()), pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""), s.listHeads(roomID)...)
		must(0, s.engine.Replay(wire.Encode(&pb.LogRecord{Events: []*pb.SignedEvent{invite.Signed}})))
	}
	time.Sleep(time.Second)
}

func TestBootstrapLeavesALongHistoryToTheHistoryLane(t *testing.T) {
	for _, hasManyStreams := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a := f.servers["a"]
			roomID := a.createRoom()
			a.addInvites(roomID, 700, hasManyStreams)
			// After a restart the streams are in the order of their incarnations, so any may have the create event.
			a.restart()
			time.Sleep(time.Second)
			link, largestSize := f.getLink("a", "b"), 0
			link.configure(func() {
				link.isDropped = func(message *pb.ReplicationMessage) bool {
					largestSize = max(largestSize, proto.Size(message.GetEvents()))
					return false
				}
			})
			startedAt := time.Now()
			must(0, f.servers["b"].joinRoom("u", roomID))
			link.configure(func() {
				if elapsed := time.Since(startedAt); largestSize > 40<<10 || elapsed > time.Second {
					t.Errorf("the events lane carried an answer of %d bytes, and the join took %v; expected at most 40 KiB and 1s", largestSize, elapsed)
				}
			})
		})
	}
}

// Each attempt asks again, while the page that the first has requested is still on its way.
func TestRepeatedAnswersToABootstrapCarryNoHistory(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.addInvites(roomID, 700, false)
		link, answeredSize := f.getLink("a", "b"), 0
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				answeredSize += proto.Size(message.GetEvents())
				return message.GetHistoryPage() != nil
			}
		})
		for range 3 {
			if f.servers["b"].joinRoom("u", roomID) == nil {
				t.Fatal("the join has succeeded without the room's history")
			}
		}
		link.configure(func() {
			if answeredSize > 40<<10 {
				t.Errorf("the answers had %d bytes of events, expected only those of the first", answeredSize)
			}
		})
	})
}

// The answer and each of the two pages take 2.5 s.
func TestBootstrapOutlastsItsTimeoutWhilePagesArrive(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.addLargeControlEvents(roomID)
		link := f.getLink("a", "b")
		link.configure(func() { link.extraDelay = 2500 * time.Millisecond })
		startedAt := time.Now()
		if err := f.servers["b"].joinRoom("u", roomID); err != nil || time.Since(startedAt) < replication.BootstrapTimeout {
			t.Errorf("the join returned %v after %v, expected a success after BootstrapTimeout", err, time.Since(startedAt))
		}
	})
}

func TestLostRoomIsRestoredFromATruncatedAnswer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a, b := f.shareRoom("b", "a"), f.servers["a"], f.servers["b"]
		b.addLargeControlEvents(roomID)
		a.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectSameEventCount(roomID)
	})
}

func TestMembersReturnWhenRenewalsResumeOnTheSameLink(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.servers["a"].join("owner", roomID)
		time.Sleep(2 * rooms.IdleTimeout)
		link := f.getLink("a", "b")
		link.configure(func() { link.isDropping = true })
		time.Sleep(limits.EntryTTL + rooms.IdleTimeout)
		link.configure(func() { link.isDropping = false })
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abc[:2], "@owner:a")
	})
}

// b hears of c only through a's introduction, and lacks the invite by which a admits c to the locked room.
func TestIntroducedServerGetsEntriesOnlyIfTheReceiverAdmitsItsUser(t *testing.T) {
	for _, rule := range []pb.JoinRule{pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_INVITE} {
		t.Run(rule.String(), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.shareRoom("a", "b")
				f.servers["b"].join("bert", roomID)
				f.setJoinRule(roomID, rule)
				time.Sleep(time.Second)
				link := f.getLink("a", "b")
				link.configure(func() {
					link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetIntroduction() == nil }
				})
				f.dropMessages("c", "b")
				hasSent := f.recordMessages("b", "c")
				f.servers["a"].applyMemberAction("owner", roomID, "@carol:c", requests.ActionInvite)
				f.servers["c"].join("carol", roomID)
				time.Sleep(time.Second)
				if actual, expected := hasSent("@bert:b"), rule == pb.JoinRule_JOIN_RULE_PUBLIC; actual != expected {
					f.t.Errorf("b has sent its entry to c: %t, expected %t", actual, expected)
				}
			})
		})
	}
}

func TestLeaveBehindAJoinInTheSameBootstrapSucceeds(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, joinResult := f.startJoinInBootstrap(newWriteContext("epoch=0"))
		leaveResult := make(chan error)
		go func() {
			_, err := f.servers["b"].engine.LeaveRoom(newWriteContext("epoch=0"), roomID, "@bob:b")
			leaveResult <- err
		}()
		synctest.Wait()
		f.connect("a", "b")
		if joinErr, leaveErr := <-joinResult, <-leaveResult; joinErr != nil || leaveErr != nil {
			t.Errorf("the join returned %v and the leave %v, expected no error", joinErr, leaveErr)
		}
		time.Sleep(5 * time.Second)
		f.servers["a"].expectMembership(roomID, "@bob:b", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
	})
}

func TestRoomOfAnInterruptedFirstEntryHasNoHistoryUntilAnEntrySucceeds(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		a.addInvites(roomID, 700, false)
		expectEventCount := func(expected int) {
			t.Helper()
			page, err := b.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID})
			if count := len(page.GetEvents()); err != nil || count != expected {
				t.Errorf("ListRoomEvents returned %d events and the error %v, expected %d and nil", count, err, expected)
			}
		}
		joinResult := make(chan error)
		go func() { joinResult <- b.joinRoom("u", roomID) }()
		time.Sleep(2*linkDelay + linkDelay/2)
		f.cut("a", "b")
		expectErrorCode(t, <-joinResult, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "answered within")
		f.connect("a", "b")
		expectEventCount(0)
		f.waitForUnloading("b")
		expectEventCount(0)
		must(0, b.joinRoom("u", roomID))
		time.Sleep(time.Second)
		expectEventCount(len(must(a.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID})).Events))
	})
}

package core

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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

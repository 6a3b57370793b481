package core

import (
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// addLargeControlEvents commits 4.8 MB of control events as the room's owner, which is over twice replication.MaxAnswerSize.
func (s *testServer) addLargeControlEvents(roomID string) {
	for range 30 {
		must(0, s.engine.update(func() error {
			body := &pb.Event{Sender: s.getUserID("owner"), Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{MembershipPrefixes: make([]uint64, 20_000)}}}
			_, err := s.engine.commitEvent(s.engine.rooms[roomID], body)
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

func TestMembersReturnWhenRenewalsResumeOnTheSameLink(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.servers["a"].join("owner", roomID)
		time.Sleep(2 * idleTimeout)
		link := f.getLink("a", "b")
		link.configure(func() { link.isDropping = true })
		time.Sleep(limits.EntryTTL + idleTimeout)
		link.configure(func() { link.isDropping = false })
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abc[:2], "@owner:a")
	})
}

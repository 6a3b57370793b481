package core

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// createRooms returns public rooms, each with its own creator. The user of the same name on visitor, unless that is nil, has joined it.
func (s *testServer) createRooms(count int, visitor *testServer) (roomIDs []string) {
	for index := range count {
		user := fmt.Sprint("u", index)
		roomID, _, err := s.engine.CreateRoom(context.Background(), s.getUserID(user), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
		roomIDs = append(roomIDs, must(roomID, err))
		if visitor != nil {
			go func() { must(0, visitor.joinRoom(user, roomID)) }()
		}
	}
	time.Sleep(10 * time.Second)
	return roomIDs
}

func TestReplayOfALongHistoryKeepsFewRoomsLoaded(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomIDs := a.createRooms(2500, nil)
		device := a.join("u", roomIDs[0])
		time.Sleep(time.Second)
		var records [][]byte
		for _, roomID := range roomIDs {
			records = append(records, wire.Encode(&pb.LogRecord{Events: listSigned(a.listHistory(roomID))}))
		}
		a.restartWithEmptyDisk()
		must(0, a.engine.Replay(records...))
		if count := a.engine.GetStatus().LoadedRoomCount; count > 1100 {
			f.t.Errorf("%d rooms are loaded after the replay, expected at most 1100", count)
		}
		device.connect(true)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomIDs[0], abc[:1], "@u:a")
		must(a.engine.GetRoom(context.Background(), roomIDs[1], "@u1:a"))
	})
}

// stalledLink is a link whose queue does not drain until isStalled is cleared.
type stalledLink struct {
	*testLink
	isStalled atomic.Bool
}

func (l *stalledLink) GetQueuedSize(federation.Lane) (size int) {
	if l.isStalled.Load() {
		l.configure(func() { size = l.sentSize })
	}
	return size
}

func TestSummariesOfIdleRoomsWaitForTheQueueOfALink(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomIDs := a.createRooms(2500, b)
		activeID := roomIDs[0]
		a.join("u0", activeID)
		f.cut("a", "b")
		var summarisedIDs []string
		link := &stalledLink{testLink: &testLink{federation: f, peerName: "b", queue: make(chan testMessage, 1<<14)}}
		link.isDropped = func(message *pb.ReplicationMessage) bool {
			if message.GetSummary() != nil {
				summarisedIDs = append(summarisedIDs, message.RoomId)
			}
			return false
		}
		link.isStalled.Store(true)
		a.engine.HandleLinkUp(link)
		time.Sleep(time.Second)
		link.configure(func() {
			if link.sentSize > 300<<10 || !slices.Contains(summarisedIDs, activeID) {
				f.t.Errorf("%d bytes are queued, expected at most 300 KiB that include the summary of the running call", link.sentSize)
			}
		})
		link.isStalled.Store(false)
		time.Sleep(time.Second)
		link.configure(func() {
			if count := len(slices.Compact(slices.Sorted(slices.Values(summarisedIDs)))); count != len(roomIDs) {
				f.t.Errorf("%d rooms were summarised, expected %d", count, len(roomIDs))
			}
		})
	})
}

func TestUnchangedRoomIsUnloadedWhileAPeerIsDown(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.waitForUnloading("a", "b")
		f.servers["b"].crash()
		must(f.servers["a"].engine.GetRoom(context.Background(), roomID, "@owner:a"))
		f.waitForUnloading("a")
	})
}

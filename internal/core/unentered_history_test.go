package core

import (
	"context"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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

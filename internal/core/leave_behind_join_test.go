package core

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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

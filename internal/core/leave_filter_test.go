package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLeaveIsFinalInARoomLoadedFromTheStore(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		departed := a.join("u", roomID)
		departed.leave()
		time.Sleep(time.Second)
		a.crash()
		a.start()
		time.Sleep(time.Second)
		retry := &testDevice{server: a, userID: departed.userID, roomID: roomID, publicKey: departed.publicKey, additions: make(map[string]int)}
		retry.connect(false)
		if reason := retry.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_HANG_UP {
			t.Errorf("the repeated join ended with %v, expected a hang-up", reason)
		}
		f.expectRoster(roomID, abc[:1])
	})
}

package core

import (
	"context"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The call ends 14 s before the join arrives, and that end is repeated 3 s before.
func TestRepeatedCallEndHasTheDateOfItsOriginal(t *testing.T) {
	for age, expected := range map[time.Duration]pb.LeaveReason{8 * time.Second: pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, 16 * time.Second: pb.LeaveReason_LEAVE_REASON_CALL_ENDED} {
		runFederation(t, abc, func(f *testFederation) {
			roomID := f.createPromotionRoom()
			f.forkPromotion(roomID, func(a *testServer) {
				must(a.engine.RemoveFromCall(context.Background(), roomID, "@moderator:a", "", ""))
			})
			time.Sleep(10 * time.Second)
			f.connectAllExcept("")
			time.Sleep(3 * time.Second)
			for _, name := range abc[:2] {
				server := f.servers[name]
				delayed := &testDevice{server: server, userID: server.getUserID("u"), roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: uint32(age.Milliseconds())}
				delayed.connect(false)
				time.Sleep(500 * time.Millisecond)
				if actual := delayed.getView().endReason; actual != expected {
					t.Errorf("server %s: a join of the age %v has the end reason %v, expected %v", name, age, actual, expected)
				}
			}
		})
	}
}

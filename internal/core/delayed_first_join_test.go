package core

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The phone of @u:b asks to join 2 s before a removal on a, which is cut off, and its Join arrives 2 s or more after it.
func TestRemovalDuringADelayedJoinSurvivesASecondRemovalAndARestart(t *testing.T) {
	for _, target := range []struct {
		userID, deviceID string
		expected         pb.LeaveReason
	}{
		{"", "", pb.LeaveReason_LEAVE_REASON_CALL_ENDED},
		{"@u:b", "", pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL},
		{"@u:b", "phone", pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL},
		{"@u:b", "laptop", pb.LeaveReason_LEAVE_REASON_UNSPECIFIED},
	} {
		for _, steps := range [][]string{{"join", "remove", "heal"}, {"join", "restart"}, {"remove", "restart", "join"}} {
			t.Run(fmt.Sprint(target, steps), func(t *testing.T) {
				runFederation(t, abc[:2], func(f *testFederation) {
					a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
					device := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
					a.isolate()
					decidedAt := time.Now()
					time.Sleep(2 * time.Second)
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", target.userID, target.deviceID))
					for _, step := range steps {
						switch time.Sleep(2 * time.Second); step {
						case "join":
							device.ageMs = uint32(time.Since(decidedAt).Milliseconds())
							device.connect(false)
						case "remove":
							must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", target.userID, "laptop"))
						case "heal":
							f.connect("a", "b")
						case "restart":
							if b.restart(); device.session != nil {
								device.connect(true)
							}
						}
					}
					time.Sleep(10 * time.Second)
					if actual := device.getView().endReason; actual != target.expected {
						f.t.Errorf("the join has the end reason %v, expected %v", actual, target.expected)
					}
				})
			})
		}
	}
}

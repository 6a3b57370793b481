//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the removal of all devices precedes the phone's join, and the later removal names only the laptop.
func TestRemovalOfAnotherDeviceForbidsNoRejoinAfterALostExpiry(t *testing.T) {
	for _, hasDiskLoss := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID, _ := f.startCall(abc[:2])
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
			time.Sleep(2 * time.Second)
			phone := b.join("u", roomID)
			time.Sleep(time.Second)
			phone.expireLease()
			laptop := &testDevice{server: b, userID: "@u:b", deviceID: "laptop", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
			laptop.connect(false)
			time.Sleep(time.Second)
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "laptop"))
			time.Sleep(2 * time.Second)
			if hasDiskLoss {
				b.restartWithEmptyDisk()
			}
			time.Sleep(10 * time.Second)
			phone = phone.rejoinAfterEnd()
			time.Sleep(time.Second)
			if reason := phone.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.t.Fatalf("with hasDiskLoss=%t, the rejoin has the end reason %v, expected LEAVE_REASON_UNSPECIFIED", hasDiskLoss, reason)
			}
			f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		})
	}
}

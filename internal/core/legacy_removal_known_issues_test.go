//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/call"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEarlierDeviceRemovalForbidsNoRejoinAfterAnUpgrade(t *testing.T) {
	runLegacyExpiryCases(t, map[string]legacyExpiryCase{
		"no later decision":         {},
		"removal of another device": {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "laptop"}},
	})
}

// The case with isDowngraded false passes.
func TestOutlastedCallEndForbidsNoRejoinAfterAnUpgrade(t *testing.T) {
	for _, isDowngraded := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
			a.isolate()
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
			time.Sleep(10 * time.Second)
			device := b.join("u", roomID)
			time.Sleep(time.Second)
			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			device.expireLease()
			inspectRoom(b, roomID, func(*room) bool {
				key := call.ComputeDeviceKey(roomID, device.userID, "phone")
				if expiry := (callHost{b.engine}).FindExpiry(key[:]); isDowngraded { // Commit 9e9b469 wrote neither list.
					expiry.ObservedHeads, expiry.FirstJoin = nil, &pb.FirstJoin{DecidedAtMs: expiry.FirstJoin.DecidedAtMs}
					b.engine.getWrites().PutExpiry(expiry)
				}
				return true
			})
			device = device.rejoinAfterEnd()
			time.Sleep(10 * time.Second)
			if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.t.Errorf("with isDowngraded %v, the rejoin has the end reason %v, expected none", isDowngraded, actual)
			}
		})
	}
}

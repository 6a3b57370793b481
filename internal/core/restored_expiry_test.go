package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the user has joined the room, left it and joined again. The lease fires while the restored graph has only some of those events.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredRoomJoin(t *testing.T) {
	for attachedCount, name := range []string{"no member event", "the first join", "the first join and the leave"} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				must(0, a.joinRoom("u", roomID))
				a.leaveRoom("u", roomID)
				device := a.join("u", roomID)
				time.Sleep(time.Second)
				var attached, delayed []*event.Event
				memberEventCount := 0
				for _, stored := range a.listHistory(roomID) {
					if stored.Body.GetMember().GetUserId() == device.userID {
						if memberEventCount++; memberEventCount > attachedCount {
							delayed = append(delayed, stored)
							continue
						}
					}
					attached = append(attached, stored)
				}

				a.restartWithEmptyDisk()
				must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(attached)})))
				release := a.suspendGraph(roomID)
				must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(delayed)})))
				time.Sleep(limits.GracePeriod + time.Second)
				release()

				device.connect(true)
				time.Sleep(time.Second)
				if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
					t.Errorf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
				}
				device.rejoinAfterEnd()
				time.Sleep(time.Second)
				f.expectRoster(roomID, abc[:1], device.userID)
			})
		})
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The phone's lease fires before its server has the removal, so its leave permits a rejoin.
func TestRemovalOfASecondDeviceKeepsTheFirstOneOut(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a := f.join(serverA, "a")
		joinAsBob := func(id string) *device {
			return f.startDevice(deviceOptions{server: serverB, id: id, user: "bob"}).waitJoined()
		}
		phone, laptop, tablet, desktop := joinAsBob("phone"), joinAsBob("laptop"), joinAsBob("tablet"), joinAsBob("desktop")
		f.waitUntil(10*time.Second, f.verifyCall(a, phone, laptop, tablet, desktop))
		removeDevice := func(removed *device) {
			request := &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "bob"), DeviceId: removed.id}
			_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), request)
			f.requireNoError(err)
		}
		phone.disconnect()
		f.cutServer(serverB)
		removeDevice(phone)
		time.Sleep(limits.LeaseDelay + time.Second)
		f.Network.Heal(f.Servers[serverA].Name, f.Servers[serverB].Name)
		time.Sleep(10 * time.Second)
		removeDevice(laptop)
		time.Sleep(time.Second)
		removeDevice(tablet)
		time.Sleep(time.Second)
		f.Network.HealAll()
		for _, removed := range []*device{phone, laptop, tablet} {
			f.waitUntil(10*time.Second, removed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
		}
		f.waitUntil(10*time.Second, f.verifyCall(a, desktop, joinAsBob("phone2")))
		f.requireSameMembership(desktop)
	})
}

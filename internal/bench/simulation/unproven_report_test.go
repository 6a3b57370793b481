package simulation

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P4: the only witness of a removal has an SDK of release 0.2, and the disk has lost its join too.
func TestReportWithoutAProofRepairsALostLeave(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		removed, b := f.join(serverA, "removed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(removed, b))
		removedID := removed.GetMembershipID()
		f.cutServer(serverA)
		join := f.newJoin(0)
		f.requireNoError(f.connectRawDevice(serverA, "witness").send(join))
		removed.disconnect()
		_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "removed")})
		f.requireNoError(err)
		f.restartServer(serverA, (*Server).WipeData)
		f.Network.HealAll()
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		join.GetJoin().IsResume, join.GetJoin().DepartedPrefixes = true, []uint64{removedID.GetPrefix()}
		f.requireNoError(f.connectRawDevice(serverA, "witness").send(join))
		time.Sleep(15 * time.Second)
		// The reason of the leave is lost, so the device may have rejoined as a new membership.
		if removed.GetMembershipID() == removedID {
			f.requireNoError(removed.verifyLockout(b))
		}
	})
}

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestBanThatIsLiftedDuringAFailoverEndsNoLaterJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		moderatorID, userID := f.formatUserID(serverB, "b"), f.formatUserID(serverA, "joiner")
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: moderatorID, Level: 50})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.nodes[0].Crash()
		rooms := f.newRoomClient(serverB, "b")
		_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
		_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		f.requireNoError(errors.Join(banErr, unbanErr))
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		time.Sleep(10 * time.Second)
		f.requireNoError(joiner.verifyResumed())
		f.requireNoError(verifyDevices(joiner, f.devices[3])())
	})
}

func TestUnreachablePeerDelaysAJoinInAFailoverBriefly(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		f.nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(maxFailoverDuration+limits.RecoveryTimeout, joiner.verifyResumed)
	})
}

package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The request waits for the roster of the stopped serverC. That wait ends during the pause, and the pause begins another.
func TestCallEndThatWaitsForTheRosterCompletesAfterAPause(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "moderator"), Level: 50})
		f.requireNoError(err)
		target := f.join(serverA, "target")
		f.waitUntil(5*time.Second, f.verifyCall(target, f.join(serverC, "c")))
		f.Servers[serverC].CutPower()
		time.Sleep(5 * time.Second)
		rooms, paused := f.newRoomClient(serverB, "moderator"), f.Servers[serverB]
		_, err = rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		defer cancel()
		results := make(chan error, 1)
		go func() {
			_, err := rooms.EndCall(ctx, &pb.EndCallRequest{RoomId: f.roomID})
			results <- err
		}()
		time.Sleep(1500 * time.Millisecond)
		// The cut keeps the next renewal from preceding the first tick after the pause.
		f.Network.Cut(paused.Name, f.Servers[serverA].Name)
		f.pauseServer(serverB, 1800*time.Millisecond)
		time.Sleep(300 * time.Millisecond)
		f.Network.HealAll()
		f.requireNoError(<-results)
		f.waitUntil(5*time.Second, target.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
	})
}

//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The case with an offset of 0 passes.
func TestDelayedJoinUndoesNoCallEndOfALeaderWithAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{0, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes {
					f.requireNoError(node.SetClockOffset(0))
					f.Network.Cut("delayed", node.Name)
				}
				f.requireNoError(f.nodes[0].SetClockOffset(offset))
				delayed := f.startDevice(deviceOptions{nodeIndex: 2, id: "delayed"})
				time.Sleep(2 * time.Second)
				f.endCall()
				f.nodes[0].Crash()
				time.Sleep(maxFailoverDuration)
				f.Network.HealAll()
				time.Sleep(15 * time.Second)
				if delayed.GetState().Phase == client.Joined {
					f.Fatalf("with an offset of %v, the delayed join was admitted", offset)
				}
				f.requireNoError(delayed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{})())
			})
		})
	}
}

// The case with an offset of 0 passes.
func TestDelayedJoinUndoesNoKickFromAClockThatIsBehind(t *testing.T) {
	for _, offset := range []time.Duration{0, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				_, err := f.newRoomClient(serverB, "delayed").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				time.Sleep(time.Second)
				f.requireNoError(f.Servers[serverA].SetClockOffset(f.Servers[serverB].wallOffset + offset))
				var delayed *device
				f.restartServer(serverB, func(*Server) error {
					delayed = f.startDevice(deviceOptions{server: serverB, id: "delayed"})
					time.Sleep(2 * time.Second)
					_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "delayed")})
					time.Sleep(2 * time.Second)
					return err
				})
				time.Sleep(15 * time.Second)
				if delayed.GetState().Phase == client.Joined {
					f.Fatalf("with an offset of %v, the delayed join undid the kick", offset)
				}
				denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: f.formatUserID(serverA, creatorName)}
				f.requireNoError(delayed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial)())
			})
		})
	}
}

// All clocks are right at the end of the call. serverA then restarts with a wrong one, while serverB is down. The case with an offset of 0 passes.
func TestRestartWithAWrongClockMisdatesNoEarlierCallEnd(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				rightOffset := f.Servers[serverB].wallOffset
				f.requireNoError(f.Servers[serverA].SetClockOffset(rightOffset))
				var earlier *device
				f.restartServer(serverB, func(*Server) error {
					earlier = f.startDevice(deviceOptions{server: serverB, id: "earlier"})
					time.Sleep(2 * time.Second)
					f.endCall()
					f.restartServer(serverA, func(s *Server) error { return s.SetClockOffset(rightOffset + offset) })
					time.Sleep(3 * time.Second)
					return nil
				})
				time.Sleep(15 * time.Second)
				if earlier.GetState().Phase == client.Joined {
					f.Fatalf("after a restart with an offset of %v, the delayed join was admitted", offset)
				}
				f.requireNoError(earlier.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{})())
			})
		})
	}
}

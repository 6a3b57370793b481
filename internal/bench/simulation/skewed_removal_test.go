package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// serverB is down while a moderator on serverA ends the call, 2 s after one join was requested and 2 s before another.
func TestCallEndOfAPeerWithAWrongClockIsOrderedAgainstDelayedJoins(t *testing.T) {
	for _, offset := range []time.Duration{0, -4 * time.Second, 3 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				f.requireNoError(f.Servers[serverA].SetClockOffset(f.Servers[serverB].wallOffset + offset))
				var earlier, later *device
				f.restartServer(serverB, func(*Server) error {
					earlier = f.startDevice(deviceOptions{server: serverB, id: "earlier"})
					time.Sleep(2 * time.Second)
					f.endCall()
					time.Sleep(2 * time.Second)
					later = f.startDevice(deviceOptions{server: serverB, id: "later"})
					time.Sleep(2 * time.Second)
					return nil
				})
				f.waitUntil(15*time.Second, earlier.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
				f.waitUntil(15*time.Second, f.verifyCall(later))
			})
		})
	}
}

// One server starts with a wrong clock, which is corrected before serverB enters the room for two delayed joins.
func TestClockThatIsCorrectedAfterTheStartMisordersNoDelayedJoin(t *testing.T) {
	for _, server := range []int{serverA, serverB} {
		for _, offset := range []time.Duration{-time.Minute, -5 * time.Second, time.Minute} {
			t.Run(fmt.Sprint("server ", server, ", ", offset), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					f.requireNoError(f.Servers[1-server].SetClockOffset(0))
					f.restartServer(server, func(s *Server) error { return s.SetClockOffset(offset) })
					time.Sleep(4 * time.Second)
					f.requireNoError(f.Servers[server].SetClockOffset(0))
					f.Network.Cut("earlier", f.Servers[serverB].Name)
					f.Network.Cut("later", f.Servers[serverB].Name)
					earlier := f.startDevice(deviceOptions{server: serverB, id: "earlier"})
					time.Sleep(2 * time.Second)
					f.endCall()
					time.Sleep(2 * time.Second)
					later := f.startDevice(deviceOptions{server: serverB, id: "later"})
					time.Sleep(2 * time.Second)
					f.Network.HealAll()
					f.waitUntil(15*time.Second, earlier.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
					f.waitUntil(15*time.Second, f.verifyCall(later))
				})
			})
		}
	}
}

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

// All clocks are right at the end of the call. serverA then restarts with a wrong one, while serverB is down.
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

// The edge holds the Join through the election, which must not date its request after the end of the call.
func TestJoinThatAnEdgeHeldUndoesNoCallEnd(t *testing.T) {
	for crashDelay := time.Second; crashDelay < 4*time.Second; crashDelay += 500 * time.Millisecond {
		t.Run(crashDelay.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes {
					f.Network.Cut("delayed", node.Name)
				}
				delayed := f.startDevice(deviceOptions{nodeIndex: 2, id: "delayed"})
				time.Sleep(200 * time.Millisecond)
				f.endCall()
				time.Sleep(crashDelay)
				f.nodes[0].Crash()
				f.Network.HealAll()
				f.waitUntil(15*time.Second, delayed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
			})
		})
	}
}

func TestJoinDuringARebootFollowsAnEarlierCallEnd(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.endCall()
		var waiting *device
		f.restartServer(serverA, func(*Server) error {
			time.Sleep(time.Second)
			waiting = f.startDevice(deviceOptions{server: serverA, id: "waiting"})
			time.Sleep(time.Minute)
			return nil
		})
		f.waitUntil(15*time.Second, f.verifyCall(waiting))
	})
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P4, P6: the reporter has the only copy of the removal, and a device that a moderator removed must not rejoin by itself.
func TestLostRemovalThatADeviceSawPreventsTheRejoin(t *testing.T) {
	t.Parallel()
	recoveries := map[string]func(*Server) error{
		"snapshot": restoreFirstCopy,
		"wipe":     (*Server).WipeData,
		"wipe with a long outage": func(s *Server) error {
			time.Sleep(limits.LeaseDelay)
			return s.WipeData()
		},
	}
	for name, changeDisk := range recoveries {
		for _, isReporterFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, isReporterFirst=%t", name, isReporterFirst), func(t *testing.T) {
				simulateRoom(t, 3, func(f *fixture) {
					removed, reporter, b := f.join(serverA, "removed"), f.join(serverA, "reporter"), f.join(serverB, "b")
					f.waitUntil(10*time.Second, f.verifyCall(removed, reporter, b))
					f.cutServer(serverA)
					f.requireNoError(f.Servers[serverA].CopyData(0))
					removed.disconnect()
					_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "removed")})
					f.requireNoError(err)
					time.Sleep(time.Second)
					reporter.disconnect()
					f.restartServer(serverA, changeDisk)
					first := removed
					if isReporterFirst {
						first = reporter
					}
					for _, name := range []string{first.hostName, f.Servers[serverB].Name, f.Servers[serverC].Name} {
						f.Network.Heal(name, f.Servers[serverA].Name)
					}
					time.Sleep(4 * time.Second)
					f.Network.HealAll()
					f.waitUntil(5*time.Second, removed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
					f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(reporter, b))
				})
			})
		}
	}
}

// P6: only the SDK's rejoin context shows that the kick preceded the lost join.
func TestEarlierKickPreventsNoRejoinOfALostJoin(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, limits.LeaseDelay} {
		t.Run(outage.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "other")
				f.join(serverB, "a").hangUp()
				_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "a")})
				f.requireNoError(err)
				time.Sleep(2 * time.Second)
				f.cutServer(serverB)
				f.requireNoError(f.Servers[serverB].CopyData(0))
				a := f.startSecondTab()
				lostID := a.GetMembershipID()
				f.restartServer(serverB, func(s *Server) error { time.Sleep(outage); return restoreFirstCopy(s) })
				f.Network.HealAll()
				time.Sleep(30 * time.Second)
				if state, isKept := a.GetState(), a.GetMembershipID() == lostID; isKept != (outage == 0) || state.Phase != client.Joined {
					f.Errorf("after an outage of %v the device has the state %+v and isKept is %t, expected a new membership only after a long one", outage, state, isKept)
				}
			})
		})
	}
}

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

//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// TestDelayedJoinDoesNotFollowANewerOneThatHasEnded, with a wall clock that steps back. The case "no step" passes.
func TestDelayedJoinUndoesNoHangUpAfterAClockStep(t *testing.T) {
	for name, offsets := range map[string]struct{ device, server time.Duration }{
		"no step": {},
		"device":  {device: -time.Minute},
		"server":  {server: -time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				home := f.Servers[serverB]
				f.Network.Cut("a", home.Name)
				first := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(time.Second)
				f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "second-tab", wallOffset: offsets.device}).waitJoined().hangUp()
				f.requireNoError(home.SetClockOffset(home.wallOffset + offsets.server))
				f.Network.Heal("a", home.Name)
				time.Sleep(15 * time.Second)
				if first.GetState().Phase == client.Joined {
					f.Fatalf("%s: the delayed join was admitted, expected REPLACED", name)
				}
				f.requireNoError(first.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REPLACED, client.Denial{})())
			})
		})
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runClockStepCases delays one tab's join while a second tab joins and hangs up, and a wall clock steps back. It calls
// afterHangUp before the delayed join arrives.
func runClockStepCases(t *testing.T, afterHangUp func(*fixture)) {
	for name, offsets := range map[string]struct{ device, server time.Duration }{
		"no step": {},
		"device":  {device: -time.Minute},
		"server":  {server: -time.Minute},
		"both":    {device: -time.Minute, server: -time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				home := f.Servers[serverB]
				f.Network.Cut("a", home.Name)
				first := f.startDevice(deviceOptions{server: serverB, id: "a"})
				time.Sleep(time.Second)
				f.startDevice(deviceOptions{server: serverB, id: "a", hostName: "second-tab", wallOffset: offsets.device}).waitJoined().hangUp()
				f.requireNoError(home.SetClockOffset(home.wallOffset + offsets.server))
				afterHangUp(f)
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

func TestDelayedJoinUndoesNoHangUpAfterAClockStep(t *testing.T) {
	runClockStepCases(t, func(*fixture) {})
}

func TestJoinRightAfterAHangUpIsAdmittedAfterAClockStep(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		home := f.Servers[serverB]
		for index, hostName := range []string{"first-tab", "second-tab", "third-tab"} {
			f.startDevice(deviceOptions{server: serverB, id: "a", hostName: hostName, wallOffset: -time.Duration(index) * time.Minute}).waitJoined().hangUp()
			f.requireNoError(home.SetClockOffset(home.wallOffset - time.Minute))
		}
	})
}

func TestDelayedJoinUndoesNoHangUpAfterAClockStepAndARestart(t *testing.T) {
	runClockStepCases(t, func(f *fixture) { f.restartServer(serverB, nil) })
}

// The application restarts during the outage with another wall clock, and its join arrives only after a further crash.
func TestJoinDuringARebootReplacesAnEarlierOne(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		home := f.Servers[serverB]
		f.join(serverB, "restarted").host.PowerOff()
		f.Network.Cut("second-instance", home.Name)
		var second *device
		f.restartServer(serverB, func(*Server) error {
			time.Sleep(time.Second)
			second = f.startDevice(deviceOptions{server: serverB, id: "restarted", hostName: "second-instance", wallOffset: -5 * time.Minute})
			time.Sleep(10 * time.Second)
			return nil
		})
		time.Sleep(2 * time.Second)
		home.Crash()
		time.Sleep(time.Second)
		f.requireNoError(home.Start())
		f.Network.HealAll()
		f.waitUntil(20*time.Second, second.verifyResumed)
	})
}

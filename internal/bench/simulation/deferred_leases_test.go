package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// P2: a lease fires only in an adopted room, and a large server needs 8 s to adopt all of them.
func TestLeaseInADeferredRoomFiresInTime(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, silence := range []time.Duration{13 * time.Second, limits.LeaseDelay + 3*time.Second} {
		t.Run(silence.String(), func(t *testing.T) {
			simulateNodesWith(t, Options{AdoptionDelay: 8 * time.Second}, func(f *nodeFixture) {
				// No device is on the leader, so no resume needs the room.
				f.devices[0].host.PowerOff()
				time.Sleep(limits.MaxSilence)
				getStayDuration := f.startVanishingDevice(1, "vanished")
				if silence > limits.LeaseDelay {
					// The loss of a node extends the lease by limits.LossCredit.
					time.Sleep(time.Second)
					f.nodes[2].CutPower()
					time.Sleep(4 * time.Second)
					f.requireNoError(f.nodes[2].Start())
					silence -= 5 * time.Second
				}
				time.Sleep(silence)
				f.nodes[0].CutPower()
				f.requireStayWithinLimits("vanished", getStayDuration())
			})
		})
	}
}

// The user's other devices are in a room that the new leader has yet to adopt, or to load.
func TestDeviceLimitCountsTheRoomsThatANewLeaderLacks(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]Options{"deferred": {AdoptionDelay: 8 * time.Second}, "loading": {LoadDuration: 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			simulateNodesWith(t, options, func(f *nodeFixture) {
				f.devices[0].hangUp()
				startDevice := func(id string) *device {
					return f.startDevice(deviceOptions{nodeIndex: 1, user: "many", id: id, isListener: true})
				}
				for index := range config.NewDefault().Limits.MaxDevicesPerUser - 1 {
					startDevice(fmt.Sprint("device", index)).waitJoined()
					time.Sleep(200 * time.Millisecond)
				}
				f.nodes[0].CutPower()
				time.Sleep(2 * time.Second)
				created, err := (&lostBranch{nodeFixture: f}).newRooms(f.nodes[1], creatorName).CreateRoom(f.Context(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
				f.requireNoError(err)
				f.roomID = created.RoomId
				startDevice("last").waitJoined()
				excess := startDevice("excess")
				time.Sleep(time.Second)
				if state := excess.GetState(); state.Phase == client.Joined || state.Err == nil {
					f.Errorf("the device beyond max_devices_per_user has the state %+v, expected a refusal", state)
				}
			})
		})
	}
}

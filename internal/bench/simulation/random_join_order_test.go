package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// joinOrderRun delays joins around a decision, while wall clocks step and servers restart.
type joinOrderRun struct {
	*nodeFixture
	random *rand.Rand
}

// No error of a clock admits a join that a later decision has overtaken, or refuses a later join.
func TestJoinOrderSchedules(t *testing.T) {
	t.Parallel()
	const runsPerSeed = 4
	for seed := *firstSeed * runsPerSeed; seed < (*firstSeed+*seedCount)*runsPerSeed; seed++ {
		t.Run(fmt.Sprintf("run=%d", seed), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				(&joinOrderRun{nodeFixture: f, random: rand.New(rand.NewPCG(uint64(seed), 0))}).run()
			})
		})
	}
}

func (r *joinOrderRun) drawClockError() time.Duration {
	scale := []time.Duration{time.Millisecond, 5 * time.Second, 4 * time.Minute}[r.random.IntN(3)]
	return time.Duration((2*r.random.Float64() - 1) * float64(scale))
}

func (r *joinOrderRun) stepClocks() {
	for _, server := range r.Servers {
		for _, node := range server.Nodes {
			if r.random.IntN(2) == 0 {
				r.requireNoError(node.SetClockOffset(r.drawClockError()))
			}
		}
	}
}

// startDelayedDevice returns a device whose Join cannot reach its server until the network heals.
func (r *joinOrderRun) startDelayedDevice(home int, user, id, hostName string) *device {
	for _, node := range r.Servers[home].Nodes {
		r.Network.Cut(hostName, node.Name)
	}
	return r.startDevice(deviceOptions{server: home, user: user, id: id, hostName: hostName, wallOffset: r.drawClockError()})
}

// interruptServer restarts the process or the machine of a server. That of serverA is a failover.
func (r *joinOrderRun) interruptServer(server int) {
	target := r.Servers[server]
	if server == serverA {
		target = r.findLeaderNode()
	}
	isReboot := r.random.IntN(3) == 0
	r.Logf("stop %s, isReboot=%t", target.Name, isReboot)
	if isReboot {
		target.CutPower()
	} else {
		target.Crash()
	}
	time.Sleep(time.Duration(r.random.IntN(15_000)) * time.Millisecond)
	r.stepClocks()
	r.requireNoError(target.Start())
	time.Sleep(2 * maxFailoverDuration)
}

// decide makes a random decision about the device "delayed" of the user "delayed", and returns the reason that ends its join.
func (r *joinOrderRun) decide(home int) (reason pb.LeaveReason) {
	rooms, userID := r.newRoomClient(serverA, creatorName), r.formatUserID(home, "delayed")
	removal := &pb.RemoveFromCallRequest{RoomId: r.roomID, UserId: userID}
	var err error
	switch reason = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL; r.random.IntN(6) {
	case 0:
		r.endCall()
		reason = pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case 1:
		_, err = rooms.KickUser(r.Context(), &pb.KickUserRequest{RoomId: r.roomID, UserId: userID})
		reason = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case 2:
		r.startDevice(deviceOptions{server: home, id: "delayed", hostName: "second-tab", wallOffset: r.drawClockError()}).waitJoined().hangUp()
		reason = pb.LeaveReason_LEAVE_REASON_REPLACED
	case 3:
		removal.DeviceId = "delayed"
		_, err = r.newRoomClient(home, "delayed").RemoveFromCall(r.Context(), removal)
	default:
		removal.DeviceId = []string{"", "delayed"}[r.random.IntN(2)]
		_, err = rooms.RemoveFromCall(r.Context(), removal)
	}
	r.requireNoError(err)
	return reason
}

func (r *joinOrderRun) run() {
	home := r.random.IntN(len(r.Servers))
	_, err := r.newRoomClient(home, "delayed").JoinRoom(r.Context(), &pb.JoinRoomRequest{RoomId: r.roomID})
	r.requireNoError(err)
	r.stepClocks()
	earlier := r.startDelayedDevice(home, "delayed", "delayed", "first-tab")
	time.Sleep(time.Duration(200+r.random.IntN(5000)) * time.Millisecond)
	if home != serverA && r.random.IntN(2) == 0 {
		r.cutServer(home)
		time.Sleep(5 * time.Second)
	}
	r.stepClocks()
	expected := r.decide(home)
	r.Logf("home=%d, expected=%v", home, expected)
	time.Sleep(200 * time.Millisecond) // A server that is cut off dates the decision late by a network delay.
	later := r.startDelayedDevice(home, "delayed", "later", "later")
	for range r.random.IntN(3) {
		r.interruptServer([]int{serverA, home}[r.random.IntN(2)])
	}
	r.stepClocks()
	r.Network.HealAll()
	time.Sleep(25 * time.Second)
	if state := earlier.GetState(); state.Phase != client.Ended || state.Reason != expected {
		r.Errorf("the earlier join has the state %+v, expected the end reason %v", state, expected)
	}
	if state := later.GetState(); state.Phase != client.Joined {
		r.Errorf("the later join has the state %+v, expected it to be admitted", state)
	}
}

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P8: home has lost its disk, so its Welcome cannot name late, which is down. In the end the device reaches only late.
func TestDeviceFailsOverToANodeThatItsWelcomeLacked(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{5}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		nodes := f.Servers[serverA].Nodes
		home, late := nodes[1], nodes[2]
		f.createRoom()
		late.CutPower()
		home.CutPower()
		f.requireNoError(errors.Join(home.WipeData(), home.Start(), home.WaitUntilReady(10*time.Second)))
		member := f.startDevice(deviceOptions{nodeIndex: 1, id: "member"}).waitJoined()
		f.requireNoError(errors.Join(late.Start(), late.WaitUntilReady(10*time.Second)))
		time.Sleep(limits.KeepAliveInterval + time.Second)
		for _, node := range nodes {
			if node != late {
				f.Network.Cut(member.hostName, node.Name)
			}
		}
		home.CutPower()
		time.Sleep(limits.MaxSilence)
		f.requireNoError(member.verifyResumed())
		f.requireSameMembership(member)
	})
}

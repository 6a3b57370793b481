package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P2 for the silent device. P6 for the distant one, which can reach the nodes only 5 s after their return.
func TestDevicesDropOnlyASilentMemberWithinTheAllowanceOfABareMajority(t *testing.T) {
	t.Parallel()
	for name, lostIndexes := range map[string][]int{"two nodes are lost": {2, 0}, "all nodes are lost": {2, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				silent, observer := f.join(serverA, "silent"), f.devices[1]
				distant := f.startDevice(deviceOptions{nodeIndex: 2, id: "distant", latency: 450 * time.Millisecond}).waitJoined()
				time.Sleep(limits.ConvergenceTimeout)
				silent.host.PowerOff()
				for _, index := range lostIndexes {
					f.nodes[index].CutPower()
				}
				for _, node := range f.nodes {
					f.Network.Cut(distant.hostName, node.Name)
				}
				time.Sleep(time.Minute)
				for _, index := range lostIndexes[1:] {
					f.requireNoError(f.nodes[index].Start())
				}
				time.AfterFunc(limits.ResumeGrace, f.Network.HealAll)
				live := []*device{f.devices[0], f.devices[2], distant}
				verifyLiveMembers := func() error {
					for _, member := range live {
						if roster := observer.listRoster(); !slices.Contains(roster, member.id) {
							return fmt.Errorf("the roster %v lacks the live device %s", roster, member.id)
						}
					}
					return nil
				}
				f.requireThroughout(limits.ConvergenceTimeout, verifyLiveMembers)
				f.requireNoError(observer.verifyResumed())
				if slices.Contains(observer.listRoster(), silent.id) {
					f.Error("a device lists a member that has been silent for 70 s")
				}
				f.requireThroughout(limits.LeaseDelay, verifyLiveMembers)
				f.requireSameMembership(live...)
			})
		})
	}
}

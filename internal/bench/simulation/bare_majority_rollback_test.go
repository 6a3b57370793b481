package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/test/slow"
)

// P4: only a server of the room has evidence of the rollback.
func TestRolledBackBareMajorityWithoutMirrorsResumesNoDepartedDevice(t *testing.T) {
	slow.SkipIfShort(t)
	const peerReplica = 3
	for name, test := range map[string]struct{ latency, healDelay time.Duration }{
		"distant replica": {latency: 490 * time.Millisecond},
		"late replica":    {latency: defaultRoundTrip / 2, healDelay: limits.ConvergenceTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, Options{ServerCount: 4, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				f.createRoom()
				absent, b, nodes := f.join(serverA, "absent"), f.join(peerReplica, "b"), f.Servers[serverA].Nodes
				time.Sleep(5 * time.Second)
				for _, node := range nodes {
					f.requireNoError(node.CopyData(0))
				}
				mirrors := f.Servers[serverB:peerReplica]
				for _, mirror := range mirrors {
					mirror.CutPower()
				}
				f.join(serverA, "leaver").hangUp()
				f.waitUntil(10*time.Second, f.verifyCall(absent, b))
				departedID := absent.GetMembershipID()
				for _, node := range nodes {
					f.Network.Cut(node.Name, f.Servers[peerReplica].Name)
					f.Network.Cut(node.Name, absent.hostName)
				}
				time.Sleep(30 * time.Second)
				for _, node := range nodes {
					node.CutPower()
					f.requireNoError(restoreFirstCopy(node))
					f.Network.SetConditions(node.Name, f.Servers[peerReplica].Name, memnet.Conditions{Latency: test.latency})
					f.Network.Heal(node.Name, absent.hostName)
				}
				f.requireNoError(nodes[0].Start())
				f.requireNoError(nodes[1].Start())
				time.Sleep(test.healDelay)
				f.Network.HealAll()
				time.Sleep(15*time.Second - test.healDelay)
				for _, mirror := range mirrors {
					f.requireNoError(mirror.Start())
				}
				f.waitUntil(30*time.Second, f.verifyCall(absent, b))
				if absent.GetMembershipID() == departedID {
					f.Error("the membership whose lease had fired was resumed")
				}
			})
		})
	}
}

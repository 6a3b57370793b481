//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// P8: the device receives nothing from any node, but its keep-alives arrive until its node is lost.
func TestDeviceThatCannotReceiveKeepsItsMembershipThroughANodeLoss(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		blocked := f.devices[1]
		for _, node := range f.nodes {
			f.Network.CutOneWay(node.Name, blocked.hostName)
		}
		time.Sleep(time.Second)
		f.nodes[1].CutPower()
		time.Sleep(30 * time.Second)
		f.Network.HealAll()
		time.Sleep(10 * time.Second)
		f.requireSameMembership(blocked)
	})
}

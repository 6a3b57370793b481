//go:build knownissues

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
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

// P3: the outage is far shorter than limits.EntryTTL, but no renewal of the crash loop before it was full.
func TestShortOutageAfterACrashLoopHidesNoLiveMember(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		b := f.join(serverB, "b")
		for index := range 8 {
			f.join(serverA, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverA, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
		}
		f.restartServer(serverA, func(*Server) error { time.Sleep(10 * time.Second); return nil })
		time.Sleep(limits.ConvergenceTimeout)
		if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("b removed the live device %d times, expected 0", count)
		}
	})
}

package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/test/slow"
)

// P2: the device's 30 s end within the series.
func TestLongSeriesOfFailoversExtendsNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second) })
}

// P2: the other server is connected only through a third one.
func TestLongSeriesOfFailoversExtendsNoLeaseBehindARelay(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			f.Network.Cut(node.Name, f.Servers[serverB].Name)
		}
		time.Sleep(limits.ConvergenceTimeout)
		f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second)
	})
}

// P2, P6: the devices of every node and of the other server lose the silent member once and in time, and no live one.
func TestRandomFailoverSeriesHideOnlyASilentMember(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for index := range 2 * *seedCount {
		seed, isRelayed := *firstSeed+index/2, index%2 == 1
		t.Run(fmt.Sprintf("seed=%d,is_relayed=%t", seed, isRelayed), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				silence := 9*time.Second + time.Duration(random.Int64N(int64(10*time.Second)))
				vanished := f.joinNode(random.IntN(len(f.nodes)), "vanished")
				if isRelayed {
					for _, node := range f.nodes {
						f.Network.Cut(node.Name, f.Servers[serverB].Name)
					}
					time.Sleep(limits.ConvergenceTimeout)
				}
				vanished.host.PowerOff()
				requireRemovals := func() {
					for _, member := range f.devices {
						if added, removed := member.countChanges(client.MemberAdded, "vanished"), member.countChanges(client.MemberRemoved, "vanished"); added != 1 || removed != 1 {
							f.Errorf("device %s has added the silent member %d times and removed it %d times, expected once each", member.id, added, removed)
						}
					}
				}
				defer time.AfterFunc(limits.MaxSilence, requireRemovals).Stop()
				f.runFailoverSeries(silence, limits.MaxSilence+time.Second-silence)
				f.Network.HealAll()
				f.waitUntil(20*time.Second, f.verifyCall(f.devices...))
				requireRemovals()
				f.requireSameMembership(f.devices...)
				for _, member := range f.devices[1:] {
					if count := member.countChanges(client.MemberRemoved, f.devices[0].id); count != 0 {
						f.Errorf("device %s has removed a live member %d times", member.id, count)
					}
				}
			})
		})
	}
}

// P3: a member that was hidden, and has resumed before any leader fired its lease, returns to every roster.
func TestLapsedMemberThatResumesIsShownAgain(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		frozen := f.joinNode(1, "frozen")
		frozen.host.Pause()
		defer time.AfterFunc(limits.MaxSilence-time.Second, frozen.host.Resume).Stop()
		f.runFailoverSeries(limits.LeaseDelay-3*time.Second, 18*time.Second)
		f.Network.HealAll()
		f.waitUntil(20*time.Second, f.verifyCall(append(f.devices, frozen)...))
		if count := f.devices[3].countChanges(client.MemberRemoved, "frozen"); count != 1 {
			f.Errorf("the other server has removed the member %d times, expected once", count)
		}
	})
}

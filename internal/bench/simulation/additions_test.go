package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// P3: the leave is in a batch that the lost leader has not committed.
func TestJoinerAfterAFailoverGetsNoLeaver(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		leaver := f.join(serverB, "leaver")
		for _, node := range f.nodes {
			f.Network.SetConditions(node.Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 100 * time.Millisecond})
		}
		time.Sleep(time.Second)
		var repairs []func()
		for _, node := range f.nodes {
			repairs = append(repairs, node.BeginDiskFault(DiskFault{SyncDelay: 8 * time.Second}))
		}
		f.startDevice(deviceOptions{id: "first"}) // Its commit stalls, so the leave waits in the next batch.
		time.Sleep(200 * time.Millisecond)
		f.runUntilCleanup(func(ctx context.Context) { _, _ = leaver.Leave(ctx) }) // The receipt waits for the stalled mirror.
		var joiners []*device
		for index := range 14 {
			joiners = append(joiners, f.startDevice(deviceOptions{nodeIndex: 1 + index%2, id: fmt.Sprint("joiner", index)}))
			time.Sleep(500 * time.Millisecond)
		}
		f.findLeaderNode().Crash()
		for _, repair := range repairs {
			repair()
		}
		time.Sleep(limits.ConvergenceTimeout)
		for _, joiner := range joiners {
			f.requireNoError(joiner.verifyResumed())
			if joiner.countChanges(client.MemberAdded, leaver.id) > 0 {
				f.Fatalf("device %s added a member over 7 s after its leave", joiner.id)
			}
		}
	})
}

// P3: either roster would do. Server C needs over 10 s for the dead server's history.
func TestServerThatEntersAfterACrashAgreesOnTheRoster(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.cutServer(serverC) // It would otherwise mirror the whole history.
		b := f.join(serverB, "b")
		f.churnDevices(serverA, 3000)
		f.join(serverA, "a")
		time.Sleep(limits.ConvergenceTimeout)
		f.Servers[serverA].CutPower()
		f.degradeLinks(serverC, slowLink)
		f.Network.HealAll()
		c := f.join(serverC, "c")
		time.Sleep(limits.ConvergenceTimeout)
		if !slices.Equal(b.listRoster(), c.listRoster()) {
			f.Errorf("the rosters disagree 10 s after the entry: %v and %v", b.listRoster(), c.listRoster())
		}
	})
}

// P3: the two servers are connected from the heal on.
func TestStreamJustAfterAHealListsNoLeaver(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		leaver := f.join(serverB, "leaver")
		f.waitUntil(5*time.Second, f.verifyCall(f.join(serverA, "a"), leaver))
		f.cutServer(serverB)
		leaver.hangUp()
		time.Sleep(6 * time.Second)
		f.Network.HealAll()
		if slices.Contains(f.listWatchedDevices(serverA), "leaver") {
			f.Error("the new stream lists the leaver")
		}
	})
}

//go:build knownissues

package simulation

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// P1, P3, P6: the server may send one packet a second for each device.
func TestDevicesResumeInTimeAfterADiskLossUnderAPacketLimit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := slices.Concat(f.joinPairs(150)...)
		if !*omitsTrigger {
			f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = 200
		}
		f.restartServer(serverA, (*Server).WipeData)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(limits.ConvergenceTimeout))
		time.Sleep(limits.ConvergenceTimeout)
		listed := f.listWatchedDevices(serverA)
		time.Sleep(time.Minute)
		f.requireSameMembership(members...)
		if len(listed) != len(members) {
			f.Errorf("10 s after the start, the rosters had %d of the %d live members", len(listed), len(members))
		}
	})
}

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
		if !*omitsTrigger {
			f.findLeaderNode().Crash()
		}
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
		if !*omitsTrigger {
			f.churnDevices(serverA, 3000)
		}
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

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

// P6: the device of server A resumes within the grace period, but after the start of server B.
func TestRestartJustAfterAPeersRestartDropsNoLiveMember(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		time.Sleep(limits.GracePeriod)
		a.disconnect()
		f.Servers[serverA].Terminate()
		f.requireNoError(f.Servers[serverA].Start())
		f.requireNoError(f.Servers[serverA].WaitUntilReady(limits.ConvergenceTimeout))
		time.Sleep(100 * time.Millisecond)
		f.Servers[serverB].Terminate()
		f.requireNoError(f.Servers[serverB].Start())
		time.Sleep(4 * time.Second)
		f.Network.HealAll()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b))
		f.requireSameMembership(a, b)
		if b.countChanges(client.MemberRemoved, a.id) > 0 {
			f.Error("device b has removed the live member")
		}
	})
}

// P2, P3: the device of server A never returns, and server A records no leave for it.
func TestAbsentMemberOfAPeerIsNeitherAddedNorKeptAfterARestart(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		time.Sleep(limits.GracePeriod)
		a.disconnect()
		for _, server := range []int{serverA, serverB} {
			f.Servers[server].Terminate()
			f.requireNoError(f.Servers[server].Start())
			f.requireNoError(f.Servers[server].WaitUntilReady(limits.ConvergenceTimeout))
		}
		joiner := f.join(serverB, "joiner")
		f.Servers[serverA].CutPower()
		time.Sleep(limits.GracePeriod)
		if joiner.countChanges(client.MemberAdded, a.id) > 0 || slices.Contains(b.listRoster(), a.id) {
			f.Errorf("the joiner has added the absent member %d times, and device b has %v", joiner.countChanges(client.MemberAdded, a.id), b.listRoster())
		}
	})
}

// P3: the only copy of a fired lease is lost with the disk, and the late resumes of another call extend the grace period beyond 10 s.
func TestJoinerInALongGracePeriodGetsNoMemberWhoseLeaveIsLost(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		others, home := slices.Concat(f.joinPairs(90)...), f.Servers[serverA]
		f.createRoom()
		leaver := f.join(serverA, "leaver")
		time.Sleep(limits.GracePeriod)
		f.requireNoError(home.CopyData(0))
		leaver.host.PowerOff()
		time.Sleep(limits.MaxSilence)
		for _, other := range others {
			f.Network.Cut(other.hostName, home.Name)
		}
		f.restartServer(serverA, restoreFirstCopy)
		joiner := f.startDevice(deviceOptions{id: "joiner"})
		time.Sleep(limits.ResumeGrace)
		f.Network.HealAll()
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.requireNoError(joiner.verifyResumed())
		if joiner.countChanges(client.MemberAdded, leaver.id) > 0 {
			f.Error("the joiner has added the member whose lease had fired")
		}
	})
}

// P3: the joiner meets the link that follows the heal.
func TestJoinerJustAfterAHealGetsNoLeaver(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b, leaver := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverB, "leaver")
		f.waitUntil(5*time.Second, f.verifyCall(a, b, leaver))
		f.cutServer(serverB)
		leaver.hangUp()
		time.Sleep(6 * time.Second)
		f.Network.HealAll()
		joiner := f.join(serverA, "joiner")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, joiner))
		if joiner.countChanges(client.MemberAdded, leaver.id) > 0 {
			f.Error("the joiner has added the leaver")
		}
	})
}

// P3, P5: a joiner gets the local members at once, and agrees with its server on the others in time.
func TestJoinerAgreesWithItsServerOnAnUnreachablePeer(t *testing.T) {
	faults := map[string]func(*fixture){
		"cut": func(f *fixture) { f.cutServer(serverB) },
		"slow link": func(f *fixture) {
			// The renewals on a new link are dated a whole round trip early.
			f.cutServer(serverB)
			time.Sleep(limits.LinkTimeout + time.Second)
			f.degradeLinks(serverB, memnet.Conditions{Latency: 1400 * time.Millisecond})
			f.Network.HealAll()
			time.Sleep(limits.ConvergenceTimeout + limits.RosterFreshness)
			f.degradeLinks(serverB, memnet.Conditions{Latency: 3 * time.Second})
		},
		"hung disk": func(f *fixture) {
			f.Servers[serverB].SetSyncDelay(40 * time.Second)
			f.startDevice(deviceOptions{server: serverB, id: "writer"})
		},
	}
	for name, beginFault := range faults {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				f.waitUntil(5*time.Second, f.verifyCall(a, b))
				beginFault(f)
				time.Sleep(15 * time.Second)
				joiner := f.startDevice(deviceOptions{id: "joiner", latency: 450 * time.Millisecond}).waitJoined()
				joinedAt := time.Now()
				f.waitUntil(2*time.Second, func() error { return verifyMedia([]*device{a}, []*device{joiner}) })
				time.Sleep(limits.ConvergenceTimeout - time.Since(joinedAt))
				if listed, watched := joiner.listRoster(), f.listWatchedDevices(serverA); !slices.Contains(listed, b.id) || !slices.Contains(watched, b.id) {
					f.Errorf("the joiner has %v and a new stream has %v, expected device b in both", listed, watched)
				}
				f.Servers[serverB].SetSyncDelay(0)
			})
		})
	}
}

// P3: the leaves wait behind the updates of another call.
func TestJoinerBehindAThinLinkGetsNoLeaver(t *testing.T) {
	for _, bytesPerSecond := range []int{4000, 8000, 16000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				log := &additionLog{fixture: f, leftAt: map[string]time.Time{}}
				f.join(serverA, "a")
				var updaters []*device
				for index := range 100 {
					updaters = append(updaters, f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("updater", index), isListener: true}).waitJoined())
				}
				f.createRoom()
				a, witness := f.join(serverA, "resident"), f.startDevice(deviceOptions{server: serverB, id: "witness", onChange: log.recordRemoval}).waitJoined()
				var leavers []*device
				for index := range 8 {
					leavers = append(leavers, f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("leaver", index), isListener: true}).waitJoined())
				}
				time.Sleep(time.Second)
				f.degradeLinks(serverB, memnet.Conditions{Latency: 20 * time.Millisecond, BytesPerSecond: bytesPerSecond})
				for index := range 32 {
					for _, updater := range updaters {
						f.runUntilCleanup(func(ctx context.Context) {
							_, _ = updater.Update(ctx, false, fmt.Appendf(nil, "%0*d", limits.MaxApplicationDataSize, index))
						}) // A later one may replace it.
					}
					time.Sleep(500 * time.Millisecond)
					if index%4 == 0 {
						f.runUntilCleanup(func(ctx context.Context) { _, _ = leavers[index/4].Leave(ctx) }) // The receipt waits for the mirror.
					}
					log.startReader(deviceOptions{id: fmt.Sprint("joiner", index), isListener: true})
				}
				f.degradeLinks(serverB, memnet.Conditions{Latency: 20 * time.Millisecond})
				f.waitUntil(limits.ConvergenceTimeout, func() error { return verifyMedia([]*device{witness}, []*device{a}) })
			})
		})
	}
}

// P3: the joiner's allowance runs from its request, however long the server needs to answer.
func TestSlowJoinAgreesWithItsServerOnACutOffPeer(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(5*time.Second, f.verifyCall(a, b))
		f.cutServer(serverB)
		time.Sleep(8 * time.Second)
		f.Servers[serverA].SetSyncDelay(3500 * time.Millisecond)
		joiner := f.startDevice(deviceOptions{id: "joiner"})
		time.Sleep(time.Second)
		f.Servers[serverA].SetSyncDelay(0)
		time.Sleep(limits.ConvergenceTimeout - time.Second)
		if listed := joiner.listRoster(); !slices.Contains(listed, b.id) {
			f.Errorf("the joiner has %v, expected device b too", listed)
		}
	})
}

// P3: the leader asks a joiner to move after its first keep-alive, which begins no allowance.
func TestMovedJoinerAgreesWithItsServerOnACutOffPeer(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		f.Network.Cut(f.Servers[serverB].Name, f.Servers[serverC].Name)
		f.cutFromNodes(f.Servers[serverB])
		time.Sleep(limits.ConvergenceTimeout)
		leader := f.findLeaderNode()
		connectionCount := f.readMetric(leader, connectionsMetric)
		joiner := f.startDevice(deviceOptions{nodeIndex: slices.Index(f.nodes, leader), id: "joiner"})
		time.Sleep(limits.ConvergenceTimeout)
		if f.readMetric(leader, connectionsMetric) > connectionCount {
			f.Fatal("the joiner is still on the leader")
		}
		if listed := joiner.listRoster(); !slices.Contains(listed, "b") {
			f.Errorf("the joiner has %v, expected device b too", listed)
		}
	})
}

// P3: each renewal of server B is outdated by its own commit, but its leaves arrive as soon as they are recorded.
func TestJoinerAgreesWithItsServerOnAPeerWithSlowCommits(t *testing.T) {
	for syncDelay := 3 * time.Second; syncDelay <= 6*time.Second; syncDelay += time.Second {
		for joinDelay := 2 * syncDelay; joinDelay < 3*syncDelay; joinDelay += 1500 * time.Millisecond {
			t.Run(fmt.Sprint(syncDelay, "/", joinDelay), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					log := &additionLog{fixture: f, leftAt: map[string]time.Time{}}
					a, b := f.join(serverA, "a"), f.startDevice(deviceOptions{server: serverB, id: "b", onChange: log.recordRemoval}).waitJoined()
					leaver := f.join(serverB, "leaver")
					f.waitUntil(5*time.Second, f.verifyCall(a, b, leaver))
					f.Servers[serverB].SetSyncDelay(syncDelay)
					f.runUntilCleanup(func(ctx context.Context) { _, _ = leaver.Leave(ctx) }) // The receipt waits for the slow disk.
					var joiner *device
					for elapsed := time.Duration(0); elapsed < joinDelay+limits.ConvergenceTimeout; elapsed += 500 * time.Millisecond {
						f.runUntilCleanup(func(ctx context.Context) { _, _ = a.Update(ctx, true, fmt.Append(nil, elapsed)) }) // Server B commits each. A later one may replace it.
						if elapsed == joinDelay {
							joiner = log.startReader(deviceOptions{id: "joiner"})
						}
						time.Sleep(500 * time.Millisecond)
					}
					if listed := joiner.listRoster(); !slices.Contains(listed, b.id) {
						f.Errorf("the joiner has %v and device a has %v, expected device b in both", listed, a.listRoster())
					}
					f.Servers[serverB].SetSyncDelay(0)
				})
			})
		}
	}
}

// P3: a reconnection without a fault begins no allowance. The members are due at 5 s, which leaves the rest for packet loss.
func TestReconnectedJoinerAgreesWithItsServerOnACutOffPeer(t *testing.T) {
	// The first connection ends before its snapshot, or at one of these times.
	for _, lossDelay := range []time.Duration{0, time.Second, 3500 * time.Millisecond, 4500 * time.Millisecond} {
		t.Run(lossDelay.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				f.waitUntil(5*time.Second, f.verifyCall(a, b))
				f.cutServer(serverB)
				time.Sleep(limits.KeyValidity)
				requestedAt := time.Now()
				if lossDelay == 0 {
					f.Servers[serverA].SetSyncDelay(2500 * time.Millisecond)
					lossDelay = 2 * time.Second
				}
				joiner := f.startDevice(deviceOptions{id: "joiner"})
				time.Sleep(lossDelay)
				f.Servers[serverA].SetSyncDelay(0)
				joiner.host.Crash()
				time.Sleep(6500*time.Millisecond - time.Since(requestedAt))
				if listed := joiner.listRoster(); !slices.Contains(listed, b.id) {
					f.Errorf("the joiner has %v, expected device b too", listed)
				}
			})
		})
	}
}

//go:build knownissues

package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/server"
)

// verifyListing fails the test unless the server of reader lists member within limits.ConvergenceTimeout from now (P3).
func (f *fixture) verifyListing(reader, member *device) {
	startedAt := time.Now()
	f.waitUntil(time.Minute, func() error {
		if roster, err := f.readRoster(reader); !slices.Contains(roster, member.id) {
			return errors.Join(err, errors.New("the roster lacks the member"))
		}
		return nil
	})
	if delay := time.Since(startedAt); delay > limits.ConvergenceTimeout {
		f.Errorf("the member was listed %v after the start", delay)
	}
}

func TestServersThatRebootBesideADeadMirrorServe(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.waitUntil(5*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")))
		time.Sleep(limits.GracePeriod)
		f.stopServers(serverA, serverC)
		if !*omitsTrigger {
			f.restartServer(serverB, nil)
		}
		f.bootServers(serverA)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Minute))
	})
}

// P5, P6.
func TestRepeatedlyPausedServerServesBetweenItsPauses(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")))
		if *omitsTrigger {
			f.Servers[serverB].CutPower()
			time.Sleep(limits.ConvergenceTimeout)
		}
		for range 3 {
			f.requireNoError(f.Servers[serverA].Pause())
			f.Servers[serverB].CutPower()
			time.Sleep(4 * time.Second)
			f.requireNoError(f.Servers[serverA].Resume())
			time.Sleep(time.Second)
			if f.Servers[serverA].WaitUntilReady(4*time.Second) == nil {
				return
			}
		}
		f.Error("the server was not ready in three runs of 5 s")
	})
}

// Only mirror C has the last join of server A, which therefore starts a second run when that mirror returns.
func TestServerThatReplaysALateMirrorServesRostersInTime(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, absent := f.join(serverA, "a"), f.join(serverA, "absent")
		time.Sleep(limits.GracePeriod)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.cutServer(serverB)
		f.join(serverA, "lost")
		f.Servers[serverC].Crash()
		f.Network.HealAll()
		absent.disconnect()
		f.restartServer(serverA, restoreFirstCopy)
		if !*omitsTrigger {
			defer time.AfterFunc(5*time.Second, func() { f.bootServers(serverC) }).Stop()
		}
		f.verifyListing(a, a)
	})
}

func TestServersThatStartTogetherListEachOthersMembersInTime(t *testing.T) {
	simulateRoom(t, 4, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(5*time.Second, f.verifyCall(a, b))
		f.degradeLinks(serverD, memnet.Conditions{Latency: 2 * time.Second})
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 450 * time.Millisecond})
		time.Sleep(limits.ConvergenceTimeout)
		f.Servers[serverA].CutPower()
		if !*omitsTrigger {
			f.Servers[serverB].Crash()
			f.bootServers(serverB)
		}
		f.bootServers(serverA)
		f.verifyListing(a, b)
	})
}

// P6: server B returns with its kick, and with the only copy of the join that followed it. The others fetch that join slowly.
func TestJoinThatReturnsLongAfterItsKickHidesNoMember(t *testing.T) {
	simulateMemberRoom(t, 3, func(f *fixture) {
		setHistoryRate := func(bytesPerSecond int) {
			for _, index := range []int{serverA, serverC} {
				f.Servers[index].SetReplicationRate(bytesPerSecond, federation.LaneHistory)
			}
		}
		if !*omitsTrigger {
			f.Servers[serverB].editOptions = func(*server.Options) {
				setHistoryRate(1)
				time.AfterFunc(limits.ConvergenceTimeout, func() { setHistoryRate(0) })
			}
		}
		verifyLateExclusion(f, serverB, "kick")
	})
}

// P6, P8: three of the five nodes stay up, but the votes of the two that reboot arrive before that of the distant third.
func TestVotesOfRebootedNodesShortenNoLease(t *testing.T) {
	simulate(t, Options{ServerCount: 2, NodeCounts: []int{5}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		f.join(serverB, "b")
		time.Sleep(limits.GracePeriod)
		nodes := slices.Clone(f.Servers[serverA].Nodes)
		leaderIndex := slices.IndexFunc(nodes, func(node *Server) bool { return node.isLeader(f.Context()) })
		nodes[0], nodes[leaderIndex] = nodes[leaderIndex], nodes[0]
		for _, node := range nodes[:4] {
			f.Network.SetConditions(node.Name, nodes[4].Name, memnet.Conditions{Latency: 100 * time.Millisecond})
		}
		offline := f.join(serverA, "offline")
		for _, node := range nodes {
			f.Network.Cut(node.Name, offline.hostName)
		}
		for _, node := range nodes[:2] {
			node.CutPower()
		}
		time.Sleep(70 * time.Millisecond)
		if !*omitsTrigger {
			f.requireNoError(errors.Join(nodes[0].Start(), nodes[1].Start()))
		}
		time.Sleep(12 * time.Second)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireSameMembership(offline)
	})
}

package simulation

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// The limits of P6 and P2, from a device's last keep-alive.
const minStayDuration, maxStayDuration = 15 * time.Second, 30 * time.Second

func (f *nodeFixture) findLeaderNode() *Server {
	f.Helper()
	index := slices.IndexFunc(f.nodes, func(node *Server) bool { return node.isLeader(f.Context()) })
	if index < 0 {
		f.Fatal("no node leads")
	}
	return f.nodes[index]
}

func (f *nodeFixture) restartLeader() {
	f.Helper()
	leader := f.findLeaderNode()
	leader.Crash()
	f.requireNoError(leader.Start())
}

func (f *nodeFixture) pauseNodes(duration time.Duration, nodes ...*Server) {
	for _, node := range nodes {
		f.requireNoError(node.Pause())
	}
	time.Sleep(duration)
	for _, node := range nodes {
		f.requireNoError(node.Resume())
	}
}

// startVanishingDevice joins a device whose Join is its last keep-alive. The result returns how long serverB listed it.
func (f *nodeFixture) startVanishingDevice(nodeIndex int, id string) (getStayDuration func() time.Duration) {
	f.joinNode(nodeIndex, id).host.PowerOff()
	vanishedAt, stayDuration := time.Now(), make(chan time.Duration, 1)
	var watcher sync.WaitGroup
	f.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for f.devices[3].countChanges(client.MemberRemoved, id) == 0 && f.Context().Err() == nil && time.Since(vanishedAt) < 2*maxStayDuration {
			time.Sleep(50 * time.Millisecond)
		}
		stayDuration <- time.Since(vanishedAt)
	})
	return func() time.Duration { return <-stayDuration }
}

func (f *nodeFixture) requireStayWithinLimits(id string, stayDuration time.Duration) {
	f.Helper()
	if stayDuration < minStayDuration || stayDuration > maxStayDuration {
		f.Errorf("device %s stayed for %v after its last keep-alive, expected %v to %v", id, stayDuration, minStayDuration, maxStayDuration)
	}
}

// P2, P8: a leader that keeps its term through a stall has been one lost node, and the server has not been down.
func TestShortStallOfTheLeaderBeginsNoGracePeriod(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		getStayDuration := f.startVanishingDevice(1, "vanished")
		time.Sleep(limits.LeaseDelay - 500*time.Millisecond)
		// One follower's clock stops with it, so the other cannot be elected.
		f.requireNoError(f.nodes[0].Pause())
		f.pauseNodes(1200*time.Millisecond, f.nodes[1])
		f.requireNoError(f.nodes[0].Resume())
		time.Sleep(time.Second)
		if f.findLeaderNode() != f.nodes[0] {
			f.Fatal("the stall ended the leader's term")
		}
		time.Sleep(7 * time.Second)
		f.restartLeader()
		f.requireStayWithinLimits("vanished", getStayDuration())
	})
}

// P2, P6, P8: the grace period of an outage ends on time, and the leases that run in it go on.
func TestFailoversContinueAGracePeriod(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		const outageDuration = 2500 * time.Millisecond
		getOverdueStay := f.startVanishingDevice(1, "overdue")
		time.Sleep(limits.LeaseDelay - 2*time.Second)
		f.pauseNodes(outageDuration, f.nodes...)
		time.Sleep(time.Second)
		getEarlyStay := f.startVanishingDevice(1, "early")
		time.Sleep(6 * time.Second)
		getLateStay := f.startVanishingDevice(1, "late")
		for range 4 {
			f.restartLeader()
			time.Sleep(7 * time.Second)
		}
		graceEndAge := limits.LeaseDelay - 2*time.Second + outageDuration + limits.GracePeriod
		if stayDuration := getOverdueStay(); stayDuration < graceEndAge || stayDuration > graceEndAge+maxFailoverDuration {
			f.Errorf("the overdue device stayed for %v, expected %v and at most one failover", stayDuration, graceEndAge)
		}
		f.requireStayWithinLimits("early", getEarlyStay())
		f.requireStayWithinLimits("late", getLateStay())
		f.waitUntil(time.Second, f.verifyCall(f.devices...))
		f.requireSameMembership(f.devices...)
	})
}

// P6: only the lost leader had the device's connection, and its renewals were partial.
func TestFailoverInAGracePeriodShortensNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.startVanishingDevice(1, "overdue")
		time.Sleep(limits.LeaseDelay - 2*time.Second)
		f.pauseNodes(2500*time.Millisecond, f.nodes...)
		time.Sleep(7 * time.Second)
		getStayDuration := f.startVanishingDevice(slices.Index(f.nodes, f.findLeaderNode()), "vanished")
		f.restartLeader()
		f.requireStayWithinLimits("vanished", getStayDuration())
	})
}

// P4, P6: the next leader gives no key to a membership that has not resumed since the server's start, and still waits for it.
func TestFailoverAfterARestartKeepsMembershipsUnresumed(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		late, missing, others := f.devices[0], f.devices[1], f.devices[2:]
		late.host.Pause()
		missing.host.PowerOff()
		for _, node := range f.nodes {
			node.Crash()
		}
		for _, node := range f.nodes {
			f.requireNoError(node.Start())
		}
		time.Sleep(4 * time.Second)
		f.restartLeader()
		time.Sleep(4 * time.Second)
		late.host.Resume()
		f.waitUntil(limits.GracePeriod+limits.LossCredit-7*time.Second, f.verifyCall(append(slices.Clone(others), late)...))
		f.requireSameMembership(append(slices.Clone(others), late)...)
	})
}

// After a cut, TCP's backoff keeps the open connections silent for longer than new ones.
func TestShortCutOfAFollowerClosesNoConnection(t *testing.T) {
	t.Parallel()
	// The shorter cut ends before the nodes dial again. In the longer one the edge's stream ends, and the leader misses its close.
	for _, cutDuration := range []time.Duration{200 * time.Millisecond, 1150 * time.Millisecond} {
		t.Run(cutDuration.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				var connectionCount atomic.Int64
				countConnection := func(opened net.Conn) net.Conn {
					connectionCount.Add(1)
					return opened
				}
				members := slices.Clone(f.devices)
				for index := range 8 {
					members = append(members, f.startDevice(deviceOptions{nodeIndex: 1, id: fmt.Sprint("observer", index), wrapConnection: countConnection}).waitJoined())
				}
				connectionCount.Store(0)
				leader, follower := f.nodes[0].Name, f.nodes[1].Name
				for cutIndex := range 10 {
					time.Sleep(3030 * time.Millisecond)
					f.Network.Cut(leader, follower)
					time.Sleep(cutDuration)
					f.Network.SetConditions(leader, follower, memnet.Conditions{Latency: 2*time.Second - cutDuration})
					f.Network.HealAll()
					// Each new stream is slower, and so dates the same keep-alive earlier than the previous one did.
					f.Network.SetConditions(leader, follower, memnet.Conditions{Latency: maxNodeLatency + time.Duration(cutIndex+1)*time.Millisecond})
				}
				f.requireMediaDuringRotations(5*time.Second, members...)
				if count := connectionCount.Load(); count > 0 {
					f.Errorf("the devices of the follower opened %d connections, expected 0", count)
				}
			})
		})
	}
}

// discardingConnection loses what is written while isDiscarding is set.
type discardingConnection struct {
	net.Conn
	isDiscarding *atomic.Bool
}

func (c discardingConnection) Write(data []byte) (int, error) {
	if c.isDiscarding.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// P3, P4: the device gets confirmations until just before its lease fires, and the disk then loses that leave.
func TestConfirmationsProveNoLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		var isDiscarding atomic.Bool
		b := f.join(serverB, "b")
		unheard := f.startDevice(deviceOptions{id: "unheard", wrapConnection: func(opened net.Conn) net.Conn {
			return discardingConnection{opened, &isDiscarding}
		}}).waitJoined()
		joinedAt, departedID := time.Now(), unheard.GetMembershipID()
		isDiscarding.Store(true)
		for time.Since(joinedAt) < limits.LeaseDelay-3*time.Second {
			visitor := f.join(serverB, fmt.Sprint("visitor", time.Now().UnixMilli()))
			time.Sleep(time.Second)
			visitor.hangUp()
		}
		f.cutServer(serverA)
		unheard.disconnect()
		time.Sleep(5 * time.Second)
		if _, leaveCounts := f.countCallEvents(); leaveCounts["unheard"] != 1 {
			f.Fatalf("the device has %d leaves, expected 1", leaveCounts["unheard"])
		}
		isDiscarding.Store(false)
		f.restartServer(serverA, (*Server).WipeData)
		f.healAndRequireRejoin(unheard, departedID, b)
	})
}

// P6: the reply to a late keep-alive dates the previous one, which is too old to prove the lease.
func TestLateKeepAliveProvesItsLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := []*device{f.startDevice(deviceOptions{id: "late", isListener: true}).waitJoined(), f.join(serverB, "b")}
		members[0].host.Pause()
		time.Sleep(14 * time.Second)
		members[0].host.Resume()
		time.Sleep(time.Second)
		f.Servers[serverA].CutPower()
		time.Sleep(8 * time.Second)
		f.requireNoError(errors.Join(f.Servers[serverA].WipeData(), f.Servers[serverA].Start()))
		f.waitUntil(10*time.Second, func() error { return errors.Join(members[0].verifyResumed(), f.verifyRosters(members...)) })
		f.requireSameMembership(members...)
	})
}

// P3, P5: the two nodes first wait 8 s for the third.
func TestBareMajorityServesWithinTheAllowance(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			node.CutPower()
		}
		time.Sleep(limits.KeyValidity + 2*time.Second)
		f.requireNoError(errors.Join(f.nodes[1].Start(), f.nodes[2].Start()))
		f.waitUntil(10*time.Second, verifyDevices(f.devices...))
		f.requireSameMembership(f.devices...)
	})
}

// P3, P5: the same, while a mirror that is also a peer is down.
func TestBareMajorityServesWithinTheAllowanceWithoutAPeer(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.requireStartOfABareMajority(serverB) })
}

// P3, P5: TestBareMajorityServesWithinTheAllowance, while both mirrors are down and another server could relay.
func TestBareMajorityServesWithinTheAllowanceWithoutMirrors(t *testing.T) {
	simulate(t, Options{ServerCount: 4, NodeCounts: []int{3}}, func(f *fixture) {
		(&nodeFixture{fixture: f, nodes: f.Servers[serverA].Nodes}).requireStartOfABareMajority(serverB, serverC)
	})
}

// P3, P5: the wait for the peer overlaps that for the mirrors.
func TestBareMajorityServesWithinTheAllowanceWithoutMirrorsAndAPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 4, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
		(&nodeFixture{fixture: f, nodes: f.Servers[serverA].Nodes}).requireStartOfABareMajority(serverB, serverC)
	})
}

func (f *nodeFixture) requireStartOfABareMajority(stoppedServers ...int) {
	for _, server := range stoppedServers {
		f.Servers[server].CutPower()
	}
	for _, node := range f.nodes {
		node.Crash()
	}
	time.Sleep(limits.KeyValidity + 2*time.Second)
	f.requireNoError(errors.Join(f.nodes[1].Start(), f.nodes[2].Start()))
	f.requireNoError(f.nodes[1].WaitUntilReady(10 * time.Second))
}

// P2, P6: the former leader is back before the election with the longest log, but without the leases.
func TestRestartedLeaderYieldsToANodeWithTheLeases(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		getStayDuration := f.startVanishingDevice(0, "vanished")
		time.Sleep(time.Second)
		for _, follower := range f.nodes[1:] {
			f.Network.Cut(f.nodes[0].Name, follower.Name)
		}
		f.startDevice(deviceOptions{id: "joiner"})
		time.Sleep(100 * time.Millisecond)
		f.nodes[0].CutPower()
		f.Network.HealAll()
		f.requireNoError(f.nodes[0].Start())
		f.requireStayWithinLimits("vanished", getStayDuration())
	})
}

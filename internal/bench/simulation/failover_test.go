package simulation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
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

// simulateSlowAdoption runs test on a server whose next leader adopts no room in the background for 8 s.
func simulateSlowAdoption(t *testing.T, test func(*nodeFixture)) {
	simulateNodesWith(t, Options{AdoptionDelay: 8 * time.Second}, func(f *nodeFixture) {
		time.Sleep(limits.GracePeriod + limits.LossCredit - limits.ResumeGrace) // A leader defers no room if it inherits a grace period.
		test(f)
	})
}

func TestConfirmationsResumeWithinOneSecondWhileRoomsAreDeferred(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		countResumptions := func() int { return strings.Count(f.log.format(), "confirmations have resumed") }
		expectedCount := countResumptions() + 2
		f.nodes[0].CutPower()
		f.waitUntil(time.Second, func() error {
			if countResumptions() < expectedCount {
				return errors.New("an edge has no confirmation of the new leader")
			}
			return nil
		})
		f.waitUntil(3*time.Second, f.devices[0].verifyResumed)
		f.requireThroughout(2*limits.LeaseDelay, verifyDevices(f.devices[1:]...))
		f.requireNoError(verifyDevices(f.devices...)())
		f.requireSameMembership(f.devices...)
	})
}

func TestJoinDoesNotWaitForTheBackgroundAdoption(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(1500*time.Millisecond, joiner.verifyResumed)
		f.waitUntil(time.Second, verifyDevices(joiner, f.devices[1], f.devices[2], f.devices[3]))
	})
}

func TestDormantSessionIsToldOfItsRemoval(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		time.Sleep(time.Second)
		request := &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "a1")}
		_, err := f.newNodeServices(2, f.issueToken(serverA, creatorName)).Rooms.RemoveFromCall(f.Context(), request)
		f.requireNoError(err)
		f.waitUntil(time.Second, f.devices[1].verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
	})
}

func TestLeaveOnAPeerDuringTheElectionReachesADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		f.devices[3].hangUp()
		f.waitUntil(2*time.Second, func() error {
			if len(f.devices[1].listRoster()) != 3 {
				return errors.New("the roster of a1 still lists b")
			}
			return nil
		})
	})
}

// P1, P3: the request itself adopts the room, whose own entries are shown only by the next finalisation.
func TestGetRosterOfADeferredRoomListsEveryMember(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		// No device is on the leader, so no resume adopts the room.
		f.devices[0].hangUp()
		time.Sleep(5 * time.Second)
		f.nodes[0].CutPower()
		time.Sleep(1500 * time.Millisecond) // The read then waits for no peer.
		roster, err := f.newNodeServices(2, f.issueToken(serverA, creatorName)).Rooms.GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
		f.requireNoError(err)
		if expectedCount := len(f.devices) - 1; len(roster.Entries) != expectedCount {
			t.Errorf("GetRoster has %d entries after the failover, expected %d", len(roster.Entries), expectedCount)
		}
	})
}

// The join needs the peer's summary of the room, which the peer's next leader has deferred too.
func TestJoinDoesNotWaitForTheBackgroundAdoptionOfAPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3, 3}, RoundTrip: defaultRoundTrip, AdoptionDelay: 8 * time.Second}, func(f *fixture) {
		f.createRoom()
		members := []*device{f.startDevice(deviceOptions{nodeIndex: 1, id: "a"}).waitJoined(), f.startDevice(deviceOptions{server: serverB, nodeIndex: 1, id: "b"}).waitJoined()}
		f.waitUntil(2*time.Second, f.verifyCall(members...))
		time.Sleep(limits.GracePeriod + 5*time.Second) // A leader defers no room if it inherits a grace period.
		f.Servers[serverA].Nodes[0].CutPower()
		f.Servers[serverB].Nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(2*time.Second, joiner.verifyResumed)
		f.waitUntil(time.Second, verifyDevices(append(members, joiner)...))
	})
}

// The edge's replica of the room is older than any from which it writes a snapshot, until the early answer confirms it.
func TestLateResumeGetsItsRosterInADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		resuming := f.devices[0]
		for _, node := range f.nodes {
			f.Network.Cut(resuming.hostName, node.Name)
		}
		f.nodes[0].CutPower()
		time.Sleep(limits.RosterFreshness)
		f.Network.HealAll()
		f.waitUntil(2500*time.Millisecond, resuming.verifyResumed)
		f.waitUntil(3*time.Second, verifyDevices(f.devices...))
		f.requireSameMembership(f.devices...)
	})
}

// P2: an entry expires only in an adopted room.
func TestEntryOfALostServerExpiresInTimeInADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.devices[0].hangUp() // No device is on the leader, so no resume needs the room.
		f.Servers[serverB].CutPower()
		time.Sleep(limits.EntryTTL - 3*time.Second)
		f.nodes[0].CutPower()
		f.waitUntil(4*time.Second, func() error {
			if slices.Contains(f.devices[1].listRoster(), "b") {
				return errors.New("the roster of a1 still lists b")
			}
			return nil
		})
	})
}

// P8: the senders rotate just as the leader is lost.
func TestLargeCallWithOneLeaveMissesNoFrameInAFailover(t *testing.T) {
	slow.SkipIfShort(t)
	simulateScenarioFile(t, `{"seed": 1, "duration_s": 35, "servers": {"count": 2, "node_counts": [3]},
		"call_groups": [{"count": 1, "devices": 132, "servers": [0, 1], "phases": [
			{"at_s": 0, "action": "join", "over_s": 2}, {"at_s": 14, "action": "leave", "count": 1}]}],
		"faults": [{"at_s": 20, "kind": "kill", "servers": [0], "node": "leader", "for_s": 5}]}`)
}

// simulateLeaderPauses pauses the leaders of two servers ten times, each time before a successor's links would be up.
func simulateLeaderPauses(t *testing.T, duration, period scenario.Seconds) {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 50, "servers": {"count": 3, "node_counts": [3, 5]}, "network": {"round_trip_ms": 400},
		"call_groups": [{"count": 4, "devices": 6, "servers": [0, 1, 2], "frames_per_s": 2,
			"phases": [{"at_s": 0, "action": "join", "over_s": 3}, {"at_s": 15, "action": "churn", "mean_stay_s": 30, "over_s": 25}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for index := range 10 {
		s.Faults = append(s.Faults, scenario.Fault{At: 15 + period*scenario.Seconds(index), For: duration, Kind: scenario.FaultPause, Servers: []int{0, 1}, Node: scenario.NodeLeader})
	}
	simulateScenario(t, s)
}

// P1, P5, P8.
func TestRepeatedShortPausesOfLeadersDelayNothing(t *testing.T) {
	slow.SkipIfShort(t)
	simulateLeaderPauses(t, 1.5, 2)
}

// P8: the join has waited for a mirror under the lost leader.
func TestFailoverDoesNotRestartTheWaitOfAJoinForAMirror(t *testing.T) {
	for _, crashDelay := range []time.Duration{3 * time.Second, 5 * time.Second, 5900 * time.Millisecond} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes {
					for _, peer := range f.Servers[serverB:] {
						f.Network.Cut(node.Name, peer.Name)
					}
				}
				requestedAt, joiner := time.Now(), f.startDevice(deviceOptions{nodeIndex: 1, id: "joiner"})
				time.Sleep(crashDelay)
				f.nodes[0].Crash()
				joiner.waitJoined()
				if elapsed := time.Since(requestedAt); elapsed > 10*time.Second {
					f.Errorf("the join took %v, expected at most 10s", elapsed)
				}
			})
		})
	}
}

// P8: the deadline of the join's receipt falls into the second election.
func TestSeriesOfFailoversDoesNotRestartTheWaitOfAJoinForAMirror(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			for _, peer := range f.Servers[serverB:] {
				f.Network.Cut(node.Name, peer.Name)
			}
		}
		requestedAt, joiner := time.Now(), f.startDevice(deviceOptions{nodeIndex: 1, id: "joiner"})
		for _, crashDelay := range []time.Duration{3 * time.Second, 9200 * time.Millisecond} {
			time.Sleep(time.Until(requestedAt.Add(crashDelay)))
			f.restartLeader()
		}
		ctx, cancel := context.WithTimeout(f.Context(), 30*time.Second)
		defer cancel()
		_, err := joiner.WaitJoined(ctx)
		f.requireNoError(err)
		// The limit allows 4 s for the last failover, so only another wait for a mirror exceeds it.
		if elapsed := time.Since(requestedAt); elapsed > 13200*time.Millisecond {
			f.Errorf("the join took %v, expected at most 13.2s", elapsed)
		}
	})
}

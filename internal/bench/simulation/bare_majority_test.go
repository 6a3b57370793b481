package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// P2 for the silent device. P6 for the distant one, which can reach the nodes only 5 s after their return.
func TestDevicesDropOnlyASilentMemberWithinTheAllowanceOfABareMajority(t *testing.T) {
	t.Parallel()
	for name, lostIndexes := range map[string][]int{"two nodes are lost": {2, 0}, "all nodes are lost": {2, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				silent, observer := f.join(serverA, "silent"), f.devices[1]
				distant := f.startDevice(deviceOptions{nodeIndex: 2, id: "distant", latency: 450 * time.Millisecond}).waitJoined()
				time.Sleep(limits.ConvergenceTimeout)
				silent.host.PowerOff()
				for _, index := range lostIndexes {
					f.nodes[index].CutPower()
				}
				for _, node := range f.nodes {
					f.Network.Cut(distant.hostName, node.Name)
				}
				time.Sleep(time.Minute)
				for _, index := range lostIndexes[1:] {
					f.requireNoError(f.nodes[index].Start())
				}
				time.AfterFunc(limits.ResumeGrace, f.Network.HealAll)
				live := []*device{f.devices[0], f.devices[2], distant}
				verifyLiveMembers := func() error {
					for _, member := range live {
						if roster := observer.listRoster(); !slices.Contains(roster, member.id) {
							return fmt.Errorf("the roster %v lacks the live device %s", roster, member.id)
						}
					}
					return nil
				}
				f.requireThroughout(limits.ConvergenceTimeout, verifyLiveMembers)
				f.requireNoError(observer.verifyResumed())
				if slices.Contains(observer.listRoster(), silent.id) {
					f.Error("a device lists a member that has been silent for 70 s")
				}
				f.requireThroughout(limits.LeaseDelay, verifyLiveMembers)
				f.requireSameMembership(live...)
			})
		})
	}
}

// P3, P5: the leader starts 8 s after the majority's return, and each call has a device that never resumes.
func TestSilentMemberDelaysNoCallBeyondTheAllowanceOfABareMajority(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("server_count=%d", serverCount), func(t *testing.T) {
			simulateScenarioFile(t, fmt.Sprintf(`{"seed": 1, "duration_s": 65, "servers": {"count": %[1]d, "node_counts": [3]}, "network": {"round_trip_ms": 40},
				"call_groups": [{"count": 2, "devices": 12, "servers_per_call": %[1]d, "phases": [
					{"at_s": 0, "action": "join"}, {"at_s": 10, "action": "vanish", "count": 1, "servers": [0]}]}],
				"faults": [{"at_s": 12, "kind": "kill", "servers": [0], "node": "follower", "for_s": 50},
					{"at_s": 12.5, "kind": "kill", "servers": [0], "node": "leader", "for_s": 20}]}`, serverCount))
		})
	}
}

// P3, P5: one of the two nodes has kept running, so they wait 8 s for the third. The waits for a mirror and a peer overlap that.
func TestBareMajorityWithARunningNodeServesWithinTheAllowance(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*Server) error{"dead mirror": func(s *Server) error { s.CutPower(); return nil }, "paused mirror": (*Server).Pause} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				f.requireNoError(stop(f.Servers[serverB]))
				f.nodes[0].CutPower()
				f.nodes[2].CutPower()
				time.Sleep(16 * time.Second)
				f.requireNoError(f.nodes[2].Start())
				f.requireNoError(f.nodes[1].WaitUntilReady(10 * time.Second))
			})
		})
	}
}

// P1: the early election precedes the return of the node that has the only copy of a ban.
func TestBareMajorityServesNothingWithoutTheBanOfANodeThatReturnsInTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		delay             time.Duration
		hasSecondElection bool
	}{
		"2.6s": {delay: 2600 * time.Millisecond}, "6s": {delay: 6 * time.Second}, "7.7s": {delay: 7700 * time.Millisecond},
		"4.7s after a second start": {delay: 4700 * time.Millisecond, hasSecondElection: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				holder, rolledBack, lagging, userID := f.nodes[0], f.nodes[1], f.nodes[2], f.formatUserID(serverA, "banned")
				cutNode := func(node *Server, others ...*Server) {
					for _, other := range others {
						f.Network.Cut(node.Name, other.Name)
					}
				}
				cutNode(lagging, holder, rolledBack)
				for _, node := range f.nodes {
					cutNode(node, f.Servers[serverB:]...)
				}
				time.Sleep(10 * time.Second)
				f.requireNoError(rolledBack.CopyData(0))
				_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
				f.requireNoError(err)
				time.Sleep(time.Second)
				holder.CutPower()
				rolledBack.CutPower()
				f.Network.HealAll()
				f.requireNoError(errors.Join(rolledBack.RestoreData(0), rolledBack.Start()))
				if test.hasSecondElection {
					time.Sleep(4 * time.Second)
					lagging.Crash()
					f.requireNoError(lagging.Start())
				}
				if rolledBack.WaitUntilReady(test.delay-pollInterval) == nil || lagging.WaitUntilReady(pollInterval) == nil {
					f.Fatal("the server is ready before the node's return")
				}
				f.requireNoError(holder.Start())
				f.requireNoError(lagging.WaitUntilReady(limits.ConvergenceTimeout - test.delay))
				f.requireNoError(f.verifyBan(serverA, creatorName, userID)())
			})
		})
	}
}

// P5: the devices have had no lease for 20 s, so their resumes need the evidence of the markers or of a mirror.
func TestBareMajorityResumesDevicesWithinTheAllowance(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stop        func(*Server)
		deadMirrors []int
	}{"crash": {(*Server).Crash, []int{serverB, serverC}}, "power loss": {(*Server).CutPower, []int{serverB}}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, Options{ServerCount: 4, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				f.createRoom()
				verify := verifyDevices(f.join(serverA, "a"), f.join(serverA, "b"))
				time.Sleep(limits.ResumeGrace)
				nodes := f.Servers[serverA].Nodes
				for _, mirror := range test.deadMirrors {
					f.Servers[mirror].CutPower()
				}
				for _, node := range nodes {
					test.stop(node)
				}
				time.Sleep(limits.LeaseDelay)
				f.requireNoError(errors.Join(nodes[1].Start(), nodes[2].Start()))
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(verify())
			})
		})
	}
}

// P3: after a known loss, no roster is served until the silent member has its leave.
func TestRolledBackBareMajorityServesRostersWithinTheAllowance(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		silent := f.join(serverA, "silent")
		time.Sleep(time.Second)
		f.requireNoError(errors.Join(f.nodes[0].CopyData(0), f.nodes[1].CopyData(0)))
		f.join(serverA, "leaver").hangUp()
		silent.host.PowerOff()
		for _, node := range f.nodes {
			node.CutPower()
		}
		f.requireNoError(errors.Join(restoreFirstCopy(f.nodes[0]), restoreFirstCopy(f.nodes[1]), f.nodes[0].Start(), f.nodes[1].Start()))
		time.Sleep(limits.ConvergenceTimeout)
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		_, err := f.newRoomClient(serverA, creatorName).GetRoster(ctx, &pb.GetRosterRequest{RoomId: f.roomID})
		f.requireNoError(err)
	})
}

// P3, P8: a client that tries this node must not lose the time in which it would wait for an election.
func TestNodeOfAMinorityRefusesARequestAtOnce(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		f.nodes[1].CutPower()
		time.Sleep(limits.ConvergenceTimeout)
		startedAt := time.Now()
		admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: f.nodes[2].httpClient, Token: f.nodes[2].identity.Secrets.AdminToken}, f.nodes[2].URL)
		_, err := admin.ListRooms(f.Context(), &pb.ListRoomsRequest{})
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Since(startedAt) > time.Second {
			f.Errorf("the request returned %v after %v, expected UNAVAILABLE within 1s", err, time.Since(startedAt))
		}
	})
}

// P5: the first leader of the bare majority crashes before it serves, so that majority is over 10 s old at the next one's start.
func TestSilentMemberDelaysNoCallAfterASecondStartOfABareMajority(t *testing.T) {
	simulateScenarioFile(t, `{"seed": 1, "duration_s": 65, "servers": {"count": 3, "node_counts": [3]}, "network": {"round_trip_ms": 40},
		"call_groups": [{"count": 1, "devices": 12, "servers_per_call": 3, "phases": [
			{"at_s": 0, "action": "join"}, {"at_s": 10, "action": "vanish", "count": 1, "servers": [0]}]}],
		"faults": [{"at_s": 12, "kind": "kill", "servers": [0], "node": "follower", "for_s": 50},
			{"at_s": 12.5, "kind": "kill", "servers": [0], "node": "leader", "for_s": 5},
			{"at_s": 24, "kind": "kill", "servers": [0], "node": "follower", "for_s": 0.5}]}`)
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

var acceptLossCommand = regexp.MustCompile("`rollcall accept-loss ([^`]+)`")

// overrideWait runs the command that the server of node names while it waits for its mirrors.
func (f *fixture) overrideWait(node *Server) {
	f.Helper()
	admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: node.httpClient, Token: node.identity.Secrets.AdminToken}, node.URL)
	f.waitUntil(30*time.Second, func() error {
		status, err := admin.GetStatus(f.Context(), &pb.GetStatusRequest{})
		match := acceptLossCommand.FindStringSubmatch(status.GetUnreadyReason())
		if match == nil {
			return errors.Join(err, fmt.Errorf("the unready reason %q names no command", status.GetUnreadyReason()))
		}
		_, err = admin.AcceptLoss(f.Context(), &pb.AcceptLossRequest{ServerNames: strings.Fields(match[1])})
		return err
	})
}

// P1, P4: every mirror that the server reaches after its rollback has the suspension, or it waits.
func TestSnapshotLosesNoMirroredSuspension(t *testing.T) {
	for name, test := range map[string]struct {
		serverCount int
		// stale misses the suspension, and unreachable is down at the start.
		stale, unreachable []int
	}{
		"the only mirror":            {2, nil, []int{1}},
		"both mirrors":               {3, nil, []int{1, 2}},
		"both that have it":          {5, []int{1}, []int{2, 3}},
		"one of the two that has it": {5, []int{1}, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, test.serverCount, func(f *fixture) {
				home := f.Servers[serverA]
				time.Sleep(time.Second)
				f.requireNoError(home.CopyData(0))
				for _, server := range test.stale {
					f.Servers[server].CutPower()
				}
				f.suspendUser("suspended")
				home.CutPower()
				for _, server := range test.unreachable {
					f.Servers[server].CutPower()
				}
				for _, server := range test.stale {
					f.requireNoError(f.Servers[server].Start())
				}
				f.restartServer(serverA, restoreFirstCopy)
				f.waitUntil(10*time.Second, f.verifyWaitForMirror(test.unreachable[0]))
				f.requireThroughout(time.Minute, f.verifyWaitForMirror(test.unreachable[0]))
				for _, server := range test.unreachable {
					f.requireNoError(f.Servers[server].Start())
				}
				f.requireFirstDenialCount(1)
			})
		})
	}
}

// rollBackBesideIdleMirror rolls back A, and B, whose own log shows no loss. C has the only remaining copy of a suspension,
// and is down when A starts.
func (f *fixture) rollBackBesideIdleMirror(stopMirror func(*Server)) {
	home, mirror, others := f.Servers[serverA], f.Servers[serverB], f.Servers[serverC+1:]
	time.Sleep(5 * time.Second)
	f.requireNoError(home.CopyData(0))
	f.requireNoError(mirror.CopyData(0))
	for _, server := range others {
		server.Crash()
	}
	f.suspendUser("suspended")
	home.CutPower()
	for _, server := range others {
		f.requireNoError(server.Start())
	}
	stopMirror(mirror)
	f.requireNoError(restoreFirstCopy(mirror))
	f.requireNoError(mirror.Start())
	f.requireNoError(mirror.WaitUntilReady(20 * time.Second))
	f.Servers[serverC].Crash()
	f.restartServer(serverA, restoreFirstCopy)
	if home.WaitUntilReady(time.Minute) != nil {
		f.requireNoError(f.Servers[serverC].Start())
	}
	f.requireFirstDenialCount(1)
}

// P1, P4: a mirror's own recovery proves nothing about the copies that it holds.
func TestSnapshotOfAnIdleMirrorLosesNoSuspension(t *testing.T) {
	for _, serverCount := range []int{3, 5} {
		for name, stopMirror := range map[string]func(*Server){"reboot": (*Server).CutPower, "crash": (*Server).Crash} {
			t.Run(fmt.Sprint(serverCount, "/", name), func(t *testing.T) {
				simulateRoom(t, serverCount, func(f *fixture) { f.rollBackBesideIdleMirror(stopMirror) })
			})
		}
	}
}

// P6: the devices keep their memberships through the wait, however it ends.
func TestRebootWithoutMirrorsEndsNoMembership(t *testing.T) {
	for name, endWait := range map[string]func(*fixture){
		"a mirror returns":       func(f *fixture) { f.requireNoError(f.Servers[serverC].Start()) },
		"the operator overrides": func(f *fixture) { f.overrideWait(f.Servers[serverA]) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverA, "b")
				f.Servers[serverB].CutPower()
				f.Servers[serverC].Crash()
				f.restartServer(serverA, nil)
				f.waitUntil(3*time.Second, f.verifyWaitForMirror(serverB))
				f.requireThroughout(2*time.Minute, f.verifyWaitForMirror(serverB))
				endWait(f)
				f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b))
				f.requireThroughout(30*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

// P4: the marker shows a rollback that no mirror can show.
func TestRollbackWithoutARebootRevivesNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home, departed, b := f.Servers[serverA], f.join(serverA, "departed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(departed, b))
		f.cutServer(serverA)
		f.requireNoError(home.CopyData(0))
		departedID := departed.GetMembershipID()
		departed.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		home.Crash()
		f.requireNoError(restoreFirstCopy(home))
		f.requireNoError(home.Start())
		f.healAndRequireRejoin(departed, departedID, b)
	})
}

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

// P4: only a server of the room has evidence of the rollback.
func TestRolledBackBareMajorityWithoutMirrorsResumesNoDepartedDevice(t *testing.T) {
	slow.SkipIfShort(t)
	const peerReplica = 3
	for name, test := range map[string]struct{ latency, healDelay time.Duration }{
		"distant replica": {latency: 490 * time.Millisecond},
		"late replica":    {latency: defaultRoundTrip / 2, healDelay: limits.ConvergenceTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, Options{ServerCount: 4, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				f.createRoom()
				absent, b, nodes := f.join(serverA, "absent"), f.join(peerReplica, "b"), f.Servers[serverA].Nodes
				time.Sleep(5 * time.Second)
				for _, node := range nodes {
					f.requireNoError(node.CopyData(0))
				}
				mirrors := f.Servers[serverB:peerReplica]
				for _, mirror := range mirrors {
					mirror.CutPower()
				}
				f.join(serverA, "leaver").hangUp()
				f.waitUntil(10*time.Second, f.verifyCall(absent, b))
				departedID := absent.GetMembershipID()
				for _, node := range nodes {
					f.Network.Cut(node.Name, f.Servers[peerReplica].Name)
					f.Network.Cut(node.Name, absent.hostName)
				}
				time.Sleep(30 * time.Second)
				for _, node := range nodes {
					node.CutPower()
					f.requireNoError(restoreFirstCopy(node))
					f.Network.SetConditions(node.Name, f.Servers[peerReplica].Name, memnet.Conditions{Latency: test.latency})
					f.Network.Heal(node.Name, absent.hostName)
				}
				f.requireNoError(nodes[0].Start())
				f.requireNoError(nodes[1].Start())
				time.Sleep(test.healDelay)
				f.Network.HealAll()
				time.Sleep(15*time.Second - test.healDelay)
				for _, mirror := range mirrors {
					f.requireNoError(mirror.Start())
				}
				f.waitUntil(30*time.Second, f.verifyCall(absent, b))
				if absent.GetMembershipID() == departedID {
					f.Error("the membership whose lease had fired was resumed")
				}
			})
		})
	}
}

// P1, P6: the markers show that the disks are old, and only an unreachable mirror has the last join.
func TestNodesThatWereRolledBackWithoutARebootWaitForEveryMirror(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			f.requireNoError(node.CopyData(0))
		}
		f.Servers[serverC].Crash()
		joiner := f.joinNode(1, "joiner")
		f.Servers[serverB].Crash()
		for _, node := range f.nodes {
			node.Crash()
			f.requireNoError(node.RestoreData(0))
		}
		for _, server := range append(f.nodes[:len(f.nodes):len(f.nodes)], f.Servers[serverC]) {
			f.requireNoError(server.Start())
		}
		time.Sleep(9 * time.Second)
		rooms := f.newNodeServices(1, f.issueToken(serverA, creatorName)).Rooms
		if roster, err := rooms.GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID}); err == nil {
			t.Errorf("GetRoster returned %d entries while a mirror was down, expected a refusal", len(roster.Entries))
		}
		f.requireNoError(f.Servers[serverB].Start())
		f.waitUntil(30*time.Second, verifyDevices(append(f.devices, joiner)...))
	})
}

package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

const maxFailoverDuration = 4 * time.Second

// nodeFixture is a call with one device on each of the three nodes of serverA, whose first leads, and one on serverB.
type nodeFixture struct {
	*fixture
	nodes []*Server
	// devices are in the order of nodes, and the last is on serverB.
	devices []*device
}

func simulateNodes(t *testing.T, test func(*nodeFixture)) { simulateNodesWith(t, Options{}, test) }

// simulateNodesWith sets the servers and the round trip of options.
func simulateNodesWith(t *testing.T, options Options, test func(*nodeFixture)) {
	options.ServerCount, options.NodeCounts, options.RoundTrip = 3, []int{3}, defaultRoundTrip
	simulate(t, options, func(base *fixture) {
		f := &nodeFixture{fixture: base, nodes: base.Servers[serverA].Nodes}
		f.createRoom()
		for index := range f.nodes {
			f.devices = append(f.devices, f.joinNode(index, fmt.Sprint("a", index)))
		}
		f.devices = append(f.devices, f.join(serverB, "b"))
		f.waitUntil(2*time.Second, f.verifyCall(f.devices...))
		time.Sleep(limits.ResumeGrace)
		test(f)
	})
}

func (f *nodeFixture) joinNode(nodeIndex int, id string) *device {
	f.Helper()
	return f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: id}).waitJoined()
}

func (f *nodeFixture) cutFromNodes(node *Server) {
	for _, other := range f.nodes {
		f.Network.Cut(node.Name, other.Name)
	}
}

func verifyDevices(members ...*device) func() error {
	return func() error {
		for _, member := range members {
			if roster := member.listRoster(); len(roster) < len(members) {
				return fmt.Errorf("the roster of device %s is %v", member.id, roster)
			}
		}
		return verifyMedia(members, members)
	}
}

// requireMediaDuringRotations has devices join and leave on serverC, so that every sender needs new keys delivered.
func (f *nodeFixture) requireMediaDuringRotations(duration time.Duration, members ...*device) {
	f.Helper()
	for start := time.Now(); time.Since(start) < duration; {
		visitor := f.join(serverC, fmt.Sprint("visitor", time.Now().UnixMilli()))
		f.requireThroughout(time.Second, verifyDevices(members...))
		visitor.hangUp()
		f.requireThroughout(time.Second, verifyDevices(members...))
	}
}

func TestLossOfOneNodeIsUnnoticed(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	faults := map[string]func(*nodeFixture, *Server){
		"power loss": func(_ *nodeFixture, node *Server) { node.CutPower() },
		"crash":      func(_ *nodeFixture, node *Server) { node.Crash() },
		"pause":      func(f *nodeFixture, node *Server) { f.requireNoError(node.Pause()) },
		"cut":        (*nodeFixture).cutFromNodes,
		"full disk":  func(_ *nodeFixture, node *Server) { node.SetWriteError(syscall.ENOSPC) },
	}
	for name, injectFault := range faults {
		for nodeIndex, role := range []string{"leader", "follower"} {
			t.Run(name+" of a "+role, func(t *testing.T) {
				simulateNodes(t, func(f *nodeFixture) {
					injectFault(f, f.nodes[nodeIndex])
					startedAt := time.Now()
					joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
					others := slices.Delete(slices.Clone(f.devices), nodeIndex, nodeIndex+1)
					f.waitUntil(maxFailoverDuration, func() error { return errors.Join(verifyDevices(others...)(), joiner.verifyResumed()) })
					f.requireMediaDuringRotations(8*time.Second-time.Since(startedAt), others...)
					all := append(slices.Clone(f.devices), joiner)
					f.waitUntil(time.Second, verifyDevices(all...))
					f.requireMediaDuringRotations(limits.LeaseDelay, all...)

					f.Network.HealAll()
					f.nodes[nodeIndex].SetWriteError(nil)
					if f.requireNoError(f.nodes[nodeIndex].Resume()); f.nodes[nodeIndex].process.Load() == nil {
						f.requireNoError(f.nodes[nodeIndex].Start())
					}
					f.requireMediaDuringRotations(5*time.Second, all...)
					f.requireNoError(errors.Join(f.nodes[nodeIndex].WaitUntilReady(time.Second), f.verifyRosters(all...)))
					f.requireSameMembership(all...)
				})
			})
		}
	}
}

// The leader still reaches the other servers, and needs up to 2 s to notice that it has no majority.
func TestLeaderWithoutQuorumVouchesForNobody(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		getRenewalAge := func() time.Duration {
			endpoint := f.GetEndpoint(serverB)
			admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
			status, err := admin.GetStatus(f.Context(), &pb.GetStatusRequest{})
			f.requireNoError(err)
			return time.Duration(status.Peers[0].GetRenewalAgeMs() * float64(time.Millisecond))
		}
		// The link must not pass through a follower.
		f.Network.Cut(f.Servers[serverB].Name, f.nodes[1].Name)
		f.Network.Cut(f.Servers[serverB].Name, f.nodes[2].Name)
		time.Sleep(2 * limits.LinkTimeout)
		if age := getRenewalAge(); age > 2*limits.RenewalInterval {
			f.Fatalf("the last renewal is %v old before the fault", age)
		}
		f.nodes[1].CutPower()
		f.nodes[2].CutPower()
		for startedAt := time.Now(); time.Since(startedAt) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
			if age := getRenewalAge(); age < time.Since(startedAt)-10*time.Millisecond {
				f.Fatalf("%v after the loss of the majority, the last renewal is %v old", time.Since(startedAt), age)
			}
		}
	})
}

// P2: the lease ends at most 4 s late, where a grace period would add 9 s to the election.
func TestFailoverDoesNotExtendALease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		vanished, b := f.devices[1], f.devices[3]
		vanished.host.PowerOff()
		time.Sleep(limits.LeaseDelay - 3*time.Second)
		f.nodes[0].CutPower()
		f.waitUntil(3*time.Second+maxFailoverDuration, func() error {
			if slices.Contains(b.listRoster(), vanished.id) {
				return errors.New("the vanished device is listed")
			}
			return nil
		})
	})
}

// P6: the device is silent for longer than a new leader's grace period.
func TestFailoverDoesNotShortenALease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.devices[0].host.Pause()
		f.nodes[0].Crash()
		time.Sleep(14 * time.Second)
		f.devices[0].host.Resume()
		f.waitUntil(10*time.Second, verifyDevices(f.devices...))
		f.requireSameMembership(f.devices...)
	})
}

// P2, P3: the members of a server that is down expire by their TTL, and the others do not wait for it.
func TestFailoverKeepsMembersOfAnUnreachableServer(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		f.nodes[0].CutPower()
		isListed := func() bool { return slices.Contains(f.devices[1].listRoster(), "b") }
		if time.Sleep(limits.EntryTTL - 2*time.Second); !isListed() || f.devices[1].countChanges(client.MemberAdded, "b") != 1 {
			f.Error("the failover removed the member before its TTL")
		}
		if time.Sleep(3 * time.Second); isListed() {
			f.Error("the failover extended the member's TTL")
		}
	})
}

// The device has its roster and no receipt, so it repeats its Join while its edge resumes the membership at the next leader.
func TestJoinInProgressSurvivesLossOfTheMajority(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.devices[3].hangUp() // Its removal by the next leader would send every device a snapshot.
		time.Sleep(time.Second)
		f.Servers[serverB].CutPower()
		f.Servers[serverC].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 1, id: "joiner"})
		f.waitUntil(time.Second, verifyDevices(joiner))
		// The next leader is not intact, and so waits for the mirrors.
		f.nodes[0].Crash()
		f.nodes[2].Crash()
		f.requireNoError(errors.Join(f.nodes[0].Start(), f.nodes[2].Start()))
		time.Sleep(10 * time.Second)
		later := f.joinNode(2, "later")
		f.waitUntil(5*time.Second, verifyDevices(joiner, later))
	})
}

func TestAcknowledgementWaitsForAMirrorThatFailsOver(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.nodes[0].Crash()
		if !f.devices[3].hangUp().IsMirrored {
			f.Error("the leave is not mirrored, although its mirror has kept its majority")
		}
	})
}

// The wiped node makes a majority reachable, so the edge keeps its device, but no leader can be elected.
func TestEdgeWithoutLeaderConfirmsNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		var deltaCount, confirmationCount atomic.Int64
		f.nodes[0].Terminate()
		f.requireNoError(errors.Join(f.nodes[0].Start(), f.nodes[0].WaitUntilReady(5*time.Second)))
		f.startDevice(deviceOptions{id: "observer", filterFrame: func(frame *pb.ServerFrame) bool {
			for _, message := range frame.Messages {
				if delta := message.GetDelta(); delta != nil {
					deltaCount.Add(1)
					confirmationCount.Add(int64(len(delta.Confirmations)))
				}
			}
			return true
		}}).waitJoined()
		f.nodes[1].Crash()
		f.nodes[2].Crash()
		f.requireNoError(errors.Join(f.nodes[2].WipeData(), f.nodes[2].Start()))
		time.Sleep(2 * time.Second)
		deltaCount.Store(0)
		confirmationCount.Store(0)
		time.Sleep(3 * limits.KeepAliveInterval)
		if deltaCount.Load() == 0 || confirmationCount.Load() > 0 {
			f.Errorf("the device got %d replies with %d confirmations, expected some without any", deltaCount.Load(), confirmationCount.Load())
		}
	})
}

// P6: the device's last keep-alives went to a node that was lost already.
func TestKeepAlivesToALostNodeCount(t *testing.T) {
	t.Parallel()
	for nodeIndex, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				vanishing := f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: "vanishing"}).waitJoined()
				f.requireNoError(f.nodes[nodeIndex].Pause())
				// The next keep-alive is unanswered, and the device probes until just before its silence timeout.
				time.Sleep(limits.KeepAliveInterval + 2*time.Second)
				vanishing.host.PowerOff()
				if time.Sleep(15 * time.Second); !slices.Contains(f.devices[3].listRoster(), vanishing.id) {
					f.Error("the device was removed within 15 s of its last keep-alive")
				}
			})
		})
	}
}

// The leader is lost before it has told the others of the join's time.
func TestJoinJustBeforeAFailoverStaysListed(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		joiner := f.startDevice(deviceOptions{id: "joiner"})
		for !slices.Contains(joiner.listRoster(), joiner.id) {
			time.Sleep(time.Millisecond)
		}
		joiner.host.Pause()
		for _, lost := range f.Servers { // A peer would return the last renewal, which lists an absent member too.
			lost.CutPower()
		}
		time.Sleep(maxFailoverDuration)
		rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: f.nodes[1].httpClient, Token: f.issueToken(serverA, creatorName)}, f.nodes[1].URL)
		roster, err := rooms.GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
		if len(roster.GetEntries()) != len(f.devices)+1 {
			f.Errorf("the roster has %d entries (%v), expected %d", len(roster.GetEntries()), err, len(f.devices)+1)
		}
	})
}

// P6: no core hears the resume, and the device is silent afterwards.
func TestResumeBetweenTwoLeadersCounts(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		d := f.devices[0]
		d.host.Pause()
		time.Sleep(10 * time.Second)
		f.nodes[0].Crash()
		d.host.Resume()
		time.Sleep(900 * time.Millisecond)
		d.host.PowerOff()
		if time.Sleep(14 * time.Second); !slices.Contains(f.devices[3].listRoster(), d.id) {
			f.Error("the device was removed within 15 s of its resume")
		}
	})
}

// P3: the third server enters the room after the failover, and cannot reach the member's server either.
func TestNewLeaderForwardsTheRenewalOfAnUnreachableServer(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		f.nodes[0].CutPower()
		time.Sleep(maxFailoverDuration)
		entrant := f.join(serverC, "entrant")
		if time.Sleep(10 * time.Second); !slices.Contains(entrant.listRoster(), "b") {
			f.Errorf("the entrant has the roster %v, and the room's other server has %v", entrant.listRoster(), f.devices[1].listRoster())
		}
	})
}

func TestRollingRestartLosesNoFrame(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		restarted := make(chan error, 1)
		var restarts sync.WaitGroup
		defer restarts.Wait()
		restarts.Go(func() {
			var err error
			for _, node := range slices.Concat(f.nodes, f.nodes) {
				node.Terminate()
				err = errors.Join(err, node.Start(), node.WaitUntilReady(5*time.Second))
				time.Sleep(700 * time.Millisecond)
			}
			restarted <- err
		})
		for len(restarted) == 0 {
			f.requireMediaDuringRotations(time.Second, f.devices...)
		}
		f.requireNoError(<-restarted)
		f.requireSameMembership(f.devices...)
	})
}

func TestServerReturnsWithItsMajority(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.nodes[1].CutPower()
		f.nodes[2].CutPower()
		time.Sleep(limits.LeaseDelay + 5*time.Second)
		f.requireNoError(errors.Join(f.nodes[1].Start(), f.nodes[2].Start()))
		f.waitUntil(10*time.Second, f.verifyCall(f.devices...))
		f.requireSameMembership(f.devices...)
	})
}

func TestLossOfEveryDiskIsRecoveredFromTheMirrors(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		receipt := f.devices[0].hangUp()
		for _, node := range f.nodes {
			node.CutPower()
		}
		for _, node := range f.nodes {
			f.requireNoError(errors.Join(node.WipeData(), node.Start()))
		}
		f.waitUntil(10*time.Second, f.verifyCall(f.devices[1:]...))
		if !hasEvent(f.listEvents(serverA, creatorName), receipt.EventID) {
			f.Error("the acknowledged leave is lost")
		}
	})
}

func TestRunningNodeGrowsToThree(t *testing.T) {
	simulate(t, Options{ServerCount: 2, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		nodes := f.Servers[serverA].Nodes
		first := nodes[0]
		for _, node := range nodes {
			node.CutPower()
			f.requireNoError(node.WipeData())
		}
		settings := first.identity.Config.Nodes
		first.identity.Config.Nodes.Address = ""
		f.requireNoError(errors.Join(first.Start(), first.WaitUntilReady(10*time.Second)))
		f.createRoom()
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		f.waitUntil(2*time.Second, f.verifyCall(members...))

		f.requireNoError(errors.Join(nodes[1].Start(), nodes[2].Start()))
		first.Terminate()
		first.identity.Config.Nodes = settings
		f.requireNoError(first.Start())
		f.requireThroughout(10*time.Second, verifyDevices(members...))
		first.CutPower()
		f.requireThroughout(limits.LeaseDelay+5*time.Second, verifyDevices(members...))
		f.requireSameMembership(members...)
		if phase := members[0].GetState().Phase; phase != client.Joined {
			f.Errorf("the device is in phase %v", phase)
		}
	})
}

// In this schedule a device starts again while its server has no majority, and an edge then passes on the old one's resume.
func TestUnheardResumeDoesNotReplaceALaterJoin(t *testing.T) {
	slow.SkipIfShort(t)
	simulateScenario(t, GenerateScenario(10165, SeveralNodes))
}

// The first instance of the device is gone when its node reads its Join, and the wall clock has stepped back since.
func TestJoinThatAPausedNodeHeldDoesNotReplaceALaterJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		first := f.startDevice(deviceOptions{nodeIndex: 1, id: "restarted", onJoinSent: f.nodes[1].host.Pause})
		time.Sleep(100 * time.Millisecond)
		first.host.PowerOff()
		second := f.startDevice(deviceOptions{nodeIndex: 2, id: first.id, hostName: "second-instance", wallOffset: -5 * time.Minute}).waitJoined()
		f.requireNoError(f.nodes[1].Resume())
		f.requireThroughout(5*time.Second, second.verifyResumed)
	})
}

func TestOverlappingNodeSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, OverlappingNodes)
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts}, func(f *fixture) {
				f.verifyScenario(s)
			})
		})
	}
}

// P8: home has lost its disk, so its Welcome cannot name late, which is down. In the end the device reaches only late.
func TestDeviceFailsOverToANodeThatItsWelcomeLacked(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{5}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		nodes := f.Servers[serverA].Nodes
		home, late := nodes[1], nodes[2]
		f.createRoom()
		late.CutPower()
		home.CutPower()
		f.requireNoError(errors.Join(home.WipeData(), home.Start(), home.WaitUntilReady(10*time.Second)))
		member := f.startDevice(deviceOptions{nodeIndex: 1, id: "member"}).waitJoined()
		f.requireNoError(errors.Join(late.Start(), late.WaitUntilReady(10*time.Second)))
		time.Sleep(limits.KeepAliveInterval + time.Second)
		for _, node := range nodes {
			if node != late {
				f.Network.Cut(member.hostName, node.Name)
			}
		}
		home.CutPower()
		time.Sleep(limits.MaxSilence)
		f.requireNoError(member.verifyResumed())
		f.requireSameMembership(member)
	})
}

// phoneLatency gives the round trip of 80 ms.
const phoneLatency = 40 * time.Millisecond

// startPhone returns a device on nodeIndex, and the number of TCP connections that it has opened.
func (f *nodeFixture) startPhone(nodeIndex int, id string) (*device, *atomic.Int32) {
	connectionCount := new(atomic.Int32)
	return f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: id, latency: phoneLatency, wrapConnection: func(opened net.Conn) net.Conn {
		connectionCount.Add(1)
		return opened
	}}), connectionCount
}

// P8. Each device is in another phase of its keep-alives and heartbeats, and the last ones are still joining.
func TestDevicesOfALostFollowerAreServedWithinTwoSeconds(t *testing.T) {
	faults := map[string]func(*nodeFixture, *Server){
		"power loss": func(_ *nodeFixture, node *Server) { node.CutPower() },
		"crash":      func(_ *nodeFixture, node *Server) { node.Crash() },
		"pause":      func(f *nodeFixture, node *Server) { f.requireNoError(node.Pause()) },
	}
	for name, injectFault := range faults {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				simulateNodes(t, func(f *nodeFixture) {
					random := rand.New(rand.NewPCG(seed, 0))
					var members []*device
					for index := range 10 {
						member, _ := f.startPhone(1, fmt.Sprint("phone", index))
						members = append(members, member)
						time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					}
					time.Sleep(time.Second + time.Duration(random.Int64N(int64(limits.KeepAliveInterval))))
					injectFault(f, f.nodes[1])
					// Its join is complete only with the key of each device that has moved.
					joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
					f.waitUntil(2*time.Second, verifyDevices(append(members, joiner)...))
					f.requireSameMembership(members...)
				})
			})
		}
	}
}

func TestHeartbeatsCauseNoDialAndDoNotHideABrokenUplink(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		member, connectionCount := f.startPhone(1, "phone")
		time.Sleep(20 * time.Second)
		if count := connectionCount.Load(); count != 1 {
			f.Fatalf("the device opened %d connections without a fault, expected 1", count)
		}
		f.Network.CutOneWay(member.hostName, f.nodes[1].Name)
		time.Sleep(7 * time.Second)
		if count := connectionCount.Load(); count != 2 {
			f.Errorf("the device opened %d connections by 7 s after the cut, expected 2", count)
		}
	})
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/cpu"
	"github.com/rollcall/rollcall/internal/server"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// starvation has pauses that are too short for an election, and for a device's heartbeats.
var starvation = Slowness{RunDuration: 15 * time.Millisecond, PauseDuration: 360 * time.Millisecond}

// verifyProblem checks that the check "nodes" of observer names exactly the given nodes, with problem.
func (f *nodeFixture) verifyProblem(observer *Server, problem string, nodes ...*Server) error {
	detail := f.getNodesCheck(observer).Detail
	for _, node := range f.nodes {
		if strings.Contains("; "+detail, "; "+node.identity.Config.Nodes.Address+": "+problem) != slices.Contains(nodes, node) {
			return fmt.Errorf("the check of the nodes says %q, expected %q for %d nodes", detail, problem, len(nodes))
		}
	}
	return nil
}

// countElections counts the terms that a node of server A has led.
func (f *nodeFixture) countElections() int { return strings.Count(f.FormatLog(), "this node leads") }

func (f *nodeFixture) startJoiners(nodeIndex int) (joiners []*device) {
	for index := range 20 {
		joiners = append(joiners, f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: fmt.Sprint("joiner", index)}))
	}
	return joiners
}

func verifyJoined(joiners []*device) func() error {
	return func() (err error) {
		for _, joiner := range joiners {
			if failure := joiner.verifyResumed(); failure != nil {
				err = errors.Join(err, failure, joiner.GetState().Err)
			}
		}
		return err
	}
}

// startSteadyWrites has the server commit without a gap until the end of the test.
func (f *nodeFixture) startSteadyWrites() {
	services, roomID := f.newNodeServices(0, f.issueToken(serverA, creatorName)), f.roomID
	f.runUntilCleanup(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			_, _ = services.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: roomID, Name: time.Now().String()}) // Only its write matters.
		}
	})
}

// P8: the other nodes are idle.
func TestStarvedNodeLeavesItsWorkToTheOthers(t *testing.T) {
	t.Parallel()
	for role, nodeIndex := range map[string]int{"leader": 0, "follower": 1, "device node": 3} {
		t.Run(role, func(t *testing.T) {
			simulateNodesWith(t, Options{EdgeCounts: []int{1}}, func(f *nodeFixture) {
				starved := f.nodes[nodeIndex]
				end := starved.BeginSlowness(starvation)
				defer end()
				f.requireMediaDuringRotations(8*time.Second, f.devices...)
				f.requireNoError(f.verifyProblem(f.nodes[2], "its machine gives it too little CPU time", starved))
				if starved.WaitUntilReady(time.Second) == nil || f.findLeaderNode() == starved {
					f.Error("the starved node is ready or leads")
				}
				f.waitUntil(limits.ConvergenceTimeout, verifyJoined(f.startJoiners(nodeIndex)))
				f.requireMediaDuringRotations(4*time.Second, f.devices...)
				for _, metric := range []string{connectionsMetric, `rollcall_key_links{direction="accepted"}`} {
					if count := f.readMetric(starved, metric); count != 0 {
						f.Errorf("%s of the starved node is %v, expected 0", metric, count)
					}
				}
				end()
				f.requireNoError(starved.WaitUntilReady(2 * time.Second))
				f.requireSameMembership(f.devices...)
			})
		})
	}
}

// P5, P6: a slow node serves a device better than none does.
func TestStarvedNodeKeepsADeviceThatReachesNoOther(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		var joinCount atomic.Int32
		resident := f.startDevice(deviceOptions{nodeIndex: 1, id: "resident", onJoinSent: func() { joinCount.Add(1) }}).waitJoined()
		f.Network.Cut(resident.hostName, f.nodes[0].Name)
		f.Network.Cut(resident.hostName, f.nodes[2].Name)
		defer f.nodes[1].BeginSlowness(starvation)()
		time.Sleep(limits.LeaseDelay)
		f.requireNoError(f.verifyProblem(f.nodes[2], "its machine gives it too little CPU time", f.nodes[1]))
		members, settledJoinCount := append(slices.Clone(f.devices), resident), joinCount.Load()
		f.requireMediaDuringRotations(2*limits.LeaseDelay, members...)
		if count := joinCount.Load() - settledJoinCount; count != 0 {
			f.Errorf("the device has sent %d further Joins, expected none", count)
		}
		f.requireSameMembership(members...)
	})
}

// P5: the other nodes drop the dials of the device, so a close would leave it without a connection for seconds.
func TestEvacuationMutesNoDeviceThatReachesNoOtherNode(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for index := range 128 { // A busy leader would move nobody of such a call.
			f.startDevice(deviceOptions{nodeIndex: 1 + index%2, id: fmt.Sprint("listener", index), isListener: true}).waitJoined()
		}
		resident := f.startDevice(deviceOptions{nodeIndex: 1, id: "resident"}).waitJoined()
		members := append(slices.Clone(f.devices), resident)
		f.waitUntil(5*time.Second, func() error { return verifyMedia(members, members) })
		f.Network.Cut(resident.hostName, f.nodes[0].Name)
		f.Network.Cut(resident.hostName, f.nodes[2].Name)
		defer f.nodes[1].BeginSlowness(starvation)()
		f.requireThroughout(limits.LeaseDelay, func() error { return errors.Join(resident.verifyResumed(), verifyMedia(members, members)) })
		f.requireNoError(f.verifyProblem(f.nodes[2], "its machine gives it too little CPU time", f.nodes[1]))
	})
}

// The list of nodes still has the lost one, so it is the first target of some moves.
func TestStarvedNodeIsEvacuatedAfterTheLossOfAnotherNode(t *testing.T) {
	simulateNodesWith(t, Options{EdgeCounts: []int{1}}, func(f *nodeFixture) {
		var residents []*device
		for index := range 24 {
			residents = append(residents, f.startDevice(deviceOptions{nodeIndex: 3, id: fmt.Sprint("resident", index), isListener: true}).waitJoined())
		}
		f.nodes[2].CutPower()
		defer f.nodes[3].BeginSlowness(starvation)()
		f.waitUntil(2*limits.LeaseDelay, func() error {
			if count := f.readMetric(f.nodes[3], connectionsMetric); count != 0 {
				return fmt.Errorf("the starved node has %v connections, expected 0", count)
			}
			return nil
		})
		f.requireSameMembership(residents...)
	})
}

func TestLeaderWithASlowDiskYields(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.startSteadyWrites()
		defer f.nodes[0].BeginDiskFault(DiskFault{SyncDelay: 800 * time.Millisecond})()
		f.requireMediaDuringRotations(20*time.Second, f.devices...)
		f.requireNoError(f.verifyProblem(f.nodes[1], "its disk is slow", f.nodes[0]))
		if f.findLeaderNode() == f.nodes[0] {
			f.Error("the node with the slow disk leads")
		}
	})
}

// Each failover adds work, so none may happen that gains nothing.
func TestLeaderStaysUnlessAVoterIsMuchFaster(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for name, slownesses := range map[string][]Slowness{
		"a third of the time": {{RunDuration: 150 * time.Millisecond, PauseDuration: 300 * time.Millisecond}},
		"a busy core":         {{IterationDuration: 400 * time.Millisecond}},
		"equal starvation":    {starvation, starvation, starvation},
		"equal disks":         nil,
	} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				f.startSteadyWrites()
				electionCount := f.countElections()
				for index, slowness := range slownesses {
					defer f.nodes[index].BeginSlowness(slowness)()
				}
				for _, node := range f.nodes {
					if slownesses == nil {
						defer node.BeginDiskFault(DiskFault{SyncDelay: 800 * time.Millisecond})()
					}
				}
				time.Sleep(2 * time.Minute)
				if count := f.countElections() - electionCount; count != 0 || electionCount == 0 {
					f.Errorf("%d elections followed the first %d, expected none after at least one", count, electionCount)
				}
			})
		})
	}
}

// P8: the node uses too much CPU time to count as slow. The other two are idle.
func TestShedJoinerGoesToAnotherNode(t *testing.T) {
	t.Parallel()
	for name, usedShare := range map[string]float64{"no CPU time is left": 1, "input is late": 0.3} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				full, startedAt := f.nodes[1], time.Now()
				full.editOptions = func(options *server.Options) {
					options.ReadCPUUsage = func() cpu.Usage {
						return cpu.Usage{Time: time.Duration(usedShare * float64(time.Since(startedAt))), Capacity: 1}
					}
				}
				full.Crash()
				f.requireNoError(full.Start())
				time.Sleep(limits.GracePeriod)
				defer full.BeginSlowness(Slowness{RunDuration: 10 * time.Millisecond, PauseDuration: 200 * time.Millisecond})()
				time.Sleep(20 * time.Second)
				f.waitUntil(limits.ConvergenceTimeout, verifyJoined(f.startJoiners(1)))
				f.requireNoError(f.verifyProblem(f.nodes[0], ""))
			})
		})
	}
}

func TestFollowerWithASlowFsyncKeepsItsDevices(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		var joinCount atomic.Int32
		resident := f.startDevice(deviceOptions{nodeIndex: 1, id: "resident", onJoinSent: func() { joinCount.Add(1) }}).waitJoined()
		members := append(slices.Clone(f.devices), resident)
		f.waitUntil(2*time.Second, verifyDevices(members...))
		defer f.nodes[1].BeginDiskFault(DiskFault{SyncDelay: 2500 * time.Millisecond})()
		f.startSteadyWrites()
		f.requireMediaDuringRotations(30*time.Second, members...)
		if count := joinCount.Load(); count != 1 {
			f.Errorf("the device has sent %d Joins, expected no resume", count)
		}
	})
}

func TestLeaderMovesNoDeviceWhileAFollowersFsyncIsSlow(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		defer f.nodes[1].BeginDiskFault(DiskFault{SyncDelay: 1500 * time.Millisecond})()
		f.startSteadyWrites()
		before := f.readMetric(f.nodes[0], connectionsMetric)
		const joinCount = 20
		for index := range joinCount {
			f.joinNode(0, fmt.Sprint("kept", index))
			time.Sleep(300 * time.Millisecond)
		}
		time.Sleep(moveDuration)
		if count := f.readMetric(f.nodes[0], connectionsMetric) - before; count < joinCount {
			f.Errorf("the leader kept %v devices, expected %d", count, joinCount)
		}
	})
}

func TestHealthCheckNamesALinkThatDelaysKeys(t *testing.T) {
	t.Parallel()
	for name, nodeCounts := range map[string][]int{"one node": nil, "a follower's key link": {3}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, Options{ServerCount: 2, NodeCounts: nodeCounts, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				f.createRoom()
				nodes := f.Servers[serverA].Nodes
				var senders, receivers []*device
				for index := range 60 {
					senders = append(senders, f.startDevice(deviceOptions{id: fmt.Sprint("sender", index), nodeIndex: len(nodes) - 1}))
					receivers = append(receivers, f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("receiver", index), isListener: true}))
				}
				f.waitUntil(limits.ConvergenceTimeout, func() error { return verifyMedia(senders, receivers) })
				verifyCheck := func(level pb.HealthLevel, detail string) func() error {
					return func() error {
						if check := f.getHealthCheck(nodes[0], "key_queue"); check.Level != level || !strings.Contains(check.Detail, detail) {
							return fmt.Errorf("the check is %v, expected %v with %q", check, level, detail)
						}
						return nil
					}
				}
				setRate := func(bytesPerSecond int) {
					for _, node := range nodes {
						f.Network.SetConditions(node.Name, f.Servers[serverB].Name, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: bytesPerSecond})
					}
				}
				f.requireNoError(verifyCheck(pb.HealthLevel_HEALTH_LEVEL_OK, "")())
				setRate(8000)
				senders[0].hangUp()
				f.waitUntil(limits.KeyValidity, verifyCheck(pb.HealthLevel_HEALTH_LEVEL_FAILED, f.Servers[serverB].Name))
				setRate(0)
				f.waitUntil(limits.KeyValidity, verifyCheck(pb.HealthLevel_HEALTH_LEVEL_OK, ""))
			})
		})
	}
}

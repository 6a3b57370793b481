package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newVanishScenario has a call on three servers, of which a third of the devices vanish at 20 s.
func newVanishScenario(t *testing.T, nodeCount int) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, `{"seed": 1, "duration_s": 150, "servers": {"count": 3, "node_counts": [%d]}, "call_groups": [{"count": 1, "devices": 18, "servers_per_call": 3,
		"phases": [{"at_s": 0, "action": "join"}, {"at_s": 20, "action": "vanish", "fraction": 0.35}]}]}`, nodeCount))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// P2: no start lasts for an allowance, and the devices resume after each.
func TestCrashLoopKeepsNoSilentMemberOnADevice(t *testing.T) {
	for _, uptime := range []scenario.Seconds{2, 4, 8} {
		t.Run(fmt.Sprint(uptime), func(t *testing.T) {
			s := newVanishScenario(t, 1)
			for at := scenario.Seconds(21); at < 135; at += uptime + 1 {
				s.Faults = append(s.Faults, scenario.Fault{Kind: scenario.FaultKill, Servers: []int{serverA}, At: at, For: 1})
			}
			simulateScenario(t, s)
		})
	}
}

// P8: each node has returned when the next one stops, so the server has no allowance.
func TestRollingRestartWithoutAPauseKeepsThePromises(t *testing.T) {
	for _, gap := range []scenario.Seconds{0.1, 1, 3} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) { simulateScenario(t, newRollingRestart(t, gap)) })
	}
}

// newRollingRestart restarts each of three nodes twice, with gap between one's start and the next one's stop.
func newRollingRestart(t *testing.T, gap scenario.Seconds) *scenario.Scenario {
	s := newVanishScenario(t, 3)
	s.Duration = 70
	for index := range 6 {
		s.Faults = append(s.Faults, scenario.Fault{
			Kind: scenario.FaultKill, Servers: []int{serverA}, Node: scenario.NodeByIndex, NodeIndex: index % 3, At: 18 + scenario.Seconds(index)*(2+gap), For: 2,
		})
	}
	return s
}

// P6, P8: the first leader after a start lists an unresumed member because serverB shows it. So must its successor,
// whether or not serverB has a member, and at whichever moment of the takeover a stream opens.
func TestFailoverAfterAStartOmitsNoUnresumedMember(t *testing.T) {
	for _, hasRemoteMember := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRemoteMember=", hasRemoteMember), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				silent := f.devices[0]
				if !hasRemoteMember {
					f.devices[len(f.nodes)].hangUp()
				}
				silent.disconnectFromNodes()
				for _, node := range f.nodes {
					node.CutPower()
				}
				for _, node := range f.nodes {
					f.requireNoError(node.Start())
				}
				f.requireNoError(f.nodes[0].WaitUntilReady(limits.ConvergenceTimeout))
				time.Sleep(limits.MaxListingDelay)
				leaderIndex := f.findLeaderIndex()
				f.nodes[leaderIndex].Crash()
				var streams sync.WaitGroup
				var answerCount, omissionCount atomic.Int32
				for index := range 300 {
					time.Sleep(5 * time.Millisecond)
					streams.Go(func() {
						if first := f.readFirstWatchResponse((leaderIndex + 1 + index%2) % len(f.nodes)); first != nil {
							answerCount.Add(1)
							if !slices.ContainsFunc(first.Changes, func(change *pb.RosterChange) bool { return change.DeviceId == silent.id }) {
								omissionCount.Add(1)
							}
						}
					})
				}
				if streams.Wait(); answerCount.Load() == 0 || omissionCount.Load() > 0 {
					f.Errorf("%d of %d first responses omitted device %s, expected 0 of at least 1", omissionCount.Load(), answerCount.Load(), silent.id)
				}
			})
		})
	}
}

// readFirstWatchResponse returns nil if the node refuses a new WatchRosters stream.
func (f *nodeFixture) readFirstWatchResponse(nodeIndex int) *pb.WatchRostersResponse {
	ctx, cancel := context.WithTimeout(f.Context(), limits.ConvergenceTimeout)
	defer cancel()
	stream, err := f.newNodeServices(nodeIndex, f.nodes[nodeIndex].identity.Secrets.AdminToken).Admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
	if err != nil {
		return nil
	}
	defer stream.Close()
	if !stream.Receive() {
		return nil
	}
	return stream.Msg()
}

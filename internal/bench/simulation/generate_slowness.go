package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// SlowFault is a time in which machines of one server are slow. It excuses only the shedding of joins.
type SlowFault struct {
	At, For scenario.Seconds
	Server  int
	// Node is scenario.NodeLeader, scenario.NodeFollower for any other node, or empty for all.
	Node scenario.NodeRole
	Slowness
}

// stormSize is the number of devices that join at once on a slow server.
const stormSize = 120

// SlownessRange selects the upper limits of the slow faults.
type SlownessRange int

const (
	// WithinCapacity leaves a whole server fast enough for its running calls.
	WithinCapacity SlownessRange = iota
	// BeyondCapacity can make a server too slow for its running calls, and for the recovery of a storm's devices.
	BeyondCapacity
)

// AddSlowFaults returns one series of slow faults for each server.
// A storm of joins, which a third of the scenarios get, can exceed its rate for half a minute. One of several nodes can be starved.
// It has a random stream of its own, and keeps the other faults of s only for odd seeds.
func AddSlowFaults(s *scenario.Scenario, slownessRange SlownessRange) (faults []SlowFault) {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(s.Seed), 0x510e))}
	if s.Seed%2 == 0 {
		s.Faults = nil
	}
	for server := range s.Servers.Count {
		for at := g.drawSeconds(0, 40); at < s.Duration-10; {
			added := SlowFault{At: at, For: min(g.drawSeconds(3, 60), s.Duration-at), Server: server, Slowness: g.drawSlowness(slownessRange)}
			// A starved node counts as lost, and a second loss could end the majority.
			if s.Servers.GetVoterCount(server) > 1 && g.IntN(3) > 0 {
				added.Node = selectOne(g, scenario.NodeLeader, scenario.NodeFollower)
				if len(s.Faults) == 0 && g.IntN(3) > 0 {
					added.Slowness = g.drawStarvation()
				}
			}
			faults, at = append(faults, added), at+added.For+nodeRecoveryDuration+g.drawSeconds(0, 40)
		}
	}
	// A shed joiner must have time to complete after the overload.
	if selected := &faults[g.IntN(len(faults))]; g.IntN(2) == 0 && selected.At+selected.For < s.Duration-20 {
		g.addStorm(s, selected, slownessRange)
	}
	slices.SortStableFunc(faults, func(a, b SlowFault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

func (g *generator) drawMilliseconds(least, greatest float64) time.Duration {
	return time.Duration((least + g.Float64()*(greatest-least)) * float64(time.Millisecond)).Round(10 * time.Microsecond)
}

// drawSlowness slows the core, the input and the disk, and adds pauses, each with a chance of a half.
func (g *generator) drawSlowness(slownessRange SlownessRange) (slowness Slowness) {
	if g.IntN(2) == 0 {
		slowness.IterationDuration = g.drawMilliseconds(0.5, [...]float64{WithinCapacity: 8, BeyondCapacity: 25}[slownessRange])
	}
	if g.IntN(2) == 0 {
		slowness.ReadDuration = g.drawMilliseconds(0.1, 3)
	}
	if g.IntN(2) == 0 {
		slowness.SyncDuration = g.drawMilliseconds(50, 800)
	}
	if g.IntN(2) == 0 {
		slowness.PauseDuration = g.drawMilliseconds(20, 350)
		slowness.RunDuration = time.Duration(float64(slowness.PauseDuration) * (0.5 + 3*g.Float64()))
		if slownessRange == WithinCapacity { // IterationDuration includes the pauses.
			slowness.IterationDuration = slowness.IterationDuration * slowness.RunDuration / (slowness.RunDuration + slowness.PauseDuration)
		}
	}
	return slowness
}

// drawStarvation leaves a node 2 to 10% of the time, or gives it an fsync of up to 1.5 s.
func (g *generator) drawStarvation() (slowness Slowness) {
	if g.IntN(4) == 0 {
		return Slowness{SyncDuration: g.drawMilliseconds(600, 1500)}
	}
	slowness.PauseDuration = g.drawMilliseconds(100, 800)
	slowness.RunDuration = time.Duration(float64(slowness.PauseDuration) * (0.02 + 0.08*g.Float64()))
	return slowness
}

// addStorm adds calls of two devices, which all join on the server of fault in its first seconds.
func (g *generator) addStorm(s *scenario.Scenario, fault *SlowFault, slownessRange SlownessRange) {
	fault.Slowness = Slowness{JoinDuration: g.drawMilliseconds(40, 250), SyncDuration: min(fault.SyncDuration, 300*time.Millisecond), ReadDuration: fault.ReadDuration / 4}
	if slownessRange == WithinCapacity {
		limitStorm(s, fault)
	}
	s.CallGroups = append(s.CallGroups, scenario.CallGroup{
		Name: "storm", Count: stormSize / 2, Devices: scenario.Distribution{Min: 2, Max: 2, Mean: 2}, Servers: []int{fault.Server},
		ServersPerCall: scenario.Distribution{Min: 1, Max: 1}, DevicesPerUser: 1, SenderFraction: 1, FramesPerSecond: 0.5, RoomVersion: 4,
		Phases: []scenario.Phase{{At: fault.At + 1, Action: scenario.ActionJoin, Fraction: 1, Over: 1, Arrival: scenario.ArrivalPoisson}},
	})
}

// limitStorm reduces the storm of fault, and the faults of its server, to what that server can do in time.
func limitStorm(s *scenario.Scenario, fault *SlowFault) {
	// The joins that the edges' least windows let through can be shed no more, and must complete in time.
	fault.JoinDuration /= time.Duration((s.Servers.GetNodeCount(fault.Server) + 3) / 4)
	// The allowance of a start must cover the resumes of these devices. On a slow server it cannot cover a replay of their joins.
	isRestart := func(other scenario.Fault) bool {
		return other.Node == "" && other.EndsProcess() && slices.Contains(other.Servers, fault.Server)
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(other scenario.Fault) bool { return isRestart(other) && losesDisk(other) })
	if slices.ContainsFunc(s.Faults, isRestart) {
		fault.JoinDuration = min(fault.JoinDuration, 50*time.Millisecond)
	}
}

// InjectSlowFaults returns when faults, whose times count from now, or ctx have ended.
func (f *Federation) InjectSlowFaults(ctx context.Context, faults []SlowFault) {
	var injectors sync.WaitGroup
	defer injectors.Wait()
	for _, fault := range faults {
		injectors.Go(func() {
			if (clock.System{}).Sleep(ctx, fault.At.ToDuration()) != nil {
				return
			}
			nodes := f.Servers[fault.Server].Nodes
			if fault.Node != "" {
				nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *Server) bool { return node.isLeader(ctx) != (fault.Node == scenario.NodeLeader) })
				if len(nodes) > 1 {
					index := int(f.drawFraction() * float64(len(nodes)))
					nodes = nodes[index : index+1]
				}
			}
			for _, node := range nodes {
				defer node.BeginSlowness(fault.Slowness)()
			}
			_ = clock.System{}.Sleep(ctx, fault.For.ToDuration()) // The fault ends in either case.
		})
	}
}

func (f SlowFault) String() string {
	return fmt.Sprintf("%8.3f s to %.3f s: slow %d node=%s %+v", f.At, f.At+f.For, f.Server, f.Node, f.Slowness)
}

package simulation

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// Play runs the calls and faults of s, and returns what the checker found. Two of three faults that end a process are power losses.
func (f *Federation) Play(ctx context.Context, s *scenario.Scenario) (*driver.Result, error) {
	planned, err := plan.New(s)
	if err != nil {
		return nil, err
	}
	faults := slices.Clone(s.Faults)
	for index, planned := range faults {
		faults[index].IsPowerLoss = planned.IsPowerLoss || planned.EndsProcess() && f.drawFraction() < 2.0/3
	}
	schedule := fault.NewSchedule(s, faults)
	calls, err := driver.New(driver.Options{Plan: planned, Schedule: schedule, Calls: planned.Calls, Environment: f, Clock: &f.Clock, IsMachineSlow: f.isMachineSlow})
	if err != nil {
		return nil, err
	}
	defer calls.Close()
	prepareTimeout := startupTimeout
	for _, group := range s.CallGroups {
		prepareTimeout += time.Duration(group.PastAttendeeCount)*time.Second + time.Duration(math.Ceil(group.GuestFraction))*time.Minute
	}
	prepareContext, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	if err := calls.Prepare(prepareContext); err != nil {
		return nil, err
	}

	f.Clock.SetStart(time.Now())
	if f.OnStart != nil {
		f.OnStart(calls.Timeline)
	}
	var injectors errgroup.Group
	injectors.Go(func() error { return schedule.SelectTargets(ctx, f.findLeader, f.Clock.WaitUntil, func(int, int) {}) })
	var earlier []fault.Node
	for serverIndex, server := range f.Servers {
		for index, machine := range server.Nodes {
			node := fault.Node{Server: serverIndex, Index: index}
			injectors.Go(func() error { return schedule.InjectNodeFaults(ctx, node, machine, 0, f.Clock.WaitUntil) })
			for _, peer := range earlier {
				jitterFraction := f.drawFraction()
				injectors.Go(func() error { return f.injectLinkFaults(ctx, schedule, node, peer, jitterFraction) })
			}
			earlier = append(earlier, node)
		}
	}
	result, err := calls.Run(ctx)
	return result, errors.Join(err, injectors.Wait())
}

// injectLinkFaults follows the schedule of the link between nodes a and b, whose delay includes a
// fixed fraction of the jitter.
func (f *Federation) injectLinkFaults(ctx context.Context, schedule *fault.Schedule, a, b fault.Node, jitterFraction float64) error {
	var changeTimes []time.Duration
	for _, state := range slices.Concat(schedule.BuildNodeLinkTimeline(a, b), schedule.BuildNodeLinkTimeline(b, a)) {
		changeTimes = append(changeTimes, state.Start)
	}
	for _, nodeFault := range schedule.NodeFaults {
		changeTimes = append(changeTimes, nodeFault.Start, nodeFault.End)
	}
	slices.Sort(changeTimes)
	hostA, hostB := f.Servers[a.Server].Nodes[a.Index].Name, f.Servers[b.Server].Nodes[b.Index].Name
	for _, at := range slices.Compact(changeTimes) {
		if err := f.Clock.WaitUntil(ctx, at); err != nil {
			return err
		}
		for _, nodeFault := range schedule.NodeFaults {
			if nodeFault.Start <= at {
				_, _ = nodeFault.WaitForTarget(ctx) // The next WaitUntil returns the error.
			}
		}
		forward, backward := schedule.BuildNodeLinkTimeline(a, b), schedule.BuildNodeLinkTimeline(b, a)
		state := forward.GetState(at)
		// With any latency, a cut that follows Heal at the same instant holds all that Heal released.
		latency := max(state.Delay+time.Duration(jitterFraction*float64(state.Jitter)), time.Microsecond)
		if a.Server != b.Server || state.Delay > 0 {
			f.Network.SetConditions(hostA, hostB, memnet.Conditions{Latency: latency, BytesPerSecond: int(state.BytesPerSecond)})
		}
		f.Network.Heal(hostA, hostB)
		if state.IsCut {
			f.Network.CutOneWay(hostA, hostB)
		}
		if backward.GetState(at).IsCut {
			f.Network.CutOneWay(hostB, hostA)
		}
	}
	return nil
}

package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/memnet"
)

// Play runs the calls and faults of s, and returns what the checker found.
func (f *Federation) Play(ctx context.Context, s *scenario.Scenario) (*driver.Result, error) {
	planned, err := plan.New(s)
	if err != nil {
		return nil, err
	}
	calls, err := driver.New(driver.Options{Plan: planned, Calls: planned.Calls, Environment: f, Clock: &f.Clock})
	if err != nil {
		return nil, err
	}
	defer calls.Close()
	prepareContext, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	if err := calls.Prepare(prepareContext); err != nil {
		return nil, err
	}

	f.Clock.SetStart(time.Now())
	schedule := fault.NewSchedule(s, s.Faults)
	var injectors errgroup.Group
	for index, server := range f.Servers {
		injectors.Go(func() error { return schedule.InjectFaults(ctx, index, server, 0, f.Clock.WaitUntil) })
		for peer := range index {
			jitterFraction := f.drawFraction()
			injectors.Go(func() error { return f.injectLinkFaults(ctx, schedule, index, peer, jitterFraction) })
		}
	}
	result, err := calls.Run(ctx)
	return result, errors.Join(err, injectors.Wait())
}

// injectLinkFaults follows the schedule of the link between servers a and b, whose delay includes a
// fixed fraction of the jitter.
func (f *Federation) injectLinkFaults(ctx context.Context, schedule *fault.Schedule, a, b int, jitterFraction float64) error {
	forward, backward := schedule.BuildLinkTimeline(a, b), schedule.BuildLinkTimeline(b, a)
	var changeTimes []time.Duration
	for _, state := range slices.Concat(forward, backward) {
		changeTimes = append(changeTimes, state.Start)
	}
	slices.Sort(changeTimes)
	hostA, hostB := f.Servers[a].Name, f.Servers[b].Name
	for _, at := range slices.Compact(changeTimes) {
		if err := f.Clock.WaitUntil(ctx, at); err != nil {
			return err
		}
		state := forward.GetState(at)
		// With any latency, a cut that follows Heal at the same instant holds all that Heal released.
		latency := max(state.Delay+time.Duration(jitterFraction*float64(state.Jitter)), time.Microsecond)
		f.Network.SetConditions(hostA, hostB, memnet.Conditions{Latency: latency, BytesPerSecond: int(state.BytesPerSecond)})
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

// Package fault resolves a scenario's faults, which may overlap in any way, into the state of each
// link over time and the commands for each server's process. It performs no I/O, so real processes
// and a simulation inject the same faults.
//
// Overlapping faults combine: a link is cut while any fault cuts it, the slowest round trip and the
// lowest cap apply, clock offsets add up, and a server runs only while no fault holds it down.
package fault

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// Schedule is the faults of one run. Its times count from the start of the run.
type Schedule struct {
	network scenario.Network
	// Faults are those that begin before the end of the run.
	Faults []Interval
}

// Interval is a fault that is active from Start until End, which is at most the run's duration.
type Interval struct {
	scenario.Fault
	Start, End time.Duration
}

// NewSchedule returns the schedule of faults in a run of s.
func NewSchedule(s *scenario.Scenario, faults []scenario.Fault) *Schedule {
	schedule := &Schedule{network: s.Network}
	for _, f := range faults {
		if f.At < s.Duration {
			schedule.Faults = append(schedule.Faults, Interval{f, f.At.ToDuration(), min(f.At+f.For, s.Duration).ToDuration()})
		}
	}
	return schedule
}

// ListIsolations returns the intervals in which server's devices cannot reach it.
func (s *Schedule) ListIsolations(server int) []Interval {
	return slices.DeleteFunc(slices.Clone(s.Faults), func(f Interval) bool {
		return f.Kind != scenario.FaultIsolate || !slices.Contains(f.Servers, server)
	})
}

// LinkState is the condition of one direction of a link, from Start until the next LinkState.
type LinkState struct {
	Start time.Duration
	IsCut bool
	// A message takes from Delay to Delay+Jitter in this direction.
	Delay, Jitter time.Duration
	// BytesPerSecond is zero when there is no cap.
	BytesPerSecond float64
}

// LinkTimeline is ordered by Start. The first state applies before the run, and the last one is
// not cut.
type LinkTimeline []LinkState

// BuildLinkTimeline returns the conditions of what sender sends to receiver.
func (s *Schedule) BuildLinkTimeline(sender, receiver int) LinkTimeline {
	starts := []time.Duration{-1}
	var faults []Interval
	for _, f := range s.Faults {
		if f.affectsLink(sender, receiver) {
			faults = append(faults, f)
			starts = append(starts, f.Start, f.End)
		}
	}
	slices.Sort(starts)
	var timeline LinkTimeline
	for _, start := range slices.Compact(starts) {
		state := LinkState{Start: start, Delay: s.network.RoundTrip.ToDuration() / 2, Jitter: s.network.Jitter.ToDuration() / 2}
		for _, f := range faults {
			if f.Start <= start && start < f.End {
				state.applyFault(f.Fault)
			}
		}
		timeline = append(timeline, state)
	}
	return timeline
}

func (f Interval) affectsLink(sender, receiver int) bool {
	switch f.Kind {
	case scenario.FaultPartition, scenario.FaultIsolate:
		return f.isAcross(sender, receiver) || !f.IsOneWay && f.isAcross(receiver, sender)
	case scenario.FaultSlowLink:
		return slices.Contains(f.Servers, sender) || slices.Contains(f.Servers, receiver)
	default:
		return false
	}
}

// isAcross reports whether inside is in the partition's Servers and outside is on its other side.
func (f Interval) isAcross(inside, outside int) bool {
	if f.From == nil {
		return slices.Contains(f.Servers, inside) && !slices.Contains(f.Servers, outside)
	}
	return slices.Contains(f.Servers, inside) && slices.Contains(f.From, outside)
}

func (s *LinkState) applyFault(f scenario.Fault) {
	if f.Kind != scenario.FaultSlowLink {
		s.IsCut = true
		return
	}
	s.Delay = max(s.Delay, f.RoundTrip.ToDuration()/2)
	if rate := f.MegabitsPerSecond * 1e6 / 8; rate > 0 && (s.BytesPerSecond == 0 || rate < s.BytesPerSecond) {
		s.BytesPerSecond = rate
	}
}

// GetState returns the state at a time.
func (t LinkTimeline) GetState(at time.Duration) LinkState { return t[t.findIndex(at)] }

// GetUncutTime returns the first time from at onwards at which the direction is not cut.
func (t LinkTimeline) GetUncutTime(at time.Duration) time.Duration {
	for index := t.findIndex(at); t[index].IsCut; index++ {
		at = t[index+1].Start
	}
	return at
}

// HasCap reports whether the bandwidth is capped at any time.
func (t LinkTimeline) HasCap() bool {
	return slices.ContainsFunc(t, func(state LinkState) bool { return state.BytesPerSecond > 0 })
}

func (t LinkTimeline) findIndex(at time.Duration) int {
	index, isExact := slices.BinarySearchFunc(t, at, func(state LinkState, at time.Duration) int { return cmp.Compare(state.Start, at) })
	if isExact {
		return index
	}
	return max(index-1, 0)
}

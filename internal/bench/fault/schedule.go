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
	servers scenario.Servers
	// Faults hit whole servers, and NodeFaults, in the order of their starts, one node each. Both leave out those
	// that begin after the end of the run.
	Faults     []Interval
	NodeFaults []*NodeFault
}

// Interval is a fault that is active from Start until End, which is at most the run's duration.
type Interval struct {
	scenario.Fault
	Start, End time.Duration
}

// NewSchedule returns the schedule of faults in a run of s.
func NewSchedule(s *scenario.Scenario, faults []scenario.Fault) *Schedule {
	schedule := &Schedule{network: s.Network, servers: s.Servers}
	for _, f := range faults {
		if f.At < s.Duration {
			schedule.addFault(Interval{f, f.At.ToDuration(), min(f.At+f.For, s.Duration).ToDuration()})
		}
	}
	slices.SortStableFunc(schedule.NodeFaults, func(a, b *NodeFault) int { return cmp.Compare(a.Start, b.Start) })
	return schedule
}

// addFault treats the only node of a server as the whole server.
func (s *Schedule) addFault(f Interval) {
	f.Servers = slices.DeleteFunc(slices.Clone(f.Servers), func(server int) bool {
		isNodeFault := f.Node != "" && s.servers.GetNodeCount(server) > 1
		if isNodeFault {
			s.NodeFaults = append(s.NodeFaults, newNodeFault(f, server))
		}
		return isNodeFault
	})
	if len(f.Servers) > 0 {
		s.Faults = append(s.Faults, f)
	}
}

// ListOutages returns the intervals in which any server is stopped or lacks a node.
func (s *Schedule) ListOutages() (outages []Interval) {
	for _, f := range s.Faults {
		if slices.Contains([]scenario.FaultKind{scenario.FaultKill, scenario.FaultPause, scenario.FaultWipe, scenario.FaultRollback}, f.Kind) {
			outages = append(outages, f)
		}
	}
	for _, f := range s.NodeFaults {
		if f.RemovesNode() {
			outages = append(outages, f.Interval)
		}
	}
	return outages
}

// ListIsolations returns the intervals in which server's devices cannot reach any of its nodes.
func (s *Schedule) ListIsolations(server int) []Interval {
	return slices.DeleteFunc(slices.Clone(s.Faults), func(f Interval) bool {
		return f.Kind != scenario.FaultIsolate || !slices.Contains(f.Servers, server)
	})
}

// FindNodeIsolationEnd returns the first time from at onwards at which no fault of node alone cuts off its devices.
func (s *Schedule) FindNodeIsolationEnd(node Node, at time.Duration) time.Duration {
	for _, f := range s.NodeFaults {
		if f.Kind == scenario.FaultIsolate && f.Start <= at && at < f.End && f.Hits(node) {
			at = f.End
		}
	}
	return at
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

// BuildLinkTimeline is BuildNodeLinkTimeline for the first nodes of two servers.
func (s *Schedule) BuildLinkTimeline(sender, receiver int) LinkTimeline {
	return s.BuildNodeLinkTimeline(Node{Server: sender}, Node{Server: receiver})
}

// BuildNodeLinkTimeline returns the conditions of what sender sends to receiver, with the targets that are known
// so far.
func (s *Schedule) BuildNodeLinkTimeline(sender, receiver Node) LinkTimeline {
	network := scenario.Network{RoundTrip: s.network.NodeRoundTrip}
	var faults []Interval
	if sender.Server != receiver.Server {
		network = s.network
		faults = slices.DeleteFunc(slices.Clone(s.Faults), func(f Interval) bool { return !f.affectsLink(sender.Server, receiver.Server) })
	}
	for _, f := range s.NodeFaults {
		if f.affectsNodeLink(sender, receiver) {
			faults = append(faults, f.Interval)
		}
	}
	starts := []time.Duration{-1}
	for _, f := range faults {
		starts = append(starts, f.Start, f.End)
	}
	slices.Sort(starts)
	var timeline LinkTimeline
	for _, start := range slices.Compact(starts) {
		state := LinkState{Start: start, Delay: network.RoundTrip.ToDuration() / 2, Jitter: network.Jitter.ToDuration() / 2}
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

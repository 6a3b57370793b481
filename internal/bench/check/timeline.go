package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// FaultKind is the `kind` of a scenario's fault.
type FaultKind string

// The fault kinds.
const (
	Partition FaultKind = "partition"
	Isolate   FaultKind = "isolate"
	Kill      FaultKind = "kill"
	Pause     FaultKind = "pause"
	Wipe      FaultKind = "wipe"
	Rollback  FaultKind = "rollback"
	ClockSkew FaultKind = "clock_skew"
	SlowLink  FaultKind = "slow_link"
)

// Fault is one planned fault. It must not take effect before Start.
type Fault struct {
	Kind       FaultKind
	Start, End time.Duration
	Servers    []int
	// From is the other side of a Partition. Empty means all other servers.
	From []int
	// IsOneWay makes a Partition drop only what Servers send.
	IsOneWay bool
	// LosesMarker is set if the next start has nothing in memory that shows whether its disk is old, as after a power loss.
	LosesMarker bool
	// Age is how long before Start the copy of a Rollback was taken.
	Age time.Duration
	// RoundTrip and MbitPerSecond describe a SlowLink. Zero leaves either unchanged.
	RoundTrip     time.Duration
	MbitPerSecond float64
	// IsApproximate is set if the fault may be shorter than stated.
	IsApproximate bool
	// isUpperBound marks a result of listMajorityLosses, during which the server may be up.
	isUpperBound bool
}

func (f Fault) losesDisk() bool   { return f.Kind == Wipe || f.Kind == Rollback }
func (f Fault) stopsServer() bool { return f.Kind == Kill || f.Kind == Pause || f.losesDisk() }

// TimelineOptions describes the federation and its faults.
type TimelineOptions struct {
	ServerCount int
	// ServerNames determine each server's mirrors. Nil means that the names sort like the numbers.
	ServerNames []string
	// RoundTrip is that of a link without a fault.
	RoundTrip  time.Duration
	Faults     []Fault
	NodeFaults []NodeFault
	// MayBeOverloaded reports, without the server's word, whether its load can overload it. Nil means that none can.
	MayBeOverloaded func(server int) bool
	// IsMachineSlow reports whether the environment is slowing the server now. Nil means that it slows none.
	IsMachineSlow func(server int) bool
	// KeyMbitPerSecond is the bandwidth that keys need on the busiest link. A cap at or above it excuses
	// nothing. Zero means that every cap is below it.
	KeyMbitPerSecond float64
	// EstimateLinkKeyBandwidth, unless nil, returns the lower need of one link. It applies while no link can carry a relayed path.
	EstimateLinkKeyBandwidth func(a, b int) float64
}

// Timeline says when each server was up and each pair was connected. Only the waits for mirrors depend on observations.
type Timeline struct {
	faults     []Fault
	nodeFaults []NodeFault
	overloads  overloadLog
	servers    []serverTimeline
	// paths has ServerCount² elements. A server's path to itself exists while it is up.
	paths []pathTimeline
	// restoreMutex guards each server's isServingFrom, and orders the updates of the sets that depend on it.
	restoreMutex sync.Mutex
}

type serverTimeline struct {
	down intervalSet
	// reachable is when the server is up and its devices are not cut off. reachableSettled leaves
	// out the catch-up allowances.
	reachable        intervalSet
	reachableSettled excusableSet
	// hasUnheardPeer includes each time at which a path to it is unheard.
	hasUnheardPeer intervalSet
	// diskLosses has its wipes and rollbacks, in the order of their starts.
	diskLosses []Fault
	mirrors    []int
	// writeQuorum is how many mirrors have a mirrored ban or leave.
	writeQuorum int
	// restores has one element for each of diskLosses, and for each start without a marker.
	restores []restore
	// isServingFrom has the times at which its roster stream opened (true) or broke (false).
	isServingFrom map[time.Duration]bool
	// connectedPeers and settledPeers index its paths. settledPeers ignores the waits for mirrors.
	connectedPeers, settledPeers peerIndex
}

type pathTimeline struct {
	// settled is connected without the catch-up allowances.
	connected intervalSet
	settled   excusableSet
	// capped is when the path has too little bandwidth for keys, and the allowance after that.
	capped intervalSet
	// reached is when data can flow from the source to the target, however slowly.
	reached intervalSet
	// unheard is when nothing that the source sent in the last 60 s can have reached the target,
	// over any chain of servers. expired is unheard without the target's allowances.
	unheard intervalSet
	expired excusableSet
}

// NewTimeline derives the timeline from the faults.
func NewTimeline(options TimelineOptions) (*Timeline, error) {
	if err := validateTimelineOptions(options); err != nil {
		return nil, err
	}
	count := options.ServerCount
	options.NodeFaults = slices.SortedStableFunc(slices.Values(options.NodeFaults), func(a, b NodeFault) int { return cmp.Compare(a.Start, b.Start) })
	options.Faults = slices.Concat(options.Faults, listMajorityLosses(options.NodeFaults, options.Faults...))
	for index, fault := range options.Faults {
		// A process that restarts at once has still lost its connections and its memory.
		if fault.stopsServer() && fault.Kind != Pause {
			options.Faults[index].End = max(fault.End, fault.Start+time.Microsecond)
		}
	}
	slices.SortStableFunc(options.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	timeline := &Timeline{
		faults:     options.Faults,
		nodeFaults: options.NodeFaults,
		overloads:  overloadLog{mayBeOverloaded: options.MayBeOverloaded, isMachineSlow: options.IsMachineSlow, byServer: make([]serverOverloads, count)},
		servers:    make([]serverTimeline, count),
		paths:      make([]pathTimeline, count*count),
	}
	boundaries := []time.Duration{always, never}
	for _, fault := range options.Faults {
		boundaries = append(boundaries, fault.Start, fault.End)
		if fault.losesDisk() {
			for _, server := range fault.Servers {
				losses := &timeline.servers[server].diskLosses
				*losses = append(*losses, fault)
			}
		}
	}
	for _, fault := range options.NodeFaults {
		boundaries = append(boundaries, fault.Start, fault.End)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)

	timeline.assignMirrors(options.ServerNames)
	builder := newTimelineBuilder(timeline)
	exact := options
	exact.Faults = slices.DeleteFunc(slices.Clone(options.Faults), func(f Fault) bool { return f.IsApproximate })
	for i, start := range boundaries[:len(boundaries)-1] {
		epoch := interval{start, boundaries[i+1]}
		builder.addEpoch(epoch, newTopology(options, start))
		builder.addReachedPaths(epoch, newTopology(exact, start))
	}
	builder.addRestores()
	timeline.indexPeers()
	return timeline, nil
}

func validateTimelineOptions(options TimelineOptions) error {
	if options.ServerCount < 1 {
		return fmt.Errorf("ServerCount is %d, expected at least 1", options.ServerCount)
	}
	if options.ServerNames != nil && len(options.ServerNames) != options.ServerCount {
		return fmt.Errorf("ServerNames has %d elements, expected %d", len(options.ServerNames), options.ServerCount)
	}
	kinds := []FaultKind{Partition, Isolate, Kill, Pause, Wipe, Rollback, ClockSkew, SlowLink}
	for index, fault := range options.Faults {
		if !slices.Contains(kinds, fault.Kind) {
			return fmt.Errorf("fault %d: unknown kind %q", index, fault.Kind)
		}
		if fault.End < fault.Start {
			return fmt.Errorf("fault %d: End %v is before Start %v", index, fault.End, fault.Start)
		}
		for _, server := range slices.Concat(fault.Servers, fault.From) {
			if server < 0 || server >= options.ServerCount {
				return fmt.Errorf("fault %d: server %d is outside 0 to %d", index, server, options.ServerCount-1)
			}
		}
	}
	return nil
}

func (t *Timeline) getPath(source, target int) *pathTimeline {
	return &t.paths[source*len(t.servers)+target]
}

// timelineBuilder extends a Timeline by one epoch, an interval of constant topology, at a time.
type timelineBuilder struct {
	timeline *Timeline
	// routes and routedSince are each path's route in the previous epoch, and its last change.
	routes      []route
	routedSince []time.Duration
	// heardAt is, for each path, the latest time at which the source sent something that can have
	// reached the target.
	heardAt []time.Duration
	// isBuffered is set for a path while its paused target may have unread data of its source.
	isBuffered []bool
	epochs     []reachabilityEpoch
}

func newTimelineBuilder(timeline *Timeline) *timelineBuilder {
	count := len(timeline.paths)
	return &timelineBuilder{
		timeline:    timeline,
		routes:      make([]route, count),
		routedSince: make([]time.Duration, count),
		isBuffered:  make([]bool, count),
		heardAt:     slices.Repeat([]time.Duration{always}, count),
	}
}

func (b *timelineBuilder) addEpoch(epoch interval, network *topology) {
	count := len(b.timeline.servers)
	for index := range b.timeline.servers {
		server := &b.timeline.servers[index]
		switch {
		case network.isDown[index]:
			server.down.add(epoch.start, epoch.end)
		case !network.isIsolated[index]:
			server.reachable.add(epoch.start, epoch.end)
			since := server.reachable[len(server.reachable)-1].start
			server.reachableSettled.planned.add(max(epoch.start, since+catchUpAllowance), epoch.end)
		}
	}
	for index := range b.timeline.paths {
		path, current := &b.timeline.paths[index], network.findRoute(index/count, index%count)
		if current.differsFrom(b.routes[index]) {
			b.routedSince[index] = epoch.start
		}
		b.routes[index] = current
		if current.exists() {
			path.connected.add(epoch.start, epoch.end)
			path.settled.planned.add(max(epoch.start, b.routedSince[index]+catchUpAllowance), epoch.end)
		}
		if current.isCapped {
			path.capped.add(epoch.start, epoch.end+catchUpAllowance)
		}
	}
	b.epochs = append(b.epochs, reachabilityEpoch{epoch, network.computeReachability(network.isDown)})
	b.addExpiries(epoch, network)
}

func (b *timelineBuilder) addReachedPaths(epoch interval, network *topology) {
	reaches := network.computeReachability(network.isProvablyDown)
	count := len(reaches)
	for index := range b.timeline.paths {
		source, target := index/count, index%count
		if b.isBuffered[index] && !network.isDown[target] {
			// The target reads that data now, even if the source is paused in turn.
			b.timeline.paths[index].reached.add(epoch.start, epoch.start+1)
		}
		b.isBuffered[index] = network.isPaused[target] && (b.isBuffered[index] || !network.isProvablyDown[source] && !network.isDropped[source][target])
		if reaches[source][target] {
			b.timeline.paths[index].reached.add(epoch.start, epoch.end)
		}
	}
}

func (b *timelineBuilder) addExpiries(epoch interval, network *topology) {
	reaches := network.computeReachability(network.isProvablyDown)
	count := len(reaches)
	for index := range b.timeline.paths {
		source, target := index/count, index%count
		if reaches[source][target] {
			b.heardAt[index] = epoch.end
			continue
		}
		for forwarder := range count {
			if reaches[forwarder][target] {
				b.heardAt[index] = max(b.heardAt[index], b.heardAt[source*count+forwarder])
			}
		}
		if !network.isDown[target] {
			b.timeline.paths[index].unheard.add(max(epoch.start, b.heardAt[index]+expiryLimit), epoch.end)
			if b.heardAt[index]+expiryLimit < epoch.end {
				b.timeline.servers[target].hasUnheardPeer.add(epoch.start, epoch.end)
			}
			upSince := b.routedSince[target*count+target]
			start := max(epoch.start, b.heardAt[index]+expiryLimit, upSince+catchUpAllowance)
			b.timeline.paths[index].expired.planned.add(start, epoch.end)
		}
	}
}

package check

import (
	"math"
	"slices"
	"time"
)

// topology is the state of the servers and links at one instant.
type topology struct {
	// isDown lifts a server's obligations. isProvablyDown implies it, and obliges the others to expire that server's members.
	// They differ while a node that has returned may or may not vote yet.
	isDown, isProvablyDown, isIsolated []bool
	// isPaused is set while a server's sockets take data that it does not read.
	isPaused []bool
	// isDropped[a][b] is set when what a sends to b is lost.
	isDropped [][]bool
	// roundTrip and mbitPerSecond apply to every link of a server. The latter is infinite unless keys on some link need more.
	roundTrip     []time.Duration
	mbitPerSecond []float64
	// estimateKeyBandwidth is nil if each link may need as much as the busiest.
	estimateKeyBandwidth func(a, b int) float64
}

func newTopology(options TimelineOptions, at time.Duration) *topology {
	count := options.ServerCount
	network := &topology{
		isDown:               make([]bool, count),
		isIsolated:           make([]bool, count),
		isPaused:             make([]bool, count),
		isDropped:            newMatrix(count),
		roundTrip:            slices.Repeat([]time.Duration{options.RoundTrip}, count),
		mbitPerSecond:        slices.Repeat([]float64{math.Inf(1)}, count),
		estimateKeyBandwidth: options.EstimateLinkKeyBandwidth,
	}
	for server := range count {
		network.isProvablyDown = append(network.isProvablyDown, lacksMajority(options.NodeFaults, server, at))
	}
	for _, fault := range options.Faults {
		if at < fault.Start || at >= fault.End {
			continue
		}
		for _, server := range fault.Servers {
			switch {
			case fault.stopsServer():
				network.isPaused[server] = fault.Kind == Pause && (network.isPaused[server] || !network.isDown[server])
				network.isDown[server] = true
				network.isProvablyDown[server] = network.isProvablyDown[server] || !fault.isUpperBound
			case fault.Kind == Isolate:
				network.isIsolated[server] = true
				network.dropTraffic(server, Fault{Servers: fault.Servers})
			case fault.Kind == Partition:
				network.dropTraffic(server, fault)
				network.estimateKeyBandwidth = nil // Any link may now carry a relayed path.
			case fault.Kind == SlowLink:
				network.roundTrip[server] = max(network.roundTrip[server], fault.RoundTrip)
				isEnough := options.KeyMbitPerSecond > 0 && fault.MbitPerSecond >= options.KeyMbitPerSecond
				if fault.MbitPerSecond > 0 && !isEnough {
					network.mbitPerSecond[server] = min(network.mbitPerSecond[server], fault.MbitPerSecond)
				}
			}
		}
	}
	return network
}

func newMatrix(size int) [][]bool {
	matrix := make([][]bool, size)
	for row := range matrix {
		matrix[row] = make([]bool, size)
	}
	return matrix
}

func (n *topology) dropTraffic(server int, partition Fault) {
	for other := range n.isDown {
		isOtherSide := slices.Contains(partition.From, other)
		if len(partition.From) == 0 {
			isOtherSide = !slices.Contains(partition.Servers, other)
		}
		if isOtherSide && other != server {
			n.isDropped[server][other] = true
			n.isDropped[other][server] = n.isDropped[other][server] || !partition.IsOneWay
		}
	}
}

// getRoundTrip returns never unless the link works in both directions.
func (n *topology) getRoundTrip(a, b int) time.Duration {
	switch {
	case n.isDown[a] || n.isDown[b] || n.isDropped[a][b] || n.isDropped[b][a]:
		return never
	case a == b:
		return 0
	}
	return max(n.roundTrip[a], n.roundTrip[b])
}

// route says how two servers are connected.
type route struct {
	isDirect bool
	// relays lists the third servers that can carry the path, if it is not direct.
	relays   []int
	isCapped bool
}

func (r route) exists() bool { return r.isDirect || len(r.relays) > 0 }

// differsFrom reports whether the path is new or may have changed. The relay in use is not
// observable, so the loss of any candidate counts. A further candidate changes nothing.
func (r route) differsFrom(previous route) bool {
	isLost := func(relay int) bool { return !slices.Contains(r.relays, relay) }
	return !previous.exists() || r.isDirect != previous.isDirect || slices.ContainsFunc(previous.relays, isLost)
}

func (n *topology) isLinkCapped(a, b int) bool {
	available := min(n.mbitPerSecond[a], n.mbitPerSecond[b])
	return !math.IsInf(available, 1) && (n.estimateKeyBandwidth == nil || available < n.estimateKeyBandwidth(a, b))
}

func (n *topology) findRoute(a, b int) route {
	found := route{isCapped: a != b && n.isLinkCapped(a, b)}
	if n.getRoundTrip(a, b) < connectedRoundTripMax {
		found.isDirect = true
		return found
	}
	hasUncappedRelay := false
	for relay := range n.isDown {
		if n.getRoundTrip(a, relay)+n.getRoundTrip(relay, b) < connectedRoundTripMax {
			found.relays = append(found.relays, relay)
			hasUncappedRelay = hasUncappedRelay || math.IsInf(n.mbitPerSecond[relay], 1)
		}
	}
	found.isCapped = found.isCapped || found.exists() && !hasUncappedRelay
	return found
}

// computeReachability says whether data can flow from one server to another at all: in one
// direction, at any speed, over any number of servers.
func (n *topology) computeReachability(isDown []bool) [][]bool {
	reaches := newMatrix(len(isDown))
	for a := range reaches {
		for b := range reaches {
			reaches[a][b] = !isDown[a] && !isDown[b] && !n.isDropped[a][b]
		}
	}
	for forwarder := range reaches {
		for a := range reaches {
			if !reaches[a][forwarder] {
				continue
			}
			for b, isReached := range reaches[forwarder] {
				reaches[a][b] = reaches[a][b] || isReached
			}
		}
	}
	return reaches
}

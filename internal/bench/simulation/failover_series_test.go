package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// verifyFailoverSeries isolates each leader before its first commit, for at least duration, while a lease is about to fire.
func (f *nodeFixture) verifyFailoverSeries(duration time.Duration) {
	getStayDuration := f.startVanishingDevice(1, "vanished")
	for _, node := range f.nodes {
		for _, other := range f.nodes {
			f.Network.SetConditions(node.Name, other.Name, memnet.Conditions{Latency: 20 * time.Millisecond})
		}
	}
	time.Sleep(limits.LeaseDelay - 3*time.Second)
	isolated := f.nodes[0]
	f.cutFromNodes(isolated)
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(5 * time.Millisecond) {
		if index := slices.IndexFunc(f.nodes, func(node *Server) bool { return node != isolated && node.isLeader(f.Context()) }); index >= 0 {
			// The other node has voted, and the new leader's first round of messages is still in transit.
			other := f.nodes[3-index-slices.Index(f.nodes, isolated)]
			f.cutFromNodes(f.nodes[index])
			f.Network.Heal(isolated.Name, other.Name)
			isolated = f.nodes[index]
			time.Sleep(500 * time.Millisecond) // The former leader learns that it no longer leads.
		}
	}
	f.requireStayWithinLimits("vanished", getStayDuration())
	f.requireSameMembership(f.devices...)
}

// P2, P8: a majority is up throughout, so no grace period begins.
func TestSeriesOfFailoversExtendsNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.MaxHandoverAge + 500*time.Millisecond) })
}

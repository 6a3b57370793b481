package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// AddDeviceNodes gives two of three scenarios with several nodes further ones that only serve devices, and faults of those. Half of
// the faults begin with that of another node, as in the loss of a site. It has a random stream of its own, so the rest of a
// seed's scenario stays the same.
func AddDeviceNodes(s *scenario.Scenario) {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(s.Seed), 0xed9e))}
	if len(s.Servers.NodeCounts) == 0 || g.IntN(3) == 0 {
		return
	}
	// The last choice gives such a node to a server that may have one voter.
	s.Servers.EdgeCounts = selectOne(g, []int{1}, []int{2}, []int{3}, []int{2, 1})
	earlier := s.Faults
	for server := range s.Servers.EdgeCounts {
		for index := s.Servers.GetVoterCount(server); index < s.Servers.GetNodeCount(server); index++ {
			added := scenario.Fault{
				At: g.drawSeconds(0, s.Duration-10), For: g.drawLength(), Servers: []int{server}, Node: scenario.NodeByIndex, NodeIndex: index,
				Kind: selectOne(g, scenario.FaultKill, scenario.FaultKill, scenario.FaultPause, scenario.FaultPause, scenario.FaultPartition, scenario.FaultIsolate),
			}
			if len(earlier) > 0 && g.IntN(2) == 0 {
				added.At = selectOne(g, earlier...).At
			}
			added.IsOneWay = added.Kind == scenario.FaultPartition && g.IntN(3) == 0
			s.Faults = append(s.Faults, added)
		}
	}
	slices.SortStableFunc(s.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
}

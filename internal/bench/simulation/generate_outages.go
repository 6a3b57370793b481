package simulation

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// addProviderOutage stops a fifth of the servers together. They have adjacent names, and so mirror each other.
func (g *generator) addProviderOutage() {
	outage := scenario.Fault{Kind: scenario.FaultKill, At: g.drawSeconds(15, 40), For: g.drawLength()}
	first, maxSpread := g.IntN(g.Servers.Count), selectOne[scenario.Seconds](g, 0, 1, 6)
	for offset := range g.Servers.Count / 5 {
		stop := outage
		stop.Servers, stop.For = []int{(first + offset) % g.Servers.Count}, outage.For+g.drawSeconds(0, maxSpread)
		g.Faults = append(g.Faults, stop)
	}
}

// addLongOutage takes one server away for several entry TTLs, during which some of its devices vanish.
func (g *generator) addLongOutage() {
	outage := scenario.Fault{
		Kind: selectOne(g, scenario.FaultKill, scenario.FaultPause, scenario.FaultIsolate), Servers: []int{g.diskVictim}, At: g.drawSeconds(15, 40), For: g.drawSeconds(100, 300),
	}
	g.Faults, g.Duration = append(g.Faults, outage), outage.At+outage.For+45
	for index := range g.CallGroups {
		group := &g.CallGroups[index]
		group.Phases = append(group.Phases, scenario.Phase{
			At: outage.At + g.drawSeconds(-5, outage.For), Action: scenario.ActionVanish, Fraction: 0.5, Arrival: scenario.ArrivalPoisson,
		})
		slices.SortStableFunc(group.Phases, func(a, b scenario.Phase) int { return cmp.Compare(a.At, b.At) })
	}
}

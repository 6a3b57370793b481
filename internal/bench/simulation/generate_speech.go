package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// AddSpeeches gives half of the call groups of a random scenario listeners that speak, and most of those summary rosters. Half of
// the speeches begin around the start or end of a fault. It draws from a stream of its own, so the seed's faults stay the same.
func AddSpeeches(s *scenario.Scenario) {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(s.Seed), 0x5bea4))}
	for index := range s.CallGroups {
		group := &s.CallGroups[index]
		if group.SenderFraction == 1 && g.IntN(4) > 0 {
			continue
		}
		group.SenderFraction, group.HasSummaryRoster = min(group.SenderFraction, 0.5), g.IntN(3) > 0
		for range 2 + g.IntN(4) {
			phase := scenario.Phase{
				At: g.drawSeconds(0, s.Duration-5), Action: scenario.ActionSpeak, Fraction: 0.3, Arrival: scenario.ArrivalPoisson,
				Gap: g.drawLength(), Prepare: selectOne(g, 0, 0, g.drawSeconds(0.01, 1), g.drawSeconds(1, 10)),
			}
			if len(s.Faults) > 0 && g.IntN(2) == 0 {
				fault := selectOne(g, s.Faults...)
				phase.At = min(max(selectOne(g, fault.At, fault.At+fault.For)+g.drawSeconds(-1, 3), 0), s.Duration-5)
			}
			group.Phases = append(group.Phases, phase)
		}
		slices.SortStableFunc(group.Phases, func(a, b scenario.Phase) int { return cmp.Compare(a.At, b.At) })
	}
}

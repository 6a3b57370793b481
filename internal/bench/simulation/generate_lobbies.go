package simulation

import (
	"math/rand/v2"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// AddLobbies gives half of the call groups of s a lobby, from one that is still dialling at its join to one that outlasts a fault.
// It has a random stream of its own, so the rest of a seed's scenario stays the same.
func AddLobbies(s *scenario.Scenario) {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(s.Seed), 0x10bb7))}
	for index := range s.CallGroups {
		if g.IntN(2) == 0 {
			s.CallGroups[index].Lobby = g.drawSeconds(0.01, selectOne[scenario.Seconds](g, 0.5, 5, 5, 30))
		}
	}
}

package simulation

import (
	"math/rand/v2"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/event"
)

// AddGuests gives every call group of s room version 4, and makes some or all of its users guests. It has a random stream of its own.
func AddGuests(s *scenario.Scenario) {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(s.Seed), 0x90e57))}
	for index := range s.CallGroups {
		s.CallGroups[index].RoomVersion, s.CallGroups[index].GuestFraction = event.RoomVersion4, selectOne(g, 0.3, 0.7, 1)
	}
}

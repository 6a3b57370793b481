package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
)

// drawRoomVersions gives each call group of s a room version, and some of them past attendees, an upgrade and settings. It has a
// random stream of its own, so a seed keeps its faults and phases.
func drawRoomVersions(s *scenario.Scenario) {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(s.Seed), event.RoomVersion4))}
	for index := range s.CallGroups {
		group := &s.CallGroups[index]
		group.RoomVersion, group.PastAttendeeCount = selectOne(g, event.RoomVersion3, event.RoomVersion4), selectOne(g, 0, 0, 0, 5, 80)
		for range selectOne(g, 0, 0, 1, 3) {
			change := scenario.RoomChange{At: g.drawSeconds(0, s.Duration-10)}
			if len(s.Faults) > 0 && g.IntN(2) == 0 {
				change.At = min(max(0, selectOne(g, s.Faults...).At+g.drawSeconds(-2, 4)), s.Duration-10)
			}
			if g.IntN(3) > 0 {
				change.Name, change.Value = room.InviteLevel.Name, selectOne(g, "0", "75", "")
			}
			group.RoomChanges = append(group.RoomChanges, change)
		}
		slices.SortStableFunc(group.RoomChanges, func(a, b scenario.RoomChange) int { return cmp.Compare(a.At, b.At) })
	}
}

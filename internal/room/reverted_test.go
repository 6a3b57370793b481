package room

import (
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

func TestRevertedEventsOfVersion2(t *testing.T) {
	// Each case returns the events that the creator's server must repeat.
	for name, addEvents := range map[string]func(h *history, base int) []int{
		"lock that loses to its ancestor": func(h *history, base int) []int {
			base = h.sendStep(opUnlock, 2, 0, base)
			locked := h.sendStep(opLock, 0, 0, base)
			h.sendStep(opLeave, 4, 4, base)
			return []int{locked}
		},
		"unlock that loses to its ancestor": func(h *history, base int) []int {
			base = h.sendStep(opLock, 2, 0, base)
			unlocked := h.sendStep(opUnlock, 0, 0, base)
			h.sendStep(opLeave, 4, 4, base)
			return []int{unlocked}
		},
		"unlock that loses to a concurrent lock": func(h *history, base int) []int {
			base = h.sendStep(opLock, 0, 0, base)
			h.sendStep(opUnlock, 0, 0, base)
			h.sendStep(opLock, 2, 0, base)
			return nil
		},
		"ban that loses to a kick": func(h *history, base int) []int {
			banned := h.sendStep(opBan, 0, 4, base)
			h.sendStep(opKick, 2, 4, base)
			return []int{banned}
		},
		"ban that is lifted": func(h *history, base int) []int {
			h.sendStep(opJoin, 4, 4, h.sendStep(opUnban, 2, 4, h.sendStep(opBan, 0, 4, base)))
			return nil
		},
		"level changes that lose to another user's": func(h *history, base int) []int {
			first := h.sendLevel(0, 2, 0, h.sendLevel(0, 2, 10, base))
			second := h.sendLevel(0, 3, 0, first)
			h.sendLevel(1, 4, 10, base)
			return []int{first, second}
		},
		"repeated level that loses to a promotion": func(h *history, base int) []int {
			repeated := h.sendLevel(0, 4, 0, base)
			h.sendLevel(1, 4, 70, base)
			return []int{repeated}
		},
		"another server's lock": func(h *history, base int) []int {
			base = h.sendStep(opUnlock, 2, 0, base)
			h.sendStep(opLock, 1, 0, base)
			h.sendStep(opLeave, 4, 4, base)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, event.RoomVersion)
			h.LocalServer = event.GetServerName(creator)
			var expected, actual []event.ID
			for _, index := range addEvents(h, h.base) {
				expected = append(expected, h.events[index].ID)
			}
			for id, isFound := h.PopRevertedEvent(); isFound; id, isFound = h.PopRevertedEvent() {
				actual = append(actual, id)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("the reverted events are %v, expected %v", actual, expected)
			}
		})
	}
}

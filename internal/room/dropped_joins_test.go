package room

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/test/slow"
)

// In each case user 1, who has level 100, returns after a kick, and an event of revoker drops that join.
var droppedReturns = map[string]func(h *history, kick, revoker int) (join int){
	"lock": func(h *history, kick, revoker int) int {
		h.sendStep(opLock, revoker, 0, kick)
		return h.sendStep(opJoin, 1, 1, kick)
	},
	"ban of the inviter": func(h *history, kick, revoker int) int {
		lock := h.sendStep(opLock, 0, 0, kick)
		h.sendStep(opBan, revoker, 4, lock)
		return h.sendStep(opJoin, 1, 1, h.sendStep(opInvite, 4, 1, lock))
	},
	"lock against the inviter": func(h *history, kick, revoker int) int {
		h.sendStep(opLock, revoker, 0, kick)
		return h.sendStep(opJoin, 1, 1, h.sendStep(opInvite, 5, 1, h.sendStep(opLock, 3, 0, h.sendStep(opJoin, 5, 5, kick))))
	},
}

func TestKickedModeratorLosesItsEventsWithItsReturn(t *testing.T) {
	for name, addReturn := range droppedReturns {
		for _, revoker := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s by user %d", name, revoker), func(t *testing.T) {
				h := newHistory(t, event.RoomVersion3)
				join := addReturn(h, h.sendStep(opKick, 0, 1, h.base), revoker)
				if ban := h.sendStep(opBan, 1, 6, join); revoker == 0 {
					h.expectEffects(nil, []int{join, ban, h.sendStep(opUnlock, 1, 0, ban)})
				} else {
					h.expectEffects([]int{ban}, []int{join})
				}
			})
		}
	}
}

func TestEventsAfterADroppedReturnAreIndependentOfTheOrder(t *testing.T) {
	slow.SkipIfShort(t)
	for name, addReturn := range droppedReturns {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(300) {
				h, random := newHistory(t, event.RoomVersion3), rand.New(rand.NewPCG(seed, 4))
				kick := h.sendStep(opKick, 0, 1, h.base)
				join := addReturn(h, kick, pick(random, 0, 2))
				h.generateSteps(random, []int{kick, join, pick(random, kick, join)}, 6+random.IntN(25))
				h.expectOrderIndependence(seed)
			}
		})
	}
}

package room

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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
		"ban by a moderator who was later demoted": func(h *history, base int) []int {
			banned := h.sendStep(opBan, 2, 4, base)
			h.sendLevel(0, 2, 0, banned)
			h.sendStep(opJoin, 5, 5, base)
			return []int{banned}
		},
		"ban that a concurrent demotion revokes": func(h *history, base int) []int {
			h.sendLevel(0, 2, 50, h.sendLevel(0, 2, 0, base), h.sendStep(opBan, 2, 4, base))
			return nil
		},
		"joins before and during a lock": func(h *history, base int) []int {
			joined := h.sendStep(opJoin, 5, 5, base)
			h.sendStep(opLock, 0, 0, joined)
			h.sendStep(opJoin, 6, 6, base)
			return []int{joined}
		},
		"lock that another server's upgrade records as lost": func(h *history, base int) []int {
			base = h.sendStep(opUnlock, 2, 0, base)
			locked := h.sendStep(opLock, 0, 0, base)
			h.sendStep(opUpgrade, 1, 0, locked, h.sendStep(opLeave, 4, 4, base))
			return []int{locked}
		},
		"lock that was lost under an earlier release": func(h *history, base int) []int {
			h.LocalServer = ""
			base = h.sendStep(opUnlock, 2, 0, base)
			merged := h.sendStep(opJoin, 5, 5, h.sendStep(opLock, 0, 0, base), h.sendStep(opLeave, 4, 4, base))
			h.LocalServer = event.GetServerName(creator)
			h.sendStep(opInvite, 0, 6, merged)
			h.sendStep(opLeave, 3, 3, merged)
			return nil
		},
		"revoked join whose user was invited before the baseline": func(h *history, base int) []int {
			h.LocalServer = event.GetServerName(historyUsers[5])
			invited := h.sendStep(opInvite, 0, 5, h.sendStep(opJoin, 5, 5, base), h.sendStep(opLock, 0, 0, base))
			h.sendAt(&pb.Event{Sender: "@other:f", CreatedAtMs: 1, IsBaseline: true, Content: leave("@other:f").Content}, h.sendAt(invite(creator, "@other:f"), h.events[invited].ID))
			h.sendAt(leave(historyUsers[4]), h.events[invited].ID)
			return nil
		},
		"invite by a member who was later kicked": func(h *history, base int) []int {
			h.LocalServer = event.GetServerName(historyUsers[4])
			invited := h.sendStep(opInvite, 4, 5, base)
			h.sendStep(opKick, 0, 4, invited)
			h.sendStep(opJoin, 6, 6, base)
			return []int{invited}
		},
		"leave that loses to a concurrent invite": func(h *history, base int) []int {
			h.LocalServer = event.GetServerName(historyUsers[5])
			base = h.sendStep(opInvite, 0, 5, base)
			left := h.sendStep(opLeave, 5, 5, base)
			h.sendStep(opInvite, 1, 5, base)
			return []int{left}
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
			var expected []event.ID
			for _, index := range addEvents(h, h.base) {
				expected = append(expected, h.events[index].ID)
			}
			loaded := NewGraph(h.roomID)
			loaded.LocalServer = h.LocalServer
			loaded.Load(func() {
				for _, added := range h.events {
					must(loaded.Add(added))
				}
			})
			for name, graph := range map[string]*Graph{"running": h.Graph, "loaded": loaded} {
				if actual := listRevertedIDs(graph); !slices.Equal(actual, expected) {
					t.Errorf("the reverted events of the %s graph are %v, expected %v", name, actual, expected)
				}
			}
		})
	}
}

func listRevertedIDs(graph *Graph) (ids []event.ID) {
	if graph.MayHaveRevertedEvents() {
		graph.FindRevertedEvents()
		found, _ := graph.GetRevertedEvents()
		for _, reverted := range found {
			ids = append(ids, reverted.ID)
		}
	}
	return ids
}

// The search builds lineages in a room of version 2, on which no later resolution may depend.
func TestSearchForRevertedEventsChangesNoState(t *testing.T) {
	revertedCount := 0
	for seed := range uint64(300) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newHistory(t, event.RoomVersion)
		h.LocalServer = event.GetServerName(creator)
		heads := []int{h.base, h.base, h.base}
		for range 8 {
			h.generateSteps(random, heads, 4)
			revertedCount += len(listRevertedIDs(h.Graph))
		}
		if sender := slices.Index(historyUsers, h.FindJoinedUser("b")); sender >= 0 {
			h.send(NewUpgradeBody(historyUsers[sender]))
			listRevertedIDs(h.Graph)
		}
		if replayed := replayGraph(t, h.events); !slices.Equal(listStateIDs(h.Graph, h.current), listStateIDs(replayed, replayed.current)) {
			t.Fatalf("seed %d: the state differs from that of a graph without searches", seed)
		}
	}
	if revertedCount < 100 {
		t.Errorf("the searches found %d reverted events, expected at least 100", revertedCount)
	}
}

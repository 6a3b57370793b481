package engine

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newConcurrentJoins has 25 servers write joins at once, each on top of the previous 25.
func newConcurrentJoins(joinCount int) *controlHistory {
	const serverCount = 25
	h, head := newControlHistory()
	for parents := []event.ID{head}; len(h.events) < joinCount; {
		var heads []event.ID
		for serverIndex := range serverCount {
			userID := fmt.Sprintf("@user%d:s%d", len(h.events), serverIndex)
			heads = append(heads, h.appendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, parents...))
		}
		parents = heads
	}
	return h
}

// BenchmarkAttachJoins adds 2,000 joins as a resident gets them, and as an entrant does.
func BenchmarkAttachJoins(b *testing.B) {
	h := newConcurrentJoins(2000)
	byOrigin := slices.SortedStableFunc(slices.Values(h.events), func(first, second *event.Event) int { return cmp.Compare(first.Stream.Origin, second.Stream.Origin) })
	for name, events := range map[string][]*event.Event{"in order": h.events, "by origin": byOrigin} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				graph := newControlGraph(h.roomID)
				graph.cachedSizes = make(map[string]int)
				for _, added := range events {
					graph.add(added, false, hasUnlimitedTime)
				}
				if graph.waiting != nil {
					b.Fatalf("%d events wait, expected none", graph.waiting.count)
				}
			}
		})
	}
}

func BenchmarkLoadJoins(b *testing.B) {
	for _, joinCount := range []int{2000, 20_000} {
		b.Run(fmt.Sprint(joinCount), func(b *testing.B) {
			opened := must(store.Open(store.Options{Directory: b.TempDir()}))
			defer opened.Close()
			newConcurrentJoins(joinCount).storeEvents(opened)
			for b.Loop() {
				loaded := loadEngine(opened)
				if loaded.loaders.Wait(); len(loaded.rooms) != 1 {
					b.Fatalf("%d rooms are loaded, expected 1", len(loaded.rooms))
				}
			}
		})
	}
}

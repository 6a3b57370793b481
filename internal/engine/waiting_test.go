package engine

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type memoryPageFile map[uint32]*paged.Page

func (f memoryPageFile) WritePage(slot uint32, page *paged.Page) { f[slot] = page }
func (f memoryPageFile) AwaitCapacity() error                    { return nil }

func (f memoryPageFile) ReadPage(slot uint32, page *paged.Page) error {
	*page = *f[slot]
	return nil
}

// Every trim evicts every page, so a write through a stale pointer fails a checksum.
func TestWaitingEventsAgreeWithASearchInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, _ := newControlHistory()
		for index := range 30 {
			userID := fmt.Sprintf("@user%d:%s", index, rapid.SampledFrom(abm).Draw(t, "origin"))
			drawParent := func() event.ID { return h.events[len(h.events)-rapid.IntRange(1, 3).Draw(t, "distance")].ID }
			h.appendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, slices.Compact([]event.ID{drawParent(), drawParent()})...)
		}
		graph, stored, pendingSize := newControlGraph(h.roomID), make(map[event.ID]*event.Event), 0
		graph.EnablePaging(paged.NewCache(memoryPageFile{}, 1, 0))
		graph.cachedSizes = map[string]int{"m": maxCachedSize}
		graph.findStored = func(id event.ID) *event.Event { return stored[id] }
		graph.chargePending = func(_ string, size int) { pendingSize += size }
		for _, added := range rapid.Permutation(h.events).Draw(t, "order") {
			hasTime := rapid.Bool().Draw(t, "hasTime")
			graph.add(added, false, func() bool { return hasTime })
			if stored[added.ID] = added; !hasTime {
				continue
			}
			// dependents has the origins that wait for each missing parent.
			dependents, expectedSize := make(map[event.ID][]string), 0
			for id, waiting := range stored {
				if graph.Has(id) {
					continue
				}
				for stored[id] != nil {
					id, _ = graph.FindMissingParent(stored[id])
				}
				dependents[id], expectedSize = append(dependents[id], waiting.Stream.Origin), expectedSize+len(waiting.Signed.Body)
			}
			for _, serverName := range abm {
				var expected [][]byte
				for id, names := range dependents {
					if slices.Contains(names, serverName) {
						expected = append(expected, id[:])
					}
				}
				if slices.SortFunc(expected, bytes.Compare); len(expected) == 0 {
					continue
				}
				actual := slices.SortedFunc(slices.Values(graph.waiting.listMissingParents(serverName, len(expected))), bytes.Compare)
				if !slices.EqualFunc(actual, expected, bytes.Equal) {
					t.Fatalf("the first parents to request from %s are %.4x, expected %.4x", serverName, actual, expected)
				}
			}
			for _, parent := range h.events {
				expected := slices.ContainsFunc(dependents[parent.ID], func(name string) bool { return name != parent.Stream.Origin })
				if graph.waiting.isAwaited(parent) != expected || pendingSize != expectedSize {
					t.Fatalf("isAwaited is %t with %d pending bytes, expected %t and %d", graph.waiting.isAwaited(parent), pendingSize, expected, expectedSize)
				}
			}
		}
		if graph.advance(hasUnlimitedTime); graph.waiting != nil || pendingSize != 0 || graph.cachedSizes["a"] != 0 {
			t.Fatalf("%d bytes are pending and %d cached after the last event, expected 0", pendingSize, graph.cachedSizes["a"])
		}
	})
}

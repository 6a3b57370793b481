package graph

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/paged"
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
	serverNames := []string{"a", "b", "m"}
	rapid.Check(t, func(t *rapid.T) {
		h, _ := newControlHistory()
		for index := range 30 {
			userID := fmt.Sprintf("@user%d:%s", index, rapid.SampledFrom(serverNames).Draw(t, "origin"))
			drawParent := func() event.ID { return h.Events[len(h.Events)-rapid.IntRange(1, 3).Draw(t, "distance")].ID }
			h.AppendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, slices.Compact([]event.ID{drawParent(), drawParent()})...)
		}
		tuning, stored := NewTuning(), make(map[event.ID]*event.Event)
		tuning.Pages, tuning.MaxCachedSize = paged.NewCache(memoryPageFile{}, 1, 0), 2*cachedEventOverhead
		pool := NewPool(Options{ServerName: "a", Clock: clock.NewRuntime(), Tuning: tuning})
		owner := pool.NewGraph(h.RoomID)
		owner.Open() // The test is one iteration, so no job starts.
		graph := owner.current
		graph.findStored = func(id event.ID) *event.Event { return stored[id] }
		sumSizes := func(sizes *sharedCounts[string]) int {
			return sizes.getCount("a") + sizes.getCount("b") + sizes.getCount("m")
		}
		for _, added := range rapid.Permutation(h.Events).Draw(t, "order") {
			hasTime := rapid.Bool().Draw(t, "hasTime")
			stored[added.ID], pool.inlineDeadline = added, math.MaxInt64
			if !hasTime {
				pool.inlineDeadline = 1
			}
			if owner.Add(added, FromPeer); !hasTime || graph.waiting.hasReadyEvents() {
				continue
			}
			pendingSize := sumSizes(&pool.pendingSizes)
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
			for _, serverName := range serverNames {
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
			for _, parent := range h.Events {
				expected := slices.ContainsFunc(dependents[parent.ID], func(name string) bool { return name != parent.Stream.Origin })
				if graph.waiting.isAwaited(parent) != expected || pendingSize != expectedSize {
					t.Fatalf("isAwaited is %t with %d pending bytes, expected %t and %d", graph.waiting.isAwaited(parent), pendingSize, expected, expectedSize)
				}
			}
		}
		graph.hasTime = hasUnlimitedTime
		graph.attachReady()
		if pendingSize, cachedSize := sumSizes(&pool.pendingSizes), sumSizes(&pool.cachedSizes); graph.waiting != nil || pendingSize != 0 || cachedSize != 0 {
			t.Fatalf("%d bytes are pending and %d cached after the last event, expected 0", pendingSize, cachedSize)
		}
	})
}

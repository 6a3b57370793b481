package requests

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/core/rooms"
)

var testRoomIDs = []string{"a", "b", "c", "d", "e"}

func drawSelection(t *rapid.T) rooms.Selection {
	return rapid.MapOf(rapid.SampledFrom(testRoomIDs), rapid.Just(true)).Draw(t, "roomIDs")
}

func TestWatcherIndexMatchesAScanOfAllWatchers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index watcherIndex
		var watchers []*watcher
		for range 30 {
			if len(watchers) == 0 || rapid.Bool().Draw(t, "isAddition") {
				added := &watcher{roomIDs: drawSelection(t)}
				watchers = append(watchers, added)
				index.addWatcher(added)
			} else {
				removedIndex := rapid.IntRange(0, len(watchers)-1).Draw(t, "removedIndex")
				index.removeWatcher(watchers[removedIndex])
				watchers = slices.Delete(watchers, removedIndex, removedIndex+1)
			}
			for _, roomID := range testRoomIDs {
				expected := slices.DeleteFunc(slices.Clone(watchers), func(w *watcher) bool { return !w.roomIDs.Includes(roomID) })
				actual := index.listWatchers(roomID)
				if len(actual) != len(expected) || slices.ContainsFunc(expected, func(w *watcher) bool { return !slices.Contains(actual, w) }) {
					t.Fatalf("room %s has the watchers %v, expected %v", roomID, actual, expected)
				}
			}
		}
		for _, w := range watchers {
			index.removeWatcher(w)
		}
		if keyCount := len(index.byRoomID); keyCount > 0 {
			t.Fatalf("an index without watchers has %d keys, expected 0", keyCount)
		}
	})
}

func TestSelectedRoomsMatchAScanOfAllRooms(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		selection, byRoomID := drawSelection(t), rapid.MapOf(rapid.SampledFrom(testRoomIDs), rapid.Int()).Draw(t, "byRoomID")
		expected := maps.Clone(byRoomID)
		maps.DeleteFunc(expected, func(roomID string, _ int) bool { return len(selection) > 0 && !selection[roomID] })
		if actual := maps.Collect(rooms.ListSelected(selection, byRoomID)); !maps.Equal(actual, expected) {
			t.Fatalf("ListSelected yields %v, expected %v", actual, expected)
		}
	})
}

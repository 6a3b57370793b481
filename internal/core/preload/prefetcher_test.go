package preload

import (
	"testing"

	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
)

func TestPrefetchedRoomIsTakenOnlyWhileItEqualsALoad(t *testing.T) {
	type fixture struct {
		*Prefetcher
		room, other *testRoom
		release     func()
	}
	for name, test := range map[string]struct {
		change  func(fixture)
		isTaken bool
	}{
		"unchanged":                  {func(fixture) {}, true},
		"write to another room":      {func(f fixture) { f.other.addEntry("a") }, true},
		"one of two holders is done": {func(f fixture) { f.PrefetchRooms([]string{f.room.id})() }, true},
		"write":                      {func(f fixture) { f.room.addEntry("a") }, false},
		"range deletion":             {func(f fixture) { f.room.applyWrite(func(batch *store.Batch) { batch.ClearBacklog(f.room.hash) }) }, false},
		"released":                   {func(f fixture) { f.release() }, false},
		"taken":                      {func(f fixture) { f.Take(f.room.id) }, false},
		"deferred write": {func(f fixture) {
			batch := f.store.NewBatch()
			batch.SetBacklogged(f.room.hash, f.room.head, true)
			must(0, store.DeferApply(f.store, batch))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			opened := openStore()
			defer opened.Close()
			pool := graph.NewPool(newOptions(opened))
			defer pool.Close()
			f := fixture{Prefetcher: NewPrefetcher(opened, pool, Rooms{}), room: createRoom(opened, 0), other: createRoom(opened, 1)}
			f.release = f.PrefetchRooms([]string{f.room.id, f.room.id, "!unknown:a"})
			test.change(f)
			control, stored := f.Take(f.room.id)
			if (control != nil) != test.isTaken {
				t.Fatalf("Take returned the graph %p, expected one: %v", control, test.isTaken)
			}
			if test.isTaken {
				if actual, expected := describeRoom(&Room{Graph: control, Stored: stored}), describeStore(opened)[f.room.id]; actual != expected {
					t.Errorf("the prefetched room is %s, expected %s", actual, expected)
				}
			}
		})
	}
}

func TestActiveRoomIsNotPrefetched(t *testing.T) {
	opened := openStore()
	defer opened.Close()
	pool, r := graph.NewPool(newOptions(opened)), createRoom(opened, 0)
	defer pool.Close()
	prefetcher := NewPrefetcher(opened, pool, must(ListRooms(opened)))
	for _, isActive := range []bool{true, false} {
		defer prefetcher.PrefetchRooms([]string{r.id})()
		if control, _ := prefetcher.Take(r.id); (control == nil) != isActive {
			t.Errorf("Take returned the graph %p for a room with isActive %v", control, isActive)
		}
		prefetcher.SetActive(r.id, false)
	}
}

// panickingKeyOrder plants a defect in each load.
type panickingKeyOrder struct{ graph.KeyOrder }

func (panickingKeyOrder) GetKeyOrderID() []byte { panic("planted defect") }

// The event loop recovers from a panic, and refuses the caller that repeats it. Any other goroutine would end the process.
func TestLoadThatPanicsIsLeftToTheEventLoop(t *testing.T) {
	opened := openStore()
	defer opened.Close()
	options := newOptions(opened)
	options.KeyOrder = panickingKeyOrder{}
	pool, r := graph.NewPool(options), createRoom(opened, 0)
	defer pool.Close()
	prefetcher := NewPrefetcher(opened, pool, Rooms{})
	defer prefetcher.PrefetchRooms([]string{r.id})()
	if control, _ := prefetcher.Take(r.id); control != nil {
		t.Errorf("Take returned the graph %p, expected none", control)
	}
}

package graph

import (
	"testing"
	"testing/synctest"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

func TestLoadsOfLargeRoomsHoldABoundedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newTestOwner(t, nil)
		h, base := newControlHistory()
		appendBranch(h, "m", 2000, base)
		h.StoreEvents(o.store)
		for range maxLargeLoadCount {
			o.largeLoadSlots <- struct{}{}
		}
		results := make(chan int, 1)
		go func() {
			g, stored, err := o.loadInline(h.RoomID)
			if g == nil || err != nil {
				t.Errorf("LoadInline returned no graph, error = %v", err)
			}
			results <- len(stored.ControlEvents)
		}()
		if synctest.Wait(); len(results) > 0 {
			t.Error("the load did not wait for a slot")
		}
		<-o.largeLoadSlots
		if eventCount := <-results; eventCount > 0 {
			t.Errorf("the result keeps %d decoded events, expected none", eventCount)
		}
	})
}

func TestLoadsDoNotFillThePageCache(t *testing.T) {
	const maxPageCount, loadCount = 8192, 8
	file := memoryPageFile{}
	o := newTestOwner(t, func(tuning *Tuning, _ paged.File) { tuning.Pages = paged.NewCache(file, 1, maxPageCount) })
	h, base := newControlHistory()
	appendBranch(h, "m", 2000, base)
	h.StoreEvents(o.store)
	for index := range loadCount {
		if _, _, err := o.loadInline(h.RoomID); err != nil {
			t.Fatal(err)
		}
		if index == 0 && len(file) > 0 {
			t.Errorf("the first load evicted %d pages, expected none", len(file))
		}
	}
	if len(file) == 0 {
		t.Errorf("%d loads evicted no page", loadCount)
	}
}

package graph

import (
	"testing"
	"testing/synctest"
)

func TestLoadsOfLargeRoomsHoldABoundedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newTestOwner(t, nil)
		h, base := newControlHistory()
		h.appendBranch("m", 2000, base)
		h.storeEvents(o.store)
		for range maxLargeLoadCount {
			o.largeLoadSlots <- struct{}{}
		}
		results := make(chan int, 1)
		go func() {
			g, stored, err := o.loadInline(h.roomID)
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

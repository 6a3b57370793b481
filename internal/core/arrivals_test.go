package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

func TestErasureDeletesArrivalTimes(t *testing.T) {
	for name, isReplayed := range map[string]bool{"sweep": false, "replay": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a, wallClock := f.servers["a"], &adjustableWallClock{Clock: f.clock}
				a.clock = wallClock
				f.setRetention(nil)
				roomID := a.createRoom()
				wallClock.offsetNs.Store(int64(-time.Hour))
				a.visitCall("zoe", roomID)
				wallClock.offsetNs.Store(0)
				events, _, err := a.engine.options.Store.ListEvents(store.HashRoomID(roomID), nil, 1<<20, 1<<30)
				expectArrivalCount := func(step string, expected int) {
					arrivalCount := 0
					for _, stored := range must(events, err) {
						if stored.Stream.Class == event.ClassCall && must(a.engine.options.Store.HasArrival(stored.ID)) {
							arrivalCount++
						}
					}
					if arrivalCount != expected {
						t.Errorf("%s: %d events have an arrival time, expected %d", step, arrivalCount, expected)
					}
				}
				expectArrivalCount("before the erasure", 2)
				eraseUser := func() { a.eraseUser("zoe"); time.Sleep(10 * time.Second) }
				if isReplayed {
					a.replayLate(a.loseRecords(eraseUser)...)
				} else {
					eraseUser()
				}
				time.Sleep(10 * time.Second)
				expectArrivalCount("after the erasure", 0)
			})
		})
	}
}

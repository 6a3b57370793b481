package core

import (
	"fmt"
	"math/rand/v2"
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
						if stored.Stream.Class == event.ClassCall && must(a.engine.options.Store.ReadArrival(stored.ID)) != 0 {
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

const arrivalTestPeriod = 4 * time.Minute

// No mirror confirms a date of the origin, whose clock is wrong by up to two periods. The last server, which may be the origin,
// deletes. It crashes and reboots, gets its first peer, and may be down during a stay.
func TestUnconfirmedStayLastsOnePeriodFromItsArrival(t *testing.T) {
	const step, margin = arrivalTestPeriod / 8, arrivalTestPeriod/16 + 10*time.Second
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			names := abc[:1+seed%2]
			runFederation(t, names, func(f *testFederation) {
				random, wallClock := rand.New(rand.NewPCG(seed, 0)), &adjustableWallClock{Clock: f.clock}
				origin, deleter := f.servers["a"], f.servers[names[len(names)-1]]
				origin.clock, deleter.retentionPeriod = wallClock, new(arrivalTestPeriod)
				origin.restart()
				deleter.restart()
				time.Sleep(3 * time.Second)
				roomID := f.shareRoom(names...)
				keptUntil, deletedBy := map[string]time.Time{}, map[string]time.Time{}
				for index := range 20 {
					if index < 6 {
						user, isMissed := fmt.Sprint("u", index), origin != deleter && random.IntN(2) == 0
						if isMissed {
							deleter.crash()
						}
						wallClock.offsetNs.Store(random.Int64N(int64(4*arrivalTestPeriod)) - int64(2*arrivalTestPeriod))
						keptUntil[user] = time.Now().Add(arrivalTestPeriod)
						origin.visitCall(user, roomID)
						if wallClock.offsetNs.Store(0); isMissed {
							deleter.start()
							time.Sleep(5 * time.Second)
						}
						deletedBy[user] = time.Now().Add(arrivalTestPeriod + margin)
					}
					switch deleter.hasPeerClock = index >= 6; random.IntN(6) {
					case 0:
						deleter.crash()
						time.Sleep(step)
						deleter.start()
					case 1:
						deleter.createRoom() // Its commit is a checkpoint, so the reboot loses only its downtime.
						deleter.reboot()
						time.Sleep(step)
						deleter.start()
						for user := range deletedBy {
							deletedBy[user] = deletedBy[user].Add(step)
						}
					}
					time.Sleep(step)
					for user := range keptUntil {
						if now := time.Now(); now.Before(keptUntil[user]) {
							f.expectCallEventCounts(roomID, origin.getUserID(user), map[string]int{deleter.name: 2})
						} else if now.After(deletedBy[user]) {
							f.expectCallEventCounts(roomID, origin.getUserID(user), map[string]int{deleter.name: 0})
						}
					}
				}
			})
		})
	}
}

// Before format 6, most events got no arrival. They keep the rule of that time, for up to one period.
func TestStayWithoutAnArrivalExpiresByItsDateAndItsStream(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, wallClock := f.servers["a"], &adjustableWallClock{Clock: f.clock}
		a.clock = wallClock
		a.restart()
		time.Sleep(3 * time.Second)
		roomID, users := f.shareRoom("a"), []string{"old", "future", "backdated"}
		for index, periodCount := range []time.Duration{-2, 9, -2} {
			wallClock.offsetNs.Store(int64(periodCount * arrivalTestPeriod))
			a.visitCall(users[index], roomID)
		}
		wallClock.offsetNs.Store(0)
		events, _, err := a.engine.options.Store.ListEvents(store.HashRoomID(roomID), nil, 1<<20, 1<<30)
		must(0, a.engine.await(f.t.Context(), func() error {
			for _, stored := range must(events, err) {
				a.engine.loop.GetWrites().DeleteArrival(stored.ID)
			}
			return nil
		}))
		a.retentionPeriod = new(arrivalTestPeriod)
		a.restart()
		for _, expectedCounts := range [][]int{{0, 2, 2}, {0, 0, 0}} {
			time.Sleep(arrivalTestPeriod * 3 / 4)
			for index, user := range users {
				f.expectCallEventCounts(roomID, a.getUserID(user), map[string]int{"a": expectedCounts[index]})
			}
		}
	})
}

func TestConfirmedTimeCountsTheDowntimeOfAReboot(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		a.visitCall("u", roomID)
		a.retentionPeriod, a.hasPeerClock = new(arrivalTestPeriod), true
		a.restart()
		for _, expectedCount := range []int{2, 0} {
			time.Sleep(5 * time.Second)
			a.createRoom() // Its commit syncs the bound.
			a.reboot()
			time.Sleep(arrivalTestPeriod * 3 / 4)
			a.start()
			time.Sleep(5 * time.Second)
			f.expectCallEventCounts(roomID, a.getUserID("u"), map[string]int{"a": expectedCount})
		}
	})
}

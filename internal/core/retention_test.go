package core

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A device's lease fires, a moderator ends the call, and the sweep deletes the stay with the Expiry that would show that.
func TestDeviceWhoseStayWasDeletedDoesNotRejoinAnEndedCall(t *testing.T) {
	for _, isResume := range []bool{true, false} {
		runFederation(t, abc[:1], func(f *testFederation) {
			f.setRetention(map[string]time.Duration{"a": shortPeriod})
			roomID, _ := f.startCall(abc[:1])
			a := f.servers["a"]
			suspended := a.join("suspended", roomID)
			time.Sleep(time.Second)
			suspended.stopKeepAlives()
			time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
			must(a.engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", ""))
			time.Sleep(2 * shortPeriod)
			f.expectCallEventCounts(roomID, suspended.userID, map[string]int{"a": 0})

			suspended.session = must(a.edge.OpenSession(&pb.SessionOpen{UserId: suspended.userID, DeviceId: "phone"}, &struct{ *testDevice }{suspended}))
			suspended.mu.Lock()
			suspended.endReason = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
			suspended.mu.Unlock()
			message := suspended.newJoin(isResume)
			join := message.GetJoin()
			join.UnconfirmedMs = uint32(limits.MinRetentionPeriod.Milliseconds()) // shortPeriod stands for it.
			if !isResume {
				join.IsRejoin, join.PreviousPublicKey, join.PublicKey = true, join.PublicKey, append([]byte{^join.PublicKey[0]}, join.PublicKey[1:]...)
			}
			suspended.send(message)
			time.Sleep(time.Second)
			if reason := suspended.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				t.Errorf("isResume = %t: the membership ended with %v, expected CALL_ENDED", isResume, reason)
			}
			f.expectRoster(roomID, abc[:1])
		})
	}
}

// hookedEngine calls beforeDelete between a sweep's scan and its deletion.
type hookedEngine struct {
	retention.Engine
	beforeDelete func()
}

func (e hookedEngine) DeleteRecords(ctx context.Context, batch retention.Batch) ([]*retention.MembershipRecord, error) {
	e.beforeDelete()
	return e.Engine.DeleteRecords(ctx, batch)
}

func TestStayThatEndsDuringASweepIsKeptWholeForThePeriod(t *testing.T) {
	for _, sweeperName := range abc[:2] {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID, devices := f.startCall(abc[:2])
			sweeper, leaver := f.servers[sweeperName], devices[0]
			time.Sleep(2 * shortPeriod)
			devices[1].leave() // The sweep then finds only one stay without a recent event.
			time.Sleep(time.Second)
			endStay := sync.OnceFunc(func() {
				leaver.leave()
				time.Sleep(time.Second)
			})
			worker := &retention.Worker{
				ServerName: sweeperName, Period: shortPeriod, Store: sweeper.engine.options.Store, Clock: f.clock, Logger: slog.New(slog.DiscardHandler),
				ElapsedClock: sweeper.engine.loop.ElapsedClock,
				Engine:       hookedEngine{sweeper.engine, endStay},
				CompactLog:   func(context.Context, [][]byte, func([]byte) ([]byte, error)) error { return nil },
			}
			ctx, cancel := context.WithCancel(context.Background())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() { _ = worker.Run(ctx) })
			time.Sleep(shortPeriod / 2)
			f.expectCallEventCounts(roomID, leaver.userID, map[string]int{sweeperName: 2})
			time.Sleep(shortPeriod)
			f.expectCallEventCounts(roomID, leaver.userID, map[string]int{sweeperName: 0})
		})
	}
}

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

func TestExpiredStayThatArrivesAfterASweepIsDeletedAtOnce(t *testing.T) {
	const period = 8 * time.Minute
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		b.retentionPeriod, b.hasPeerClock = new(time.Duration), true
		b.restart()
		time.Sleep(3 * time.Second)
		roomID := f.shareRoom("b", "a")
		a.crash()
		b.visitCall("u", roomID)
		b.crash()
		time.Sleep(period + time.Minute)
		a.retentionPeriod = new(period)
		a.start()
		time.Sleep(3 * time.Second)
		b.start()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, b.getUserID("u"), map[string]int{"a": 0, "b": 2})
	})
}

// No server runs a retention.Worker, so the erasure stays pending.
func TestExportsOmitTheStaysOfAPendingErasure(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID, ctx := f.servers["a"], f.servers["b"], f.shareRoom("b", "a"), f.t.Context()
		b.visitCall("u", roomID)
		b.eraseUser("u")
		time.Sleep(time.Second)
		b.visitCall("u", roomID)
		f.expectCallEventCounts(roomID, b.getUserID("u"), map[string]int{"a": 4})
		if page := must(retention.ListUserEvents(ctx, a.engine.options.Store, []string{b.getUserID("u")}, nil)); len(page.Events) != 2 {
			f.t.Errorf("the export has %d events, expected the 2 of the later stay", len(page.Events))
		}
		history := must(a.engine.ListRoomEvents(ctx, &pb.ListEventsRequest{RoomId: roomID}))
		if expected := a.countStoredEvents(roomID) - 2; len(history.Events) != expected || !history.HasDeletedEvents {
			f.t.Errorf("the history has %d events and HasDeletedEvents %t, expected %d and true", len(history.Events), history.HasDeletedEvents, expected)
		}
	})
}

func TestFutureDatedStayDelaysNoLaterStaysExpiry(t *testing.T) {
	const period = 8 * time.Minute
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, wallClock := f.servers["a"], f.servers["b"], &adjustableWallClock{Clock: f.clock}
		a.retentionPeriod, b.clock = new(period), wallClock
		b.retentionPeriod, b.hasPeerClock = new(time.Duration), true
		a.restart()
		b.restart()
		time.Sleep(3 * time.Second)
		roomID := f.shareRoom("b", "a")
		wallClock.offsetNs.Store(int64(period * 3 / 4))
		b.visitCall("future", roomID)
		wallClock.offsetNs.Store(0)
		b.visitCall("later", roomID)
		time.Sleep(period + period/8)
		f.expectCallEventCounts(roomID, b.getUserID("later"), map[string]int{"a": 0})
		f.expectCallEventCounts(roomID, b.getUserID("future"), map[string]int{"a": 2})
	})
}

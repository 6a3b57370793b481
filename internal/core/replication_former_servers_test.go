package core

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func TestRestoredServerFetchesTheStaysUpToItsExitFromARoom(t *testing.T) {
	for _, exit := range []struct{ isKick, isDiskLost, hasErasure bool }{{}, {isKick: true}, {isDiskLost: true}, {isKick: true, isDiskLost: true}, {hasErasure: true}} {
		runFederation(t, abc[:2], func(f *testFederation) {
			f.t.Logf("%+v", exit)
			a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("b", "a")
			backup := a.copyDisk()
			b.visitCall("first", roomID)
			a.visitCall("u", roomID)
			b.visitCall("earlier", roomID)
			if exit.isKick {
				b.applyMemberAction("owner", roomID, a.getUserID("u"), requests.ActionLeave)
			} else {
				a.leaveRoom("u", roomID)
			}
			time.Sleep(time.Second)
			b.visitCall("later", roomID)
			if exit.hasErasure {
				b.eraseUser("first")
			}
			f.waitForUnloading("a", "b")
			if exit.isDiskLost {
				a.restartWithEmptyDisk()
			} else {
				a.crash()
				a.disk = backup
				a.start()
			}
			time.Sleep(5 * time.Second)
			f.expectCallEventCounts(roomID, a.getUserID("u"), map[string]int{"a": 2, "b": 2})
			f.expectCallEventCounts(roomID, b.getUserID("earlier"), map[string]int{"a": 2, "b": 2})
			f.expectCallEventCounts(roomID, b.getUserID("later"), map[string]int{"a": 0, "b": 2})
			f.waitForUnloading("a", "b")
		})
	}
}

// P3: the former server gets the join, but not the leave.
func TestRestoredFormerServerListsNoStayThatOutlastedItsExit(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("b", "a")
		backup := a.copyDisk()
		departed := b.join("departed", roomID)
		b.join("present", roomID)
		time.Sleep(time.Second)
		a.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		departed.leave()
		a.crash()
		a.disk = backup
		a.start()
		time.Sleep(5 * time.Second)
		f.expectCallEventCounts(roomID, b.getUserID("departed"), map[string]int{"a": 1, "b": 2})
		f.expectRoster(roomID, abc[:1])
		must(0, a.joinRoom("u", roomID))
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, abc[:2], b.getUserID("present"))
	})
}

// adjustableWallClock adds offsetNs to the wall time of Clock.
type adjustableWallClock struct {
	clock.Clock
	offsetNs atomic.Int64
}

func (c *adjustableWallClock) WallTime() time.Time {
	return c.Clock.WallTime().Add(time.Duration(c.offsetNs.Load()))
}

func TestRestoredFormerServerFetchesTheStaysAfterAFutureDatedOne(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) { f.checkRestoreAfterFutureDatedStays(1) })
}

func (f *testFederation) checkRestoreAfterFutureDatedStays(stayCount int) {
	a, b, wallClock := f.servers["a"], f.servers["b"], &adjustableWallClock{Clock: f.clock}
	b.clock = wallClock
	b.restart()
	time.Sleep(time.Second)
	roomID := f.shareRoom("b", "a")
	wallClock.offsetNs.Store(int64(24 * time.Hour))
	for range stayCount {
		b.visitCall("future", roomID)
	}
	wallClock.offsetNs.Store(0)
	b.visitCall("earlier", roomID)
	a.leaveRoom("u", roomID)
	time.Sleep(time.Second)
	b.visitCall("later", roomID)
	a.restartWithEmptyDisk()
	time.Sleep(10 * time.Second)
	f.expectCallEventCounts(roomID, b.getUserID("earlier"), map[string]int{"a": 2, "b": 2})
	f.expectCallEventCounts(roomID, b.getUserID("later"), map[string]int{"a": 0, "b": 2})
}

// D3: a and b lose their read limits with their disks.
func TestExportFailsWhileNoPeerHasAReadLimit(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoomWithClockOffset(-time.Hour)
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		for _, name := range abc {
			time.Sleep(10 * time.Second)
			f.servers[name].restartWithEmptyDisk()
		}
		c := f.servers["c"]
		for range 2 {
			time.Sleep(2 * rooms.IdleTimeout)
			expectErrorCode(f.t, c.engine.WaitForResync(context.Background()), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "withholds stays")
			_, err := c.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID})
			expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "withholds stays")
			c.restart()
		}
		time.Sleep(10 * time.Second)
		must(0, c.joinRoom("u", roomID))
		time.Sleep(10 * time.Second)
		must(0, c.engine.WaitForResync(context.Background()))
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"c": 2})
	})
}

// offsetWallClock adds offset to the wall time of Clock.
type offsetWallClock struct {
	clock.Clock
	offset time.Duration
}

func (c offsetWallClock) WallTime() time.Time { return c.Clock.WallTime().Add(c.offset) }

// shareRoomWithClockOffset returns a room of abc, whose owner's server a has a wall clock that is wrong by offset.
func (f *testFederation) shareRoomWithClockOffset(offset time.Duration) string {
	a := f.servers["a"]
	a.clock = offsetWallClock{f.clock, offset}
	a.restart()
	time.Sleep(time.Second)
	return f.shareRoom(abc...)
}

// R10: b has received the ban before it is connected to c again.
func TestBannedServerFetchesNoLaterStayIfTheBansClockWasAhead(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.shareRoomWithClockOffset(time.Hour)
		b.isolate()
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
		time.Sleep(20 * time.Second)
		b.visitCall("u", roomID)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		f.servers["c"].restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 0})
	})
}

// D3: c had the stay before it lost its disk.
func TestRestoredFormerServerFetchesEarlierStaysIfTheKicksClockWasBehind(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoomWithClockOffset(-time.Hour)
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		time.Sleep(10 * time.Second)
		f.servers["c"].restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 2})
	})
}

// D3: the future-dated events exceed a history page.
func TestRestoredFormerServerFetchesTheStaysAfterManyFutureDatedOnes(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) { f.checkRestoreAfterFutureDatedStays(1500) })
}

// D3: the kick has seen neither the stay nor its control parent, and is dated before both.
func TestRestoredFormerServerFetchesTheStaysThatWereConcurrentWithItsKick(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
		a.isolate()
		a.applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		b.visitCall("concurrent", roomID)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		b.visitCall("later", roomID)
		b.restart()
		f.servers["c"].restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@concurrent:b", map[string]int{"b": 2, "c": 2})
		f.expectCallEventCounts(roomID, "@later:b", map[string]int{"b": 2, "c": 0})
	})
}

// R10: b crashes with its link to c up, so it never sees that link end.
func TestBannedServerFetchesNoStayThatARestartedServerRecordedBeforeTheBanArrived(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoomWithClockOffset(time.Hour)
		b.visitCall("u", roomID)
		b.crash()
		a.applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
		a.crash()
		c.crash()
		b.start()
		time.Sleep(10 * time.Second)
		b.visitCall("u", roomID)
		a.start()
		time.Sleep(10 * time.Second)
		c.start()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"a": 4, "c": 2})
	})
}

func TestServerThatWasDownAtItsKickFetchesTheEarlierStays(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		c, roomID := f.servers["c"], f.shareRoomWithClockOffset(-time.Hour)
		c.crash()
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		c.start()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"c": 2})
	})
}

// c gets the second stay of a through b alone, so its read limit on a excludes that stay.
func TestExportFailsWithoutAStayThatARevokedServerRelayed(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.shareRoom(abc...)
		a.visitCall("owner", roomID)
		f.cut("a", "c")
		time.Sleep(10 * time.Second)
		a.visitCall("owner", roomID)
		time.Sleep(10 * time.Second)
		c.leaveRoom("u", roomID)
		time.Sleep(10 * time.Second)
		a.visitCall("owner", roomID)
		f.expectCallEventCounts(roomID, "@owner:a", map[string]int{"a": 6, "c": 4})
		f.revokeServer("b")
		a.restart()
		c.restartWithEmptyDisk()
		time.Sleep(time.Minute)
		f.expectCallEventCounts(roomID, "@owner:a", map[string]int{"a": 6, "c": 2})
		expectErrorCode(f.t, c.engine.WaitForResync(f.t.Context()), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "withholds stays")
	})
}

// The later stay follows the ban, of which b may not know. c never gets it (R10), and has the earlier one or says that it may not (D3).
func TestNoClockDisclosesAStayToAFormerServer(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				random := rand.New(rand.NewPCG(seed, 0))
				for _, name := range abc {
					f.servers[name].clock = offsetWallClock{f.clock, time.Duration(random.IntN(5)-2) * time.Hour}
					f.servers[name].restart()
				}
				time.Sleep(3 * time.Second)
				a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
				b.visitCall("earlier", roomID)
				if random.IntN(4) > 0 {
					b.isolate()
				}
				a.applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
				time.Sleep(20 * time.Second)
				b.visitCall("u", roomID) // The user is in the room, so the stay has no new control parent.
				if f.getLink("a", "b") == nil {
					f.connect("a", "b")
				}
				for _, restored := range []*testServer{a, b} {
					if time.Sleep(10 * time.Second); random.IntN(3) > 0 {
						restored.restartWithEmptyDisk()
					}
				}
				time.Sleep(10 * time.Second)
				c.restartWithEmptyDisk()
				time.Sleep(20 * time.Second)
				f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 0})
				if c.engine.WaitForResync(f.t.Context()) == nil {
					f.expectCallEventCounts(roomID, "@earlier:b", map[string]int{"c": 2})
				}
			})
		})
	}
}

// Release 0.2 stores a peer's second stay in the room, but leaves the read limit of its first exit.
func TestReadLimitFromBeforeARollbackWithholdsNoStay(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		b.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		firstLimit := must(a.engine.options.Store.FindReadLimit(store.HashRoomID(roomID), "b"))
		must(0, b.joinRoom("u", roomID))
		a.visitCall("visitor", roomID)
		b.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		must(0, a.engine.stage(func() error {
			a.engine.loop.GetWrites().PutReadLimit(store.HashRoomID(roomID), "b", firstLimit)
			return nil
		}))
		a.createRoom() // Its commit syncs that write.
		a.restart()
		time.Sleep(5 * time.Second)
		b.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"a": 2, "b": 2})
	})
}

// The peer sends no summary on the new link, since the servers share no room. One of release 0.2 sends none on request either.
func TestFormerServersHistoryRecoversFromAnInterruptedFetch(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := f.shareRoom("a", "b")
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
		time.Sleep(time.Second)
		a.join("u", roomID)
		time.Sleep(time.Second)
		a.restart() // It sends its former servers a summary, which names the join.
		dropFromA := func(isDropped func(*pb.ReplicationMessage) bool) {
			link := f.getLink("a", "b")
			link.configure(func() { link.isDropped = isDropped })
		}
		dropFromA(func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil })
		time.Sleep(3 * time.Second)
		f.cut("a", "b")
		listEvents := func() error {
			_, err := b.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID})
			return err
		}
		if listEvents() == nil {
			t.Fatal("the history is available during the cut, expected an interrupted fetch")
		}
		f.connect("a", "b")
		dropFromA(func(message *pb.ReplicationMessage) bool { return message.GetSummary() != nil })
		if err := listEvents(); err != nil {
			t.Errorf("ListRoomEvents after the heal: %v", err)
		}
	})
}

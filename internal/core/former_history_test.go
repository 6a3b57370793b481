package core

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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

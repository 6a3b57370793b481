package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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

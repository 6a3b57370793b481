package core

import (
	"testing"
	"time"
)

const exchangeTestPeriod = 8 * time.Minute

// runMissedStay has b record a stay under a clock with offset while a is absent, and then wait for delay. a has just
// returned when verify runs.
func runMissedStay(t *testing.T, offset, delay time.Duration, verify func(f *testFederation, roomID string)) {
	for name, absence := range map[string]struct{ begin, end func(*testFederation) }{
		"crash": {func(f *testFederation) { f.servers["a"].crash() }, func(f *testFederation) { f.servers["a"].start() }},
		"cut":   {func(f *testFederation) { f.cut("a", "b") }, func(f *testFederation) { f.connect("a", "b") }},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				// Without a worker, b dates its events as release 0.2 does.
				a, b, wallClock := f.servers["a"], f.servers["b"], &adjustableWallClock{Clock: f.clock}
				f.keepRoomVersion2()
				a.retentionPeriod, a.hasPeerClock, b.clock = new(exchangeTestPeriod), true, wallClock
				a.restart()
				b.restart()
				time.Sleep(3 * time.Second)
				roomID := f.shareRoom("b", "a")
				time.Sleep(idleTimeout / 2)
				absence.begin(f)
				wallClock.offsetNs.Store(int64(offset))
				b.visitCall("missed", roomID)
				wallClock.offsetNs.Store(0)
				time.Sleep(delay)
				absence.end(f)
				verify(f, roomID)
			})
		})
	}
}

func TestFetchedStayThatPredatesTheLastExchangeLastsItsPeriod(t *testing.T) {
	runMissedStay(t, -2*exchangeTestPeriod, 2*time.Minute, func(f *testFederation, roomID string) {
		time.Sleep(exchangeTestPeriod * 3 / 4)
		f.expectCallEventCounts(roomID, "@missed:b", map[string]int{"a": 2})
		time.Sleep(exchangeTestPeriod)
		f.expectCallEventCounts(roomID, "@missed:b", map[string]int{"a": 0})
	})
}

func TestFetchedStayThatFollowsTheLastExchangeExpiresByItsDate(t *testing.T) {
	runMissedStay(t, 0, exchangeTestPeriod*3/4, func(f *testFederation, roomID string) {
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@missed:b", map[string]int{"a": 2})
		time.Sleep(exchangeTestPeriod / 2)
		f.expectCallEventCounts(roomID, "@missed:b", map[string]int{"a": 0})
	})
}

func TestHistoryFromBeforeAnEntryExpiresByItsDate(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		f.keepRoomVersion2()
		a.retentionPeriod = new(exchangeTestPeriod)
		a.restart()
		time.Sleep(3 * time.Second)
		roomID := f.shareRoom("b", "a")
		time.Sleep(idleTimeout / 2)
		a.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		b.visitCall("missed", roomID)
		time.Sleep(exchangeTestPeriod * 3 / 4)
		must(0, a.joinRoom("u", roomID))
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@missed:b", map[string]int{"a": 2})
		time.Sleep(exchangeTestPeriod / 2)
		f.expectCallEventCounts(roomID, "@missed:b", map[string]int{"a": 0})
	})
}

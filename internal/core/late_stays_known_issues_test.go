//go:build knownissues

package core

import (
	"testing"
	"time"
)

func TestFutureDatedStayDelaysNoExpiryOnAServerWithoutPeers(t *testing.T) {
	const period = 8 * time.Minute
	runFederation(t, abc[:1], func(f *testFederation) {
		a, wallClock := f.servers["a"], &adjustableWallClock{Clock: f.clock}
		a.retentionPeriod, a.clock = new(period), wallClock
		a.restart()
		time.Sleep(3 * time.Second)
		roomID := f.shareRoom("a")
		wallClock.offsetNs.Store(int64(period * 3 / 4))
		a.visitCall("future", roomID)
		wallClock.offsetNs.Store(0)
		a.visitCall("later", roomID)
		time.Sleep(period + period/8)
		f.expectCallEventCounts(roomID, a.getUserID("later"), map[string]int{"a": 0})
	})
}

func TestFetchedUnconfirmedStayUnderAClockThatWasSetBackLastsItsPeriod(t *testing.T) {
	const period = 8 * time.Minute
	runFederation(t, abc[:2], func(f *testFederation) {
		// Without a worker, b dates its events as release 0.2 does.
		a, b, wallClock := f.servers["a"], f.servers["b"], &adjustableWallClock{Clock: f.clock}
		a.retentionPeriod, a.hasPeerClock, b.clock = new(period), true, wallClock
		f.keepRoomVersion2()
		a.restart()
		b.restart()
		time.Sleep(3 * time.Second)
		roomID := f.shareRoom("b", "a")
		time.Sleep(idleTimeout / 2) // a stores its exchange time, which the wrong date follows.
		a.crash()
		time.Sleep(2 * period)
		wallClock.offsetNs.Store(int64(-2 * period))
		b.visitCall("backdated", roomID)
		wallClock.offsetNs.Store(0)
		a.start()
		time.Sleep(period / 2)
		f.expectCallEventCounts(roomID, b.getUserID("backdated"), map[string]int{"a": 2})
	})
}

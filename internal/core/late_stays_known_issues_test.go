//go:build knownissues

package core

import (
	"testing"
	"time"
)

func TestFutureDatedStayDelaysNoUnconfirmedStaysExpiry(t *testing.T) {
	verifyExpiryAfterFutureDatedStay(t, false)
}

func TestFirstUnconfirmedStayUnderAClockThatWasSetBackLastsItsPeriod(t *testing.T) {
	const period = 8 * time.Minute
	runFederation(t, abc[:2], func(f *testFederation) {
		// Without a worker, b dates its events as release 0.2 does.
		a, b, wallClock := f.servers["a"], f.servers["b"], &adjustableWallClock{Clock: f.clock}
		a.retentionPeriod, b.clock = new(period), wallClock
		a.restart()
		b.restart()
		time.Sleep(3 * time.Second)
		roomID := f.shareRoom("b", "a")
		wallClock.offsetNs.Store(int64(-2 * period))
		b.visitCall("backdated", roomID)
		time.Sleep(period / 2)
		f.expectCallEventCounts(roomID, b.getUserID("backdated"), map[string]int{"a": 2})
	})
}

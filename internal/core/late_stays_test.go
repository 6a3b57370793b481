package core

import (
	"testing"
	"time"
)

func TestExpiredStayThatArrivesAfterASweepIsDeletedAtOnce(t *testing.T) {
	const period = 8 * time.Minute
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("b", "a")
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

package budget

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestHeartbeatsFollowTheCapacityThatALossHasShown(t *testing.T) {
	const capacity = 10_000
	b := New(Options{Clock: clock.NewRuntime()})
	requireInterval := func(situation string, connectionCount int, expected time.Duration) {
		t.Helper()
		if actual := b.GetHeartbeatInterval(connectionCount); actual != expected {
			t.Errorf("%s: the interval for %d connections is %v, expected %v", situation, connectionCount, actual, expected)
		}
	}
	playHost(&b.controller, capacity/2, capacity, 20*time.Second)
	requireInterval("without a loss", capacity, limits.MinHeartbeatInterval)
	playHost(&b.controller, 2*capacity, capacity, 2*time.Second)
	requireInterval("just after a loss", 1, limits.MaxHeartbeatInterval)
	playHost(&b.controller, capacity/2, capacity, 30*time.Second)
	requireInterval("30 s after a loss", capacity/5, limits.MinHeartbeatInterval)
	requireInterval("30 s after a loss", capacity, limits.MaxHeartbeatInterval)
	playHost(&b.controller, capacity/2, capacity, 31*time.Second)
	requireInterval("61 s after a loss", capacity, limits.MinHeartbeatInterval)
	for range minBusyCount {
		b.controller.observeMeasurement(measurement{spentRate: capacity, isBusy: true})
	}
	requireInterval("just after a backlog", 1, limits.MaxHeartbeatInterval)
}

package core

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

const downtimePollInterval = 20 * time.Millisecond

// waitForDowntime delays the first reading after a reboot, which fixes the clock's offset, until a peer's hello has stated the
// downtime. It waits for as long as a start waits for a peer.
func waitForDowntime(elapsedClock *elapsed.Clock, timer clock.Clock) {
	for elapsedClock.MayLearnDowntime() && timer.Now().Sub(elapsedClock.GetStartTime()) < limits.RecoveryTimeout {
		_ = timer.Sleep(context.Background(), downtimePollInterval) // The context never ends.
	}
}

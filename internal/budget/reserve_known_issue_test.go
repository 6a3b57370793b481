//go:build knownissues

package budget

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
)

// P5: a quiet member costs one write for each keep-alive, and a member of a busy call one write a second.
func TestMembersThatJoinedQuietCallsFitTheCPUWhenTheCallsBecomeBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityPercent = 20
		p, b := startProcess(t, capacityPercent, minCountedDelay)
		countAdmissions(b, Join, 5*time.Minute, &p.memberCount)
		if busyPercent := 100 * p.getLoad() * limits.KeepAliveInterval.Seconds(); busyPercent > capacityPercent {
			t.Errorf("%d admitted members need %.0f%% of a core in busy calls, expected at most %d%%", p.memberCount.Load(), busyPercent, capacityPercent)
		}
	})
}

// The process has no member. A peer's events, which never wait for the budget, use all of its CPU time.
func TestPeerThatUsesAllCPUTimeDoesNotStopJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeSource := clock.NewRuntime()
		startedAt := timeSource.Now()
		b := New(Options{
			Clock:          timeSource,
			WaitForBacklog: func() { _ = timeSource.Sleep(t.Context(), minCountedDelay) },
			ReadCPUUsage:   func() cpu.Usage { return cpu.Usage{Time: timeSource.Now().Sub(startedAt), Capacity: 1} },
		})
		go b.Run(t.Context())
		time.Sleep(time.Minute)
		var count atomic.Int64
		if countAdmissions(b, Join, time.Minute, &count); count.Load() == 0 {
			t.Error("no join was admitted in a minute of a peer's flood, expected a share of the CPU time for joins")
		}
	})
}

package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// stallLeader ends a call of memberCount on a leader of several nodes, in an iteration that lasts for gap. It reports whether that
// began a grace period.
func (f *testFederation) stallLeader(memberCount int, gap time.Duration) (hasGracePeriod bool) {
	a := f.servers["a"]
	a.hasOtherNodes = true
	a.restart()
	time.Sleep(time.Second)
	roomID := a.createRoom()
	for index := range memberCount {
		a.join(fmt.Sprint("member", index), roomID)
	}
	time.Sleep(2 * limits.GracePeriod)
	if count := len(a.listUsers(roomID)); count != memberCount {
		f.t.Fatalf("the call has %d members, expected %d", count, memberCount)
	}
	a.signingDelay.Store(int64(gap) / int64(2*memberCount)) // A leave reads the key for its signature and for its proof.
	startedAt := time.Now()
	must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
	a.signingDelay.Store(0)
	if duration := time.Since(startedAt); duration < gap {
		f.t.Fatalf("the end of the call took %v, expected at least %v", duration, gap)
	}
	must(0, a.engine.stage(func() error { hasGracePeriod = a.engine.loop.Now < a.engine.recovery.GetGraceEndTime(); return nil }))
	return hasGracePeriod
}

func TestLongIterationOfALeaderBeginsAGracePeriodOnlyIfItCouldCostALease(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		gap         time.Duration
		expected    bool
	}{
		"busy":                       {900, 2700 * time.Millisecond, false},
		"busy beyond LinkTimeout":    {900, 4 * time.Second, false},
		"busy beyond a failover":     {900, 6 * time.Second, true},
		"without a sign of progress": {1, 4400 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, []string{"a"}, func(f *testFederation) {
				if actual := f.stallLeader(test.memberCount, test.gap); actual != test.expected {
					t.Errorf("hasGracePeriod is %t, expected %t", actual, test.expected)
				}
			})
		})
	}
}

//go:build knownissues

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// See test/known-issues/late-path-among-stopped-nodes. The path can return just after any dial.
func TestLatePathReachesAWorkingNodeWithinTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialTimes := recordOutage(t, 16, time.Millisecond, time.Minute, func(string) string { return "drops" })["a.test:443"]
		var longestGap time.Duration
		for index := 1; index < len(dialTimes); index++ {
			longestGap = max(longestGap, dialTimes[index]-dialTimes[index-1])
		}
		if limit := limits.GracePeriod - limits.ResumeGrace; longestGap > limit {
			t.Errorf("the working node is dialled up to %v after the path returns, limit is %v", longestGap, limit)
		}
	})
}

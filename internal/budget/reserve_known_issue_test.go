//go:build knownissues

package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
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

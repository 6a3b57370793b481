package gateway

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestAddressOfAMemberHasASmallBudgetUntilItsLeaseHasEnded(t *testing.T) {
	var table memberAddressTable
	checkAdmittedCount := func(address string, elapsed time.Duration, expected int) {
		t.Helper()
		now, admittedCount := clock.Epoch.Add(elapsed), 0
		for range 100 {
			if account, isAdmitted := table.admitConnection(address, now); isAdmitted && account == (accountDigest{2}) {
				admittedCount++
			}
		}
		if table.removeExpired(now); admittedCount != expected {
			t.Errorf("%s after %v: admittedCount is %d, expected %d", address, elapsed, admittedCount, expected)
		}
	}
	table.addConnection("192.0.2.1", accountDigest{1})
	table.addConnection("192.0.2.1", accountDigest{2})
	checkAdmittedCount("192.0.2.2", 0, 0)
	checkAdmittedCount("192.0.2.1", 0, 8)
	checkAdmittedCount("192.0.2.1", time.Second, 2)
	table.removeConnection("192.0.2.1", clock.Epoch.Add(time.Second))
	checkAdmittedCount("192.0.2.1", time.Hour, 8)
	table.removeConnection("192.0.2.1", clock.Epoch.Add(time.Hour))
	checkAdmittedCount("192.0.2.1", time.Hour+limits.MaxSilence, 8)
	checkAdmittedCount("192.0.2.1", time.Hour+limits.MaxSilence+time.Second, 0)
	if len(table.byAddress) != 0 {
		t.Errorf("%d addresses remain, expected 0", len(table.byAddress))
	}
}

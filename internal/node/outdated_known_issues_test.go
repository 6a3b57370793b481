//go:build knownissues

package node

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

func TestMajorityWithALongerOutdatedLogLeadsWithinTheAllowance(t *testing.T) {
	runWithOutdatedNode(t, func(t *testing.T, g *testGroup, leader, current, outdated *machine) {
		current.cutPower()
		leader.commitRows("a")
		leader.cutPower()
		startedAt := time.Now()
		current.start()
		g.waitForLeader(2*limits.ConvergenceTimeout, current, outdated)
		if elapsed := time.Since(startedAt); elapsed > limits.ConvergenceTimeout {
			t.Errorf("the two elections took %v, expected at most %v", elapsed, limits.ConvergenceTimeout)
		}
	})
}

//go:build knownissues

package simulation

import (
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// P8. Each run draws which restarts are power losses, and about one in eight shows the bug.
func TestRollingRestartWithGapsOf100MillisecondsExpiresNobody(t *testing.T) {
	gap := scenario.Seconds(0.1)
	if *omitsTrigger {
		gap = 3
	}
	for index := 0; index < 150 && !t.Failed(); index++ {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Run("restart", func(t *testing.T) { simulateScenario(t, newRollingRestart(t, gap)) })
		})
	}
}

package simulation

import (
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/test/slow"
)

// Only a call of over 128 members has buckets, merged replies and early rotations. Each seed's first call becomes one,
// with few senders and steady churn.
func TestLargeCallSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, []Profile{SingleDisk, SeveralNodes}[seed%2])
			group := &s.CallGroups[0]
			group.Devices, group.SenderFraction = scenario.Distribution{Min: 170, Max: 170, Mean: 170}, 0.05
			group.Phases = []scenario.Phase{
				{Action: scenario.ActionJoin, Fraction: 1, Over: 5, Arrival: scenario.ArrivalPoisson},
				{At: 5, Action: scenario.ActionChurn, MeanStay: 400, VanishFraction: 0.2, Over: s.Duration - 5},
			}
			s.CallGroups = s.CallGroups[:1]
			simulateScenario(t, s)
		})
	}
}

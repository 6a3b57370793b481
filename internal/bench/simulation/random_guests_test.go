package simulation

import (
	"fmt"
	"testing"
)

// Admitted guests are under every promise, and waiting ones under P9.
func TestGuestSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+getReducedSeedCount(); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, []Profile{SingleDisk, SeveralNodes}[seed%2])
			AddLobbies(s)
			AddDeviceNodes(s)
			AddSpeeches(s)
			AddGuests(s)
			simulateScenario(t, s)
		})
	}
}

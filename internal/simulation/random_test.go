package simulation

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
)

var (
	firstSeed = flag.Int64("first-seed", 1, "first seed of TestRandomSchedules")
	seedCount = flag.Int64("seed-count", 16, "number of seeds of TestRandomSchedules")
)

func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { simulateScenario(t, GenerateScenario(seed)) })
	}
}

func TestSeedDeterminesScenario(t *testing.T) {
	if !reflect.DeepEqual(GenerateScenario(1), GenerateScenario(1)) || reflect.DeepEqual(GenerateScenario(1).Faults, GenerateScenario(2).Faults) {
		t.Error("expected equal scenarios for equal seeds, and different faults for different seeds")
	}
}

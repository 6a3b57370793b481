package simulation

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/test/slow"
)

var (
	firstSeed       = flag.Int64("first-seed", 1, "first seed of the random schedules")
	seedCount       = flag.Int64("seed-count", 0, "number of seeds of the random schedules (default 16, or 1 with -short)")
	deviceRoundTrip = flag.Float64("device-round-trip-ms", 0, "round trip of the devices in the random schedules")
)

func TestMain(m *testing.M) {
	if flag.Parse(); *seedCount == 0 {
		*seedCount = 16
		if testing.Short() {
			*seedCount = 1
		}
	}
	m.Run()
}

func TestRandomSchedules(t *testing.T) { simulateSeeds(t, SingleDisk, Options{}) }

func TestMultiDiskSchedules(t *testing.T) { simulateSeeds(t, MultiDisk, Options{}) }

func TestNodeSchedules(t *testing.T) { simulateSeeds(t, SeveralNodes, Options{}) }

func TestSlowTakeoverSchedules(t *testing.T) {
	simulateSeeds(t, SeveralNodes, Options{AdoptionDelay: 2 * time.Second})
}

func TestCoincidentSchedules(t *testing.T) { simulateSeeds(t, CoincidentActions, Options{}) }

func TestShortPauseSchedules(t *testing.T) { simulateSeeds(t, ShortPauses, Options{}) }

func TestCrashLoopSchedules(t *testing.T) { simulateSeeds(t, CrashLoops, Options{}) }

func TestSnapshotSchedules(t *testing.T) { simulateSeeds(t, Snapshots, Options{}) }

func TestProviderOutageSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	simulateSeeds(t, ProviderOutage, Options{})
}

func TestLongOutageSchedules(t *testing.T) { simulateSeeds(t, LongOutage, Options{}) }

func TestLowThresholdSchedules(t *testing.T) {
	simulateSeeds(t, SingleDisk, Options{HasLowThresholds: true})
}

func simulateSeeds(t *testing.T, profile Profile, options Options) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, profile)
			AddLobbies(s)
			AddDeviceNodes(s)
			AddSpeeches(s)
			s.Network.DeviceRoundTrip = max(s.Network.DeviceRoundTrip, scenario.Milliseconds(*deviceRoundTrip))
			options := options
			options.LeaderDeviceCount = int(seed % 3) // Zero is the default, which no scenario reaches.
			simulateScenarioWith(t, s, options)
		})
	}
}

func TestSeedDeterminesScenario(t *testing.T) {
	if !reflect.DeepEqual(GenerateScenario(1, SingleDisk), GenerateScenario(1, SingleDisk)) || reflect.DeepEqual(GenerateScenario(1, SingleDisk).Faults, GenerateScenario(2, SingleDisk).Faults) {
		t.Error("expected equal scenarios for equal seeds, and different faults for different seeds")
	}
}

func TestEverySenderOfASharedFrameLoopSendsEachRound(t *testing.T) {
	const senderCount, measuredRoundCount = 80, 3
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 5, "measure_from_s": 2, "servers": {"count": 1},
		"call_groups": [{"count": 40, "devices": 2, "phases": [{"at_s": 0, "action": "join"}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count}, func(f *fixture) {
		result, err := f.Play(f.Context(), s)
		f.requireNoError(err)
		if count := result.MergeChecks().Frames.Sent; count != senderCount*measuredRoundCount {
			f.Errorf("%d frames were sent, expected %d", count, senderCount*measuredRoundCount)
		}
	})
}

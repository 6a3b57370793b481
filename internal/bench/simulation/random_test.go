package simulation

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/memnet"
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

// knownFailure is the rules that one open bug breaks in one seed, from firstSecond to lastSecond. The zero value explains nothing.
type knownFailure struct {
	rules                   []check.Rule
	firstSecond, lastSecond int
	// needsSlowLoad restricts it to a run with a load above slowLoadDelay.
	needsSlowLoad bool
}

// Each of these bugs has an expected-failure test in test/known-issues.
var knownFailures = map[string]knownFailure{
	// leaver-listed-after-a-heal: in about 1 run of 12, the wait of a stream of server 0 ends just after the restart of server 2.
	"TestMultiDiskSchedules/seed=14": {[]check.Rule{check.RuleGhost}, 99, 100, false},
	// slow-load-delays-a-roster: in about 1 run of 17, a room of server 2 has no roster when the allowance of its last start ends.
	"TestLowThresholdSchedules/seed=8": {[]check.Rule{check.RuleMemberMissing, check.RuleRostersDisagree, check.RuleDepartedMemberKept}, 38, 39, true},
}

func (k knownFailure) explainsReport(report *check.Report) bool {
	for number, second := range report.Seconds {
		if second.ViolationCount > 0 && (number < k.firstSecond || number > k.lastSecond) {
			return false
		}
	}
	for rule := range report.ViolationsByRule {
		if !slices.Contains(k.rules, rule) {
			return false
		}
	}
	return true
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

// Each file is a random schedule that once failed, and so stays as it is when the generator changes.
func TestRecordedScenarios(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	entries, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			content, err := os.ReadFile(filepath.Join("testdata", entry.Name()))
			if err != nil {
				t.Fatal(err)
			}
			simulateScenarioFile(t, string(content))
		})
	}
}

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

// Only a call of over 128 members has buckets, merged replies and early rotations. Each seed's first call becomes one,
// with few senders and steady churn, and may have lobbies, summaries and speakers too.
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
				{At: 5, Action: scenario.ActionChurn, Fraction: 1, MeanStay: 400, VanishFraction: 0.2, Over: s.Duration - 5, Arrival: scenario.ArrivalPoisson},
			}
			s.CallGroups = s.CallGroups[:1]
			AddLobbies(s)
			AddDeviceNodes(s)
			AddSpeeches(s)
			for index := range group.Phases {
				if phase := &group.Phases[index]; phase.Action == scenario.ActionSpeak {
					phase.Fraction = 0.02
				}
			}
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts}, func(f *fixture) {
				// Only a rotation sends bucket records, and only a leave causes one.
				if report := f.verifyScenario(s); report.Checks[check.P4] < 100 {
					f.Errorf("the run checked P4 %d times, expected at least 100", report.Checks[check.P4])
				}
			})
		})
	}
}

func TestSlowReceiverMissesNoFrameInTheRotationOfALargeCall(t *testing.T) {
	slow.SkipIfShort(t)
	simulateSlowReceiver(t, 1)
}

// P5: the receiver is attached, and answers in time, but its link needs about 8 s for the keys of one rotation.
func simulateSlowReceiver(t *testing.T, leaverCount int) {
	simulateRoom(t, 1, func(f *fixture) {
		var senders []*device
		for index := range 130 {
			senders = append(senders, f.startDevice(deviceOptions{id: fmt.Sprint("sender", index)}))
		}
		receiver := f.startDevice(deviceOptions{id: "slow", isListener: true})
		leavers := []*device{f.join(serverA, "first"), f.join(serverA, "second")}
		verifyFrames := func() error { return verifyMedia(senders, []*device{receiver}) }
		f.waitUntil(10*time.Second, verifyFrames)
		time.Sleep(10 * time.Second)
		f.Network.SetConditions(receiver.hostName, f.Servers[serverA].Name, memnet.Conditions{Latency: deviceLatency, BytesPerSecond: 650})
		for _, leaver := range leavers[:leaverCount] {
			leaver.hangUp()
			f.requireThroughout(time.Second, verifyFrames)
		}
		f.requireThroughout(20*time.Second, verifyFrames)
	})
}

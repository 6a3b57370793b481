package simulation

import (
	"flag"
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/check"
)

var (
	firstSeed = flag.Int64("first-seed", 1, "first seed of TestRandomSchedules")
	seedCount = flag.Int64("seed-count", 20, "number of seeds of TestRandomSchedules")
)

func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed)
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count}, func(f *fixture) {
				if report := f.play(s); report.Checks[check.P1] == 0 || report.Frames.Sent == 0 {
					f.Errorf("the run checked %v obligations and sent %d frames, expected some of both", report.Checks, report.Frames.Sent)
				}
			})
		})
	}
}

package simulation

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// fixture is a running Federation in a test's bubble.
type fixture struct {
	*testing.T
	*Federation
}

// simulate runs test in its own bubble, in parallel with other tests. A failure prints the servers' log.
func simulate(t *testing.T, options Options, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		federation, err := Start(options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			log := federation.FormatLog()
			if err := federation.Close(); err != nil {
				t.Error(err)
			}
			if t.Failed() {
				t.Logf("log of the servers:\n%s", log)
			}
		})
		test(&fixture{t, federation})
	})
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// play fails the test for each violation, and for each operation of the driver that failed.
func (f *fixture) play(s *scenario.Scenario, scripts ...func()) *check.Report {
	f.Helper()
	result, err := f.Play(f.Context(), s, scripts...)
	f.requireNoError(err)
	report := result.MergeChecks()
	if len(report.ViolationsByRule)+len(result.ErrorCounts) > 0 {
		f.Errorf("%s: violations %v, errors %v\n%s", s.Name, report.ViolationsByRule, result.ErrorCounts, FormatScenario(s))
	}
	isExplained := map[check.Rule]bool{}
	for _, example := range report.Examples {
		if !isExplained[example.Rule] {
			isExplained[example.Rule] = true
			f.Logf("%s in %s at %.3f s: %s\n%s", example.Rule, example.Call, example.AtS, example.Message, strings.Join(example.Timeline, "\n"))
		}
	}
	return report
}

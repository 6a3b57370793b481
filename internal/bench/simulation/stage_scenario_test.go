package simulation

import (
	"os"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func TestScenarioWithAStageChecksEachFormerSpeaker(t *testing.T) {
	content, err := os.ReadFile("../../../scenarios/town-hall-short.json")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, Scenario: s}, func(f *fixture) {
		result, err := f.Play(f.Context(), s)
		f.requireNoError(err)
		hall := result.Groups["hall"]
		if len(hall.Check.ViolationsByRule)+len(result.ErrorCounts) > 0 {
			f.Errorf("violations %v, errors %v", hall.Check.Examples, result.ErrorCounts)
		}
		// Eight speeches end, each with a frame for eight receivers. Churn removes some speakers.
		if hall.StageCheckCount < 40 || hall.Check.Checks[check.P9] <= hall.StageCheckCount {
			f.Errorf("%d of the %d checks of P9 are frames, expected at least 40, and further checks of guests and lobbies", hall.StageCheckCount, hall.Check.Checks[check.P9])
		}
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/limiter"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const gatedJoinCount = 3

// playLimiterdJoins runs a scenario of 30 s whose joins are due at time 0, and are admitted from openAt on.
func (f *fixture) playLimiterdJoins(openAt time.Duration) *driver.Result {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 30, "servers": {"count": 1},
		"call_groups": [{"name": "gated", "count": 1, "devices": 3, "phases": [{"at_s": 0, "action": "join"}]}]}`))
	f.requireNoError(err)
	planned, err := plan.New(s)
	f.requireNoError(err)
	joinLimiter := limiter.New(limiter.Policy{MaxGroupSize: 1}, func() {})
	defer time.AfterFunc(openAt, joinLimiter.Suspend()).Stop()
	calls, err := driver.New(driver.Options{Plan: planned, Calls: planned.Calls, Environment: f.Federation, Clock: &f.Clock, JoinLimiter: joinLimiter})
	f.requireNoError(err)
	defer calls.Close()
	f.Clock.SetStart(time.Now())
	f.requireNoError(calls.Prepare(f.Context()))
	result, err := calls.Run(f.Context())
	f.requireNoError(err)
	return result
}

func TestWaitAtTheJoinLimiterCountsAsLatencyAndLag(t *testing.T) {
	simulate(t, Options{ServerCount: 1}, func(f *fixture) {
		const delay = 12 * time.Second
		result := f.playLimiterdJoins(delay)
		for name, histogram := range map[string]*check.Histogram{"JoinToDecrypt": &result.MergeChecks().JoinToDecrypt, "ScheduleLag": &result.ScheduleLag} {
			if summary := histogram.Summarize(); summary.Count != gatedJoinCount || summary.P50 < float64(delay.Milliseconds()) {
				f.Errorf("%s is %+v, expected %d samples of at least %v", name, summary, gatedJoinCount, delay)
			}
		}
	})
}

func TestJoinsThatTheLimiterNeverAdmitsAreIncomplete(t *testing.T) {
	simulate(t, Options{ServerCount: 1}, func(f *fixture) {
		result := f.playLimiterdJoins(time.Hour)
		if count, lag := result.MergeChecks().IncompleteJoinCount, result.ScheduleLag.Summarize(); count != gatedJoinCount || lag.Count != gatedJoinCount {
			f.Errorf("IncompleteJoinCount is %d and ScheduleLag has %d samples, expected %d of each", count, lag.Count, gatedJoinCount)
		}
	})
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/test/slow"
)

// The hall is above the size from which keys are batched and acknowledgements are spaced. A member vanishes just before most unmutes.
func TestUnmuteInAHallWaitsForNoMember(t *testing.T) {
	slow.SkipIfShort(t)
	// Unprepared, the entry takes one device round trip of up to 60 ms, and the key another and half a round trip between servers.
	for prepare, limitMs := range map[int]float64{0: 60 + 60 + 20 + 30, 6: 0} {
		for _, roster := range []string{"full", "summary"} {
			t.Run(fmt.Sprintf("prepare=%d/%s", prepare, roster), func(t *testing.T) {
				s, err := scenario.Parse(fmt.Appendf(nil, `{"seed": 1, "duration_s": 32, "servers": {"count": 2}, "network": {"round_trip_ms": 40},
					"call_groups": [{"count": 1, "devices": 300, "servers_per_call": 2, "sender_fraction": 0.01, "listener_roster": %q, "phases": [
						{"at_s": 0, "action": "join", "over_s": 3},
						{"at_s": 12, "action": "vanish", "count": 3, "over_s": 12},
						{"at_s": 15, "action": "speak", "count": 6, "over_s": 9, "gap_s": 7, "prepare_s": %d}]}]}`, roster, prepare))
				if err != nil {
					t.Fatal(err)
				}
				simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count}, func(f *fixture) {
					if unmutes := f.verifyScenario(s).UnmuteToDecrypt.Summarize(); unmutes.Count < 5*295 || unmutes.Max > limitMs {
						f.Errorf("the unmutes are %+v, expected at least %d pairs within %v ms", unmutes, 5*295, limitMs)
					}
				})
			})
		}
	}
}

func TestUpdateInAHallWaitsOnlyForRoundTrips(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 2, func(f *fixture) {
		var listeners []*device
		for index := range 300 {
			listeners = append(listeners, f.startDevice(deviceOptions{server: index % 2, id: fmt.Sprint("user", index), isListener: true}).waitJoined())
		}
		for _, speaker := range listeners[:5] {
			time.Sleep(time.Second)
			startedAt := time.Now()
			_, err := speaker.Update(f.Context(), true, nil)
			if elapsed := time.Since(startedAt); err != nil || elapsed > 200*time.Millisecond {
				f.Errorf("the Update took %v with the error %v, expected at most 200 ms", elapsed, err)
			}
		}
	})
}

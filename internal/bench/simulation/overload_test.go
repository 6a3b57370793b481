package simulation

import (
	"flag"
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

var overloadSeedCount = flag.Int64("overload-seed-count", 1, "number of seeds of the busy hour")

// packetLimit is about three packets a second for each device of serverA, like 10,000 in scenarios/busy-hour-small.json.
const packetLimit = 1500

// smallBusyHour has about 700 devices, and takes a seed and the faults.
const smallBusyHour = `{"seed": %d, "duration_s": 50, "servers": {"count": 2, "zipf_s": 3.0}, "network": {"round_trip_ms": 40},
	"call_groups": [
		{"name": "meetings", "count": 30, "devices": {"min": 2, "max": 20, "mean": 6.6}, "servers_per_call": {"min": 1, "max": 2},
			"phases": [{"at_s": 0, "action": "join", "over_s": 10}]},
		{"name": "assemblies", "count": 5, "devices": 100, "servers_per_call": 2, "sender_fraction": 0.15,
			"phases": [{"at_s": 2, "action": "join", "over_s": 15}, {"at_s": 18, "action": "churn", "mean_stay_s": 100, "over_s": 10}]}],
	"faults": [%s]}`

func TestBusyHourAboveThePacketLimitKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("700 devices take minutes under the race detector")
	}
	for name, faults := range map[string]string{"no fault": "", "crash": `{"at_s": 16, "kind": "kill", "servers": [0], "for_s": 3}`} {
		for seed := *firstSeed; seed < *firstSeed+*overloadSeedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				s, err := scenario.Parse(fmt.Appendf(nil, smallBusyHour, seed, faults))
				if err != nil {
					t.Fatal(err)
				}
				simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count}, func(f *fixture) {
					host := f.Servers[serverA].host
					host.SetPacketLimit(packetLimit, packetLimit/20)
					f.verifyScenario(s)
					counts := host.CountPackets()
					f.Logf("%d of %d packets were dropped", counts.DroppedCount, counts.SentCount)
					if counts.DroppedCount == 0 {
						f.Errorf("expected the load to exceed %d packets a second", packetLimit)
					}
				})
			})
		}
	}
}

package simulation

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/check"
)

func TestSlowMachineSchedules(t *testing.T) { simulateSlowSeeds(t, WithinCapacity) }

func TestOverloadedMachineSchedules(t *testing.T) { simulateSlowSeeds(t, BeyondCapacity) }

func simulateSlowSeeds(t *testing.T, slownessRange SlownessRange) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+getReducedSeedCount(); seed++ {
		simulateSlowSeed(t, seed, slownessRange)
	}
}

func simulateSlowSeed(t *testing.T, seed int64, slownessRange SlownessRange) {
	t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
		s := GenerateScenario(seed, []Profile{SeveralNodes, SeveralNodes, SingleDisk}[seed%3])
		AddLobbies(s)
		AddDeviceNodes(s)
		AddSpeeches(s)
		faults := AddSlowFaults(s, slownessRange)
		options := Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts, Scenario: s, LeaderDeviceCount: int(seed / 3 % 3)}
		simulate(t, options, func(f *fixture) {
			ctx, cancel := context.WithCancel(f.Context())
			var injector sync.WaitGroup
			defer injector.Wait()
			defer cancel()
			f.OnStart = func(*check.Timeline) { injector.Go(func() { f.InjectSlowFaults(ctx, faults) }) }
			if f.verifyScenario(s); f.Failed() {
				for _, fault := range faults {
					f.Log(fault)
				}
			}
		})
	})
}

package simulation

import (
	"slices"
	"testing"
	"time"
)

// P6: the event loop needs longer than the grace period for the Opens of one batch, and the resumes wait behind them.
func TestResumesThatWaitBehindTheOpensOfASlowStartKeepTheirMemberships(t *testing.T) {
	simulateSlowStart(t, 15*time.Millisecond)
}

// simulateSlowStart restarts a server of 120 devices, whose event loop then needs iterationDuration for each input for 45 s.
func simulateSlowStart(t *testing.T, iterationDuration time.Duration) {
	simulateRoom(t, 1, func(f *fixture) {
		members := slices.Concat(f.joinPairs(60)...)
		server := f.Servers[serverA]
		server.Crash()
		time.Sleep(time.Second)
		endSlowness := server.BeginSlowness(Slowness{IterationDuration: iterationDuration})
		defer endSlowness()
		f.requireNoError(server.Start())
		time.Sleep(45 * time.Second)
		endSlowness()
		time.Sleep(30 * time.Second)
		f.requireSameMembership(members...)
	})
}

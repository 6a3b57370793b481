package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// P6: the event loop needs longer than the grace period for the Opens of one batch, and the resumes wait behind them.
func TestResumesThatWaitBehindTheOpensOfASlowStartKeepTheirMemberships(t *testing.T) {
	simulateSlowStart(t, 15*time.Millisecond)
}

// P6: it needs longer than a lease for them, and the first resumes are in that batch.
func TestResumesThatWaitForALeaseBehindOpensKeepTheirMemberships(t *testing.T) {
	simulateSlowStart(t, 25*time.Millisecond)
}

// P5: the leader answers late, as it does between the finalisations of a large start, but a resume costs it nothing.
func TestResumesPassALeaderThatAnswersLate(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		var members []*device
		for _, pair := range f.joinPairs(60) {
			members = append(members, pair...)
		}
		for _, follower := range f.nodes[1:] {
			f.Network.SetConditions(f.nodes[0].Name, follower.Name, memnet.Conditions{Latency: 300 * time.Millisecond})
		}
		for _, member := range members {
			member.host.Crash()
		}
		time.Sleep(limits.ResumeGrace)
		for _, member := range members {
			f.requireNoError(member.verifyResumed())
		}
	})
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

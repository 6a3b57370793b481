package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// P5: the link between the two servers of slowPair has left its direct path, which is fast again. Only through that path do servers A and D reach each other.
func TestAvoidedDirectPathIsHalfOfARelayedPath(t *testing.T) {
	for _, slowPair := range [][2]int{{serverA, serverC}, {serverC, serverD}} {
		t.Run(fmt.Sprint(slowPair), func(t *testing.T) {
			simulateRoom(t, 4, func(f *fixture) {
				getName := func(server int) string { return f.Servers[server].Name }
				members := []*device{f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c"), f.join(serverD, "d")}
				f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(members...))
				f.Network.SetConditions(getName(slowPair[0]), getName(slowPair[1]), memnet.Conditions{Latency: 900 * time.Millisecond})
				time.Sleep(limits.ConvergenceTimeout)
				f.Network.SetConditions(getName(slowPair[0]), getName(slowPair[1]), memnet.Conditions{Latency: defaultRoundTrip / 2})
				f.Network.Cut(getName(serverA), getName(serverD))
				// Server B reaches only the end that is in slowPair.
				otherEnd := serverA + serverD + serverC - slowPair[0] - slowPair[1]
				f.Network.Cut(getName(serverB), getName(otherEnd))
				time.Sleep(limits.ConvergenceTimeout)
				f.requireThroughout(2*limits.ConvergenceTimeout, func() error { return verifyMedia(members[:1], members[serverD:]) })
			})
		})
	}
}

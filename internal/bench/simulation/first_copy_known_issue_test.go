//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
)

// The promises excuse the wait only until every mirror has been heard.
func TestNewServerReturnsFromADiskLossBeforeItsFirstCopy(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 5 * time.Second}, func(f *fixture) {
		f.Servers[serverC].CutPower()
		f.degradeLinks(serverC, memnet.Conditions{Latency: defaultRoundTrip / 2})
		f.restartServer(serverC, (*Server).WipeData)
		f.requireNoError(f.Servers[serverC].WaitUntilReady(10 * time.Second))
	})
}

//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// The promises excuse the wait only until every mirror has been heard.
func TestNewServerReturnsFromADiskLossBeforeItsFirstCopy(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: time.Second / 2}, func(f *fixture) {
		f.restartServer(serverC, (*Server).WipeData)
		f.requireNoError(f.Servers[serverC].WaitUntilReady(10 * time.Second))
	})
}

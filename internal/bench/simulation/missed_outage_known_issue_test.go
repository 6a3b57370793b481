//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// The case with an interval of 5 s passes.
func TestCallEndAfterASecondPauseEndsAnEarlierRemoteJoin(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Second, 1500 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				paused := f.Servers[serverA]
				f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
				f.pauseServer(serverA, 1500*time.Millisecond)
				time.Sleep(interval)
				f.requireNoError(paused.Pause())
				defer time.AfterFunc(1500*time.Millisecond, func() { _ = paused.Resume() }).Stop() // It cannot fail.
				f.requireCallEnd(paused, 1700*time.Millisecond)
			})
		})
	}
}

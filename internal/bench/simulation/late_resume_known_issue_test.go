//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P5: TestBareMajorityServesWithinTheAllowanceWithoutMirrors, with a call.
func TestBareMajorityResumesDevicesWithinTheAllowanceWithoutMirrors(t *testing.T) {
	simulate(t, Options{ServerCount: 4, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		verify := verifyDevices(f.join(serverA, "a"), f.join(serverA, "b"))
		time.Sleep(limits.ResumeGrace)
		f.requireNoError(verify())
		nodes := f.Servers[serverA].Nodes
		for _, stopped := range append([]*Server{f.Servers[serverB], f.Servers[serverC]}, nodes...) {
			stopped.CutPower()
		}
		time.Sleep(limits.KeyValidity + 6*time.Second)
		startedAt := time.Now()
		f.requireNoError(nodes[1].Start())
		f.requireNoError(nodes[2].Start())
		f.waitUntil(20*time.Second, verify)
		if elapsed := time.Since(startedAt); elapsed > 10*time.Second {
			f.Errorf("the call resumed after %v, expected at most 10s", elapsed)
		}
	})
}

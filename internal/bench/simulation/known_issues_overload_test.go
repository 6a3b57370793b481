//go:build knownissues

package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// P1, P3, P6: the server may send one packet a second for each device.
func TestDevicesResumeInTimeAfterADiskLossUnderAPacketLimit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		members := slices.Concat(f.joinPairs(150)...)
		if !*omitsTrigger {
			f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = 200
		}
		f.restartServer(serverA, (*Server).WipeData)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(limits.ConvergenceTimeout))
		time.Sleep(limits.ConvergenceTimeout)
		listed := f.listWatchedDevices(serverA)
		time.Sleep(time.Minute)
		f.requireSameMembership(members...)
		if len(listed) != len(members) {
			f.Errorf("10 s after the start, the rosters had %d of the %d live members", len(listed), len(members))
		}
	})
}

// P6: the server states limits.MaxRedialInterval, which is also the period of its crashes. In the control the period is 4 s.
func TestCrashLoopAtTheRedialIntervalEndsNoMembership(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		const downtime = time.Second
		period := limits.MaxRedialInterval
		if *omitsTrigger {
			period -= downtime
		}
		pairs := f.joinPairs(100)
		f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = 300
		f.restartServer(serverA, nil)
		time.Sleep(limits.LeaseDelay)
		for range 16 {
			crashedAt := time.Now()
			f.Servers[serverA].Crash()
			time.Sleep(downtime)
			f.requireNoError(f.Servers[serverA].Start())
			time.Sleep(period - time.Since(crashedAt))
		}
		f.waitUntil(time.Minute, verifyPairs(pairs))
		for _, pair := range pairs {
			f.requireSameMembership(pair...)
		}
	})
}

package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// P3: server B loses the leave, and reaches only servers that never had it.
func TestServerThatLostAPeersLeaveDoesNotListTheLeaverAgain(t *testing.T) {
	const serverD = 3
	simulateRoom(t, 4, func(f *fixture) {
		a, leaver, b, c, d := f.join(serverA, "a"), f.join(serverA, "leaver"), f.join(serverB, "b"), f.join(serverC, "c"), f.join(serverD, "d")
		f.waitUntil(10*time.Second, f.verifyCall(a, leaver, b, c, d))
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverB].CopyData(0))
		f.cutServer(serverC)
		f.cutServer(serverD)
		leaver.hangUp()
		verifyAbsence := func() error {
			if roster, _ := f.readRoster(b); slices.Contains(roster, "leaver") {
				return fmt.Errorf("server B lists the leaver: %v", roster)
			}
			return nil
		}
		f.waitUntil(time.Second, verifyAbsence)
		f.cutServer(serverA)
		f.restartServer(serverB, restoreFirstCopy)
		for _, first := range f.Servers[serverB:] {
			for _, second := range f.Servers[serverB:] {
				f.Network.Heal(first.Name, second.Name)
			}
		}
		f.requireThroughout(limits.ConvergenceTimeout, verifyAbsence)
		f.requireThroughout(10*time.Second, f.verifyCall(b, c, d))
		f.Network.HealAll()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c, d))
		f.requireSameMembership(a, b, c, d)
		if count := c.countChanges(client.MemberRemoved, "a"); count != 1 {
			f.Errorf("c removed device a %d times, expected 1", count)
		}
	})
}

func TestServersThatRestartTogetherHideNoMemberOnAThird(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		f.restartServer(serverA, func(*Server) error {
			f.restartServer(serverB, func(*Server) error { time.Sleep(3 * time.Second); return nil })
			time.Sleep(limits.ResumeGrace)
			return nil
		})
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		if count := c.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("c removed device a %d times, expected 0", count)
		}
	})
}

// P3: server A waits 7 s for a mirror and 2 s for a peer that is linked but unready. It renews nothing until then.
func TestSlowStartRefusesAStaleRenewalWithinTheAllowance(t *testing.T) {
	const mirror, origin = 1, 4
	simulate(t, Options{ServerCount: 6, RoundTrip: 800 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, c, stale := f.join(serverA, "a"), f.join(serverC, "c"), f.join(origin, "stale")
		f.waitUntil(10*time.Second, f.verifyCall(a, c, stale))
		f.Servers[serverA].CutPower()
		time.Sleep(10 * time.Second)
		f.Servers[origin].CutPower()
		f.requireNoError(f.Servers[origin].WipeData())
		f.requireNoError(f.Servers[mirror].Pause())
		f.requireNoError(errors.Join(f.Servers[serverA].Start(), f.Servers[origin].Start()))
		time.Sleep(limits.ConvergenceTimeout)
		if slices.Contains(c.listRoster(), stale.id) {
			f.Error("device c lists a member that server A refuses")
		}
		f.requireNoError(f.verifyRosters(a, c))
	})
}

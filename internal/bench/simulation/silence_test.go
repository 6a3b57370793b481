package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

func TestSeriesOfFaultsKeepsNoSilentDeviceAndExpiresNoLiveOne(t *testing.T) {
	newCrash := func(downtime time.Duration) func(*fixture) {
		return func(f *fixture) { f.restartServer(serverA, func(*Server) error { time.Sleep(downtime); return nil }) }
	}
	for name, loop := range map[string]struct {
		interrupt   func(*fixture)
		uptime      time.Duration
		serverCount int
	}{
		"short pauses":               {func(f *fixture) { f.pauseServer(serverA, 1200*time.Millisecond) }, 7 * time.Second, 3},
		"mostly paused":              {func(f *fixture) { f.pauseServer(serverA, 2800*time.Millisecond) }, 1200 * time.Millisecond, 3},
		"crashes":                    {newCrash(1500 * time.Millisecond), 6 * time.Second, 3},
		"frequent crashes":           {newCrash(time.Second), 3 * time.Second, 3},
		"crashes of the only server": {newCrash(0), 8 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, loop.serverCount, func(f *fixture) {
				a, b, silent := f.join(serverA, "a"), f.join(loop.serverCount-1, "b"), f.join(serverA, "silent")
				f.waitUntil(10*time.Second, f.verifyCall(a, b, silent))
				silent.Close()
				for silentAt := time.Now(); time.Since(silentAt) < 90*time.Second; time.Sleep(loop.uptime) {
					for _, viewer := range []*device{a, b} {
						if elapsed := time.Since(silentAt); elapsed >= time.Minute && slices.Contains(viewer.listRoster(), "silent") {
							f.Fatalf("device %s lists the silent device after %v", viewer.id, elapsed)
						}
					}
					loop.interrupt(f)
				}
				if _, leaveCounts := f.countCallEvents(); leaveCounts["silent"] != 1 {
					f.Errorf("the silent device has %d leaves, expected 1", leaveCounts["silent"])
				}
				if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
					f.Errorf("b removed the live device %d times, expected 0", count)
				}
				f.requireSameMembership(a, b)
			})
		})
	}
}

// P6: a resume returns all the grace that the device has used.
func TestDeviceThatResumesLateAfterEachRestartKeepsItsMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		late, b := f.join(serverA, "late"), f.join(serverB, "b")
		for range 8 {
			late.disconnect()
			f.restartServer(serverA, nil)
			time.Sleep(limits.ResumeGrace)
			f.Network.HealAll()
			time.Sleep(2 * time.Second)
		}
		f.waitUntil(5*time.Second, f.verifyCall(late, b))
		f.requireSameMembership(late, b)
	})
}

// The copy has every event that the mirrors have, and only the marks of the silence show that it is old.
func TestRollbackPastTheSilenceOfADeviceRevivesNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		absent, b := f.join(serverA, "absent"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(absent, b))
		departedID := absent.GetMembershipID()
		absent.disconnect()
		time.Sleep(10 * time.Second)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		time.Sleep(4 * time.Second)
		f.cutServer(serverA)
		time.Sleep(10 * time.Second)
		f.restartServer(serverA, restoreFirstCopy)
		f.healAndRequireRejoin(absent, departedID, b)
	})
}

// The viewer's server finalises a batch with a join, and releases it long after the member has left.
func TestDeviceIsSentNoDepartedMemberAfterASlowCommit(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		viewer, b := f.join(serverA, "viewer"), f.join(serverB, "b")
		time.Sleep(2 * time.Second)
		f.Servers[serverA].SetSyncDelay(2 * limits.RosterFreshness)
		f.join(serverB, "leaver").hangUp()
		f.Servers[serverA].SetSyncDelay(time.Second) // The commit with the leave follows that much later.
		time.Sleep(3 * limits.RosterFreshness)
		f.waitUntil(5*time.Second, f.verifyCall(viewer, b))
		if count := viewer.countChanges(client.MemberAdded, "leaver"); count != 0 {
			f.Errorf("the viewer added the member %d times after its leave, expected 0", count)
		}
	})
}

// Some device is absent throughout, so no renewal is full.
func TestCrashLoopInWhichDevicesKeepVanishingExpiresNoLiveOne(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		for index := range 15 {
			f.join(serverA, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverA, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
			if oldID := fmt.Sprint("silent", index-9); slices.Contains(b.listRoster(), oldID) {
				f.Errorf("b lists device %s after a minute of silence", oldID)
			}
		}
		if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("b removed the live device %d times, expected 0", count)
		}
		f.requireSameMembership(a, b)
	})
}

// P2, P3: the outage is far shorter than limits.EntryTTL, but no renewal of the crash loop before it was full.
func TestShortOutageAfterACrashLoopHidesNoLiveMember(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "a")
		b, c := f.join(serverB, "b"), f.join(serverC, "c")
		f.cutServer(serverC)
		for index := range 8 {
			f.join(serverA, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverA, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
		}
		f.restartServer(serverA, func(*Server) error {
			f.Network.HealAll()
			time.Sleep(limits.ConvergenceTimeout)
			if !slices.Contains(c.listRoster(), "a") {
				f.Error("c lacks the live device, whose renewal server B can forward")
			}
			return nil
		})
		time.Sleep(limits.ConvergenceTimeout)
		if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("b removed the live device %d times, expected 0", count)
		}
		f.Servers[serverA].CutPower()
		f.waitUntil(limits.EntryTTL+time.Second, f.verifyCall(b, c))
	})
}

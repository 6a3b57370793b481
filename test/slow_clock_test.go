package test

import (
	"os"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
)

func TestStaysOfAnOriginWhoseClockIsBehindLastTheirPeriod(t *testing.T) {
	t.Parallel()
	t.Run("a step back, and one mirror", func(t *testing.T) { verifyPeriodUnderSlowClock(t, 2, false) })
	t.Run("no stored time, and two mirrors", func(t *testing.T) { verifyPeriodUnderSlowClock(t, 3, true) })
	t.Run("no stored time, and one mirror", func(t *testing.T) { verifyPeriodUnderSlowClock(t, 2, true) })
}

func TestOnlyMirrorWhoseClockIsFarAheadDelaysNoDeletion(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	servers := launchFederation(t, 2).Servers
	home, userID := servers[0], servers[0].FormatUserID("zoe")
	setClockOffset(t, servers[1], 3650*day)
	restartWithConfig(t, home, func(c *config.Config) { c.Retention.CallEventDays = 90 })
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner"), "recent stay")
	requireSuccess(t, verifyExport(t, home, userID, "recent stay", true)())
	setClockOffset(t, home, 91*day)
	waitUntil(t, stepTimeout, verifyExport(t, home, userID, "recent stay", false))
}

func verifyPeriodUnderSlowClock(t *testing.T, serverCount int, isDiskNew bool) {
	t.Parallel()
	const day = 24 * time.Hour
	servers := launchFederation(t, serverCount).Servers
	home, peer, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	if isDiskNew {
		requireSuccess(t, home.Stop())
		requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
	}
	setClockOffset(t, home, -100*day)
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	for _, server := range servers[1:] {
		newServerShell(t, server).runCommand("room", "join", roomID, "--as", "resident")
	}
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", roomID, "recent stay")
	waitUntil(t, convergenceLimit, verifyExport(t, peer, userID, "recent stay", true))

	for _, server := range []*cluster.Server{peer, home} {
		restartWithConfig(t, server, func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, 0 })
	}
	time.Sleep(sweepDuration)
	for _, server := range servers {
		requireSuccess(t, verifyExport(t, server, userID, "recent stay", true)())
	}
	for _, server := range servers {
		setClockOffset(t, server, 91*day)
	}
	waitUntil(t, stepTimeout, verifyExport(t, peer, userID, "recent stay", false))
}

func TestStayLastsItsPeriodIfNoMirrorHasStatedItsTime(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	home, peer, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, peer).runCommand("room", "join", roomID, "--as", "resident")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	requireSuccess(t, peer.Stop())
	setClockOffset(t, home, -100*24*time.Hour)
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", roomID, "recent stay")
	requireSuccess(t, peer.Restart(newStepContext(t)))
	waitUntil(t, convergenceLimit, verifyExport(t, peer, userID, "recent stay", true))

	restartWithConfig(t, peer, func(c *config.Config) { c.Retention.CallEventDays = 90 })
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, peer, userID, "recent stay", true)())
}

func TestServerWithoutPeersKeepsAStayFromARunWithAResetClock(t *testing.T) {
	t.Parallel()
	home := launchFederation(t, 1).Servers[0]
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	setClockOffset(t, home, -100*24*time.Hour)
	visitCall(t, home, "zoe", roomID, "recent stay")
	restartWithConfig(t, home, func(c *config.Config) { c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, 0 })
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, home, home.FormatUserID("zoe"), "recent stay", true)())
}

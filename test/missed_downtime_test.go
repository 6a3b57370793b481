package test

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
)

// All servers are down for 100 days, in which the clock of home stands still.
func TestStayLastsItsPeriodIfTheClockMissedADowntime(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home, peer, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, peer).runCommand("room", "join", roomID, "--as", "resident")
	time.Sleep(sweepDuration) // The first cycle stores the time.
	for _, server := range servers {
		requireSuccess(t, server.Stop())
	}
	requireSuccess(t, home.Restart(newStepContext(t)))
	visitCall(t, home, "zoe", roomID, "recent stay")
	for _, server := range servers[1:] {
		setClockOffset(t, server, 100*24*time.Hour)
	}
	waitUntil(t, convergenceLimit, verifyExport(t, peer, userID, "recent stay", true))

	restartWithConfig(t, peer, func(c *config.Config) { c.Retention.CallEventDays = 90 })
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, peer, userID, "recent stay", true)())

	// The origin keeps it too once its clock is corrected, and both delete it a period after its arrival.
	restartWithConfig(t, home, func(c *config.Config) {
		c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, config.Duration(100*24*time.Hour)
	})
	time.Sleep(sweepDuration)
	requireSuccess(t, verifyExport(t, home, userID, "recent stay", true)())
	for _, server := range servers {
		setClockOffset(t, server, 200*24*time.Hour)
	}
	for _, server := range servers[:2] {
		waitUntil(t, stepTimeout, verifyExport(t, server, userID, "recent stay", false))
	}
}

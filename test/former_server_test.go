package test

import (
	"os"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// The fast clock of its only mirror gives the stay of home a confirmed_at_ms that follows the date of the kick.
func TestRestoredServerExportsTheStaysOfALeftRoomDespiteAWrongClock(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	home, former := servers[0], servers[1]
	setClockOffset(t, former, 8*time.Hour)
	requireSuccess(t, home.Restart(newStepContext(t)))
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, former).runCommand("room", "join", roomID, "--as", "reader")
	time.Sleep(sweepDuration)
	visitCall(t, home, "zoe", roomID, "earlier stay")
	newServerShell(t, home).runCommand("room", "kick", roomID, former.FormatUserID("reader"), "--as", "owner")
	visitCall(t, home, "zoe", roomID, "later stay")
	former.Kill()
	requireSuccess(t, os.RemoveAll(former.Config.DataDirectory))
	requireSuccess(t, former.Start())
	waitUntil(t, stepTimeout, verifyExport(t, former, home.FormatUserID("zoe"), "earlier stay", true))
	requireSuccess(t, verifyExport(t, former, home.FormatUserID("zoe"), "later stay", false)())
}

// The clock of the earlier stay is ahead, so the dates alone withhold the stay.
func TestRestoredPeerServesTheEarlierStaysOfALeftRoomDespiteAWrongClock(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home, former, userID := servers[0], servers[1], servers[0].FormatUserID("zoe")
	roomID := newServerShell(t, home).runCommand("room", "create", "--public", "--as", "owner")
	newServerShell(t, former).runCommand("room", "join", roomID, "--as", "reader")
	setClockOffset(t, home, 8*time.Hour)
	visitCall(t, home, "zoe", roomID, "earlier stay")
	setClockOffset(t, home, 0)
	newServerShell(t, home).runCommand("room", "kick", roomID, former.FormatUserID("reader"), "--as", "owner")
	visitCall(t, home, "zoe", roomID, "later stay")
	for _, server := range []*cluster.Server{home, former} {
		time.Sleep(sweepDuration) // The mirrors catch up.
		server.Kill()
		requireSuccess(t, os.RemoveAll(server.Config.DataDirectory))
		requireSuccess(t, server.Start())
		waitUntil(t, stepTimeout, verifyExport(t, server, userID, "earlier stay", true))
	}
	requireSuccess(t, verifyExport(t, former, userID, "later stay", false)())
}

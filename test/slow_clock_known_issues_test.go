//go:build knownissues

package test

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
)

func TestStayLastsItsPeriodIfNoMirrorHasStatedItsTime(t *testing.T) {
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

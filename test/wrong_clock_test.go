package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/config"
)

// sweepDuration is more than a server takes to notice and delete a stay.
const sweepDuration = 5 * time.Second

// verifyExport requires that the export of userID on server has displayName, or lacks it.
func verifyExport(t *testing.T, server *cluster.Server, userID, displayName string, isExpected bool) func() error {
	return func() error {
		export, err := newServerShell(t, server).tryCommand("user", "export", userID)
		if err == nil && strings.Contains(export, displayName) != isExpected {
			return fmt.Errorf("the export of %s is %q, expected the presence of %q to be %t", server.Name, export, displayName, isExpected)
		}
		return err
	}
}

func setClockOffset(t *testing.T, server *cluster.Server, offset time.Duration) {
	restartWithConfig(t, server, func(c *config.Config) { c.Debug.WallClockOffset = config.Duration(offset) })
}

func TestErasureUnderAWrongClockKeepsLaterStays(t *testing.T) {
	t.Parallel()
	for name, isCorrectedFirst := range map[string]bool{"corrected before the erasure": true, "corrected after it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := launchFederation(t, 2).Servers
			home, userID := servers[0], servers[0].FormatUserID("zoe")
			setClockOffset(t, home, 8*time.Hour)
			call := startFederatedCall(t, servers...)
			visitCall(t, home, "zoe", call.roomID, "first stay")
			if isCorrectedFirst {
				setClockOffset(t, home, 0)
			}
			newServerShell(t, home).runCommand("user", "erase", userID)
			setClockOffset(t, home, 0)
			visitCall(t, home, "zoe", call.roomID, "second stay")
			time.Sleep(sweepDuration)
			for _, server := range servers {
				requireSuccess(t, verifyExport(t, server, userID, "first stay", false)())
				waitUntil(t, convergenceLimit, verifyExport(t, server, userID, "second stay", true))
			}

			newServerShell(t, home).runCommand("user", "erase", userID)
			for _, server := range servers {
				requireSuccess(t, verifyExport(t, server, userID, "second stay", false)())
			}
		})
	}
}

func TestStaysExpireOnlyByAConfirmedClock(t *testing.T) {
	t.Parallel()
	const offset = 100 * 24 * time.Hour
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			t.Parallel()
			servers := launchFederation(t, serverCount).Servers
			home, userID := servers[0], servers[0].FormatUserID("zoe")
			visitCall(t, home, "zoe", startFederatedCall(t, servers...).roomID, "recent stay")
			time.Sleep(sweepDuration) // The first cycle stores the time.
			restartWithConfig(t, home, func(c *config.Config) {
				c.Retention.CallEventDays, c.Debug.WallClockOffset = 90, config.Duration(offset)
			})
			time.Sleep(sweepDuration)
			requireSuccess(t, verifyExport(t, home, userID, "recent stay", true)())
			if serverCount > 1 {
				setClockOffset(t, servers[1], offset)
				waitUntil(t, stepTimeout, verifyExport(t, home, userID, "recent stay", false))
			}
		})
	}
}

// One mirror has only the reinstatement, and the other only the later suspension.
func TestRestoreKeepsASuspensionDespiteAReinstatementUnderAWrongClock(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home, firstMirror, secondMirror := servers[0], servers[1], servers[2]
	operator, userID := newServerShell(t, home), home.FormatUserID("zoe")
	setClockOffset(t, home, 8*time.Hour)
	operator.runCommand("room", "create", "On one server", "--as", "zoe")
	operator.waitForOutput(secondMirror.Name+" true 0", "status")
	secondMirror.Kill()
	operator.runCommand("user", "suspend", userID)
	operator.runCommand("user", "reinstate", userID)
	operator.waitForOutput(firstMirror.Name+" true 0", "status")
	setClockOffset(t, home, 0)
	firstMirror.Kill()
	restoreWithMirror := func(mirror *cluster.Server) {
		home.Kill()
		requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
		requireSuccess(t, mirror.Start())
		requireSuccess(t, home.Start())
	}

	restoreWithMirror(secondMirror)
	waitUntil(t, stepTimeout, func() error {
		_, _ = operator.tryCommand("accept-loss", firstMirror.Name) // It fails until the server waits for that mirror.
		_, err := operator.tryCommand("user", "suspend", userID)
		return err
	})
	operator.waitForOutput(secondMirror.Name+" true 0", "status")

	restoreWithMirror(firstMirror)
	operator.waitForOutput(firstMirror.Name+" true 0", "status")
	operator.waitForOutput(userID, "user", "suspensions")
}

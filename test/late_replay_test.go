package test

import (
	"os"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// acceptLossOfWrites runs write while only servers[1] mirrors servers[0]. It then stops that mirror, and restores
// servers[0] from servers[2] alone.
func acceptLossOfWrites(t *testing.T, servers []*cluster.Server, write func()) {
	home, holder, other := servers[0], servers[1], servers[2]
	operator := newServerShell(t, home)
	operator.waitForOutput(other.Name+" true 0", "status")
	other.Kill()
	write()
	operator.waitForOutput(holder.Name+" true 0", "status")
	holder.Kill()
	home.Kill()
	requireSuccess(t, os.RemoveAll(home.Config.DataDirectory))
	requireSuccess(t, other.Start())
	requireSuccess(t, home.Start())
	waitUntil(t, stepTimeout, func() error {
		_, _ = operator.tryCommand("accept-loss", holder.Name) // It fails until the server waits for that mirror.
		_, err := operator.tryCommand("user", "suspensions")
		return err
	})
}

func TestLateMirrorEnforcesOnlyTheOutcomeOfItsRecords(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	home := servers[0]
	operator, userID, suspendedID := newServerShell(t, home), home.FormatUserID("zoe"), home.FormatUserID("suspended")
	roomID := operator.runCommand("room", "create", "--public", "--as", "owner")
	operator.runCommand("room", "join", roomID, "--as", "zoe")
	operator.runCommand("room", "join", roomID, "--as", "suspended")
	acceptLossOfWrites(t, servers, func() {
		operator.runCommand("room", "ban", roomID, userID, "--as", "owner")
		operator.runCommand("user", "suspend", userID)
		requireSuccess(t, home.Restart(newStepContext(t))) // The reversals are in another segment.
		operator.runCommand("user", "reinstate", userID)
		operator.runCommand("room", "unban", roomID, userID, "--as", "owner")
		operator.runCommand("room", "join", roomID, "--as", "zoe")
		operator.runCommand("user", "suspend", suspendedID)
	})
	call := startMonitoredCall(t, roomID)
	call.addDevice(home, "owner", "phone")
	call.addDevice(home, "zoe", "laptop")
	requireSuccess(t, servers[1].Start())
	operator.waitForOutput(suspendedID, "user", "suspensions")
	call.monitorFor(2 * time.Second)
}

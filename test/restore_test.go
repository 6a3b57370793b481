package test

import (
	"fmt"
	"os"
	"testing"
)

func TestOperatorAcceptsTheLossOfAMirror(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	owner, gone := servers[0], servers[1]
	operator := newServerShell(t, owner)
	roomID := operator.runCommand("room", "create", "On one server", "--as", "owner")
	operator.expectFailure("no loss to accept", "accept-loss", gone.Name)
	operator.waitForOutput(servers[2].Name+" true 0", "status")
	gone.Kill()
	owner.Kill()
	requireSuccess(t, os.RemoveAll(owner.Config.DataDirectory))
	requireSuccess(t, owner.Start())
	for _, command := range []string{"status", "doctor"} {
		waitUntil(t, stepTimeout, func() error {
			_, err := operator.tryCommand(command)
			return checkContains(fmt.Sprint(err), "rollcall accept-loss "+gone.Name)
		})
	}
	operator.expectFailure("does not wait for", "accept-loss", servers[2].Name)
	operator.runCommand("accept-loss", gone.Name)
	operator.waitForOutput("On one server", "room", "show", roomID, "--as", "owner")
}

func TestOnlyARebootWaitsForTheOnlyMirror(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	owner, mirror, operator := servers[0], servers[1], newServerShell(t, servers[0])
	restart := func(runtimeDirectory string) {
		owner.Kill()
		owner.Environment = []string{"RUNTIME_DIRECTORY=" + runtimeDirectory}
		requireSuccess(t, owner.Start())
	}
	roomID := operator.runCommand("room", "create", "On one server", "--as", "owner")
	requireRoom := func() { operator.waitForOutput("On one server", "room", "show", roomID, "--as", "owner") }
	mirror.Kill()
	restart("")
	requireRoom()

	// A reboot empties the runtime directory.
	runtimeDirectory := t.TempDir()
	restart(runtimeDirectory)
	waitUntil(t, stepTimeout, func() error {
		_, err := operator.tryCommand("status")
		return checkContains(fmt.Sprint(err), "rollcall accept-loss "+mirror.Name)
	})
	operator.runCommand("accept-loss", mirror.Name)
	requireRoom()
	restart(runtimeDirectory)
	requireRoom()
}

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rollcall/rollcall/internal/limits"
)

func TestGracefulRestartMutesAndRemovesNobody(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	call := startFederatedCall(t, servers...)
	for _, server := range servers {
		requireSuccess(t, server.Restart(newStepContext(t)))
		call.addDevice(server, "latecomer", server.Name)
	}
	call.monitorFor(limits.LeaseDelay + limits.ResumeGrace)
	newServerShell(t, servers[0]).waitForOutput("All servers agree", "roster", call.roomID, "--compare", "--as", "owner")
}

func TestLostDatabaseReturnsFromMirrors(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	call := startFederatedCall(t, servers...)
	operator := newServerShell(t, servers[1])
	unsharedRoomID := operator.runCommand("room", "create", "On one server", "--as", "owner")
	servers[1].Kill()
	requireSuccess(t, os.RemoveAll(servers[1].Config.DataDirectory))
	requireSuccess(t, servers[1].Restart(newStepContext(t)))
	operator.waitForOutput("On one server", "room", "show", unsharedRoomID, "--as", "owner")
	call.addDevice(servers[1], "latecomer", "laptop")
}

func TestRevokedServerLosesLinksAndKeys(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 3)
	servers, revoked := federation.Servers[:2], federation.Servers[2]
	call := startFederatedCall(t, servers...)
	excluded := call.addDevice(revoked, "excluded", "laptop")

	next, err := federation.Directory.RevokeServer(federation.DirectoryAuthority, revoked.Name)
	requireSuccess(t, err)
	directoryFile := filepath.Join(t.TempDir(), "directory.toml")
	requireSuccess(t, os.WriteFile(directoryFile, next.Encode(), 0o644))
	call.expectLockout(func() { newServerShell(t, servers[0]).runCommand("directory", "publish", "--file", directoryFile) }, excluded)

	// The other server learns of the revocation over its link, and still knows it after a restart.
	other := newServerShell(t, servers[1])
	other.waitForOutput("directory version 2", "status")
	requireSuccess(t, servers[1].Restart(newStepContext(t)))
	other.expectFailure("revoked", "doctor", revoked.Name)
	call.addDevice(servers[1], "latecomer", "laptop")
	waitUntil(t, expiryLimit, func() error {
		for _, remaining := range call.settled {
			if _, isListed := remaining.call.GetMember(excluded.id); isListed {
				return fmt.Errorf("%s still lists the device of the revoked server", remaining.name)
			}
		}
		return nil
	})
	requireSuccess(t, call.checkKeyPossession([]*member{excluded}, false))
}

func TestCommandsExplainStoppedPeer(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	first, second := newServerShell(t, servers[0]), newServerShell(t, servers[1])
	roomID := first.runCommand("room", "create", "--public", "--as", "owner")
	second.runCommand("room", "join", roomID, "--as", "visitor")
	first.waitForOutput(servers[1].Name+" direct", "status")
	first.waitForOutput(servers[1].Name+" 0", "roster", roomID, "--compare", "--as", "owner")
	first.expectFailure("unauthenticated", "status", "--admin-token", first.runCommand("token", "owner"))

	requireSuccess(t, servers[1].Stop())
	first.waitForOutput(servers[1].Name+" down", "status")
	first.expectFailure("refused", "doctor")
	first.expectFailure(servers[1].Name+" did not answer", "roster", roomID, "--compare", "--as", "owner")
	second.expectFailure("refused", "backup", "backup.tar")
	if _, err := os.Stat(second.resolvePath("backup.tar")); err == nil {
		t.Error("a failed backup left a file")
	}
}

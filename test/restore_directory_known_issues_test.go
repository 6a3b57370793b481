//go:build knownissues

package test

import (
	"context"
	"os"
	"testing"
	"time"
)

// P1: the mirror has the ban, so the restored server must stay unready or refuse the user.
func TestRestoreOfABackupWithoutPeersKeepsALaterBan(t *testing.T) {
	authority := shell{t: t, directory: t.TempDir(), executable: executable}
	authorityKey := authority.runCommand("directory", "create")
	north := newOperator(t, "north.test", authority, authorityKey)
	north.startNewServer()
	north.waitUntilReady()
	mounted := readFile(t, north.resolvePath("directory.toml"))
	roomID := north.runCommand("room", "create", "Council", "--public", "--as", "alice")
	north.runCommand("backup", "backup.tar")

	south := newOperator(t, "south.test", authority, authorityKey)
	north.publishDirectory()
	south.startNewServer()
	south.waitUntilReady()
	south.waitForSuccess("room", "join", roomID, "--as", "bob")
	north.runCommand("room", "ban", roomID, "@mallory:north.test", "--as", "alice")
	south.waitForOutput("@mallory:north.test ban", "room", "show", roomID, "--as", "bob")
	requireSuccess(t, south.process.Stop())
	requireSuccess(t, north.process.Stop())

	// A read-only directory_file would still have this content.
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(mounted), 0o644))
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	requireSuccess(t, north.process.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if north.process.WaitUntilReady(ctx) != nil {
		requireSuccess(t, south.process.Start())
		north.waitUntilReady()
	}
	if _, err := north.tryCommand("room", "join", roomID, "--as", "mallory"); err == nil {
		t.Error("the restored server admitted the banned user")
	}
}

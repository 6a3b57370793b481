package test

import (
	"os"
	"strings"
	"testing"
)

// P1: the mirror has the ban, and neither the backup nor directory_file lists that mirror.
func TestRestoreOfABackupWithoutPeersKeepsALaterBan(t *testing.T) {
	authority := shell{t: t, directory: t.TempDir(), executable: executable}
	authorityKey := authority.runCommand("directory", "create")
	north := newOperator(t, "north.test", authority, authorityKey)
	north.startNewServer()
	north.waitUntilReady()
	mounted := readFile(t, north.resolvePath("directory.toml"))
	roomID := north.runCommand("room", "create", "Council", "--public", "--as", "alice")
	north.runCommand("backup", "backup.tar")
	// While directory_file is the file that the backup saw, no peer can have been added.
	requireSuccess(t, north.process.Stop())
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	requireSuccess(t, north.process.Start())
	north.waitUntilReady()

	south := newOperator(t, "south.test", authority, authorityKey)
	north.publishDirectory()
	south.startNewServer()
	south.waitUntilReady()
	south.waitForSuccess("room", "join", roomID, "--as", "bob")
	north.runCommand("room", "ban", roomID, "@mallory:north.test", "--as", "alice")
	south.waitForOutput("@mallory:north.test ban", "room", "show", roomID, "--as", "bob")
	requireSuccess(t, south.process.Stop())
	requireSuccess(t, north.process.Stop())

	newest := readFile(t, north.resolvePath("directory.toml"))
	// A read-only directory_file would still have this content.
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(mounted), 0o644))
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	if _, err := north.tryCommand("restore", "backup.tar"); err == nil || !strings.Contains(err.Error(), "--no-peers") {
		t.Fatalf("restore returned %v, expected a refusal that names --no-peers", err)
	}
	north.runCommand("restore", "backup.tar", "--no-peers")

	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(newest), 0o644))
	north.runCommand("restore", "backup.tar")
	requireSuccess(t, north.process.Start())
	requireSuccess(t, south.process.Start())
	north.waitUntilReady()
	if _, err := north.tryCommand("room", "join", roomID, "--as", "mallory"); err == nil {
		t.Error("the restored server admitted the banned user")
	}
}

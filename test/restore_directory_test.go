package test

import (
	"os"
	"testing"

	"github.com/rollcall/rollcall/internal/config"
)

func TestRestoreKeepsTheInstalledDirectory(t *testing.T) {
	t.Parallel()
	north, south := startTwoOperators(t, executable)
	mounted := readFile(t, north.resolvePath("directory.toml"))
	requireSuccess(t, south.process.Stop())
	north.authority.runCommand("directory", "revoke", "south.test")
	north.publishDirectory()
	north.runCommand("backup", "backup.tar")
	requireSuccess(t, north.process.Stop())

	// A read-only directory_file would still have this content.
	requireSuccess(t, os.WriteFile(north.resolvePath("directory.toml"), []byte(mounted), 0o644))
	requireSuccess(t, os.RemoveAll(north.resolvePath("data")))
	north.runCommand("restore", "backup.tar")
	restored, err := config.Load(north.resolvePath("rollcall.toml"))
	requireSuccess(t, err)
	installed, err := restored.ReadDirectory()
	requireSuccess(t, err)
	if server, _ := installed.GetServer("south.test"); !server.IsRevoked {
		t.Errorf("the restored server would start with version %d, which lacks the revocation", installed.GetVersion())
	}
}

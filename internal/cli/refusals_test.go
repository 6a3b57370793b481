package cli

import (
	"os"
	"strings"
	"testing"
)

func TestUnsupportedRoomVersionIsAUsageError(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, version := range []string{"0", "2", "5"} {
		expectOutput(t, 2, "directory create --minimum-room-version "+version, "the room version is "+version+", expected 3 to 4")
		expectOutput(t, 2, "directory set-minimum-room-version "+version, "the room version is "+version+", expected 3 to 4")
	}
	runCommand(t, 0, "directory create --minimum-room-version 3")
	expectOutput(t, 0, "directory show", "minimum version 3")
}

func TestSummaryWithoutListenIsAUsageError(t *testing.T) {
	expectOutput(t, 2, "join !"+strings.Repeat("A", 43)+":north.test --media ws://127.0.0.1:1 --summary", "--summary needs --listen")
}

func TestHelpSaysHowToResetASetting(t *testing.T) {
	expectOutput(t, 0, "room set --help", "An empty string restores the default")
}

func TestDeviceNodeRefusesDatabaseCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init north.test")
	t.Setenv("ROLLCALL_DATA_DIRECTORY", "device-node-data")
	t.Setenv("ROLLCALL_NODES_ADDRESS", "127.0.0.1:2")
	t.Setenv("ROLLCALL_NODES_ADDRESSES", "127.0.0.1:1")
	t.Setenv("ROLLCALL_NODES_SERVES_ONLY_DEVICES", "true")
	if err := os.Mkdir("device-node-data", 0o700); err != nil {
		t.Fatal(err)
	}
	for _, commandLine := range []string{"node detach", "restore -", "init north.test --database-only"} {
		expectOutput(t, 1, commandLine, "nodes.serves_only_devices", "voting node")
	}
	if entries, err := os.ReadDir("device-node-data"); err != nil || len(entries) > 0 {
		t.Errorf("the data directory has %v (%v), expected no files", entries, err)
	}
}

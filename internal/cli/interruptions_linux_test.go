package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
)

// editCommands has a command line for each file that it edits.
var editCommands = map[string]string{"directory.toml": "directory set-address a.test 127.0.0.1:1", "rollcall.key": "key rotate"}

// Any reader of a file can take that lock, and so does a script that runs the command under flock(1).
func TestEditIgnoresALockOnTheFileItself(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	for name, commandLine := range editCommands {
		file, err := os.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
			t.Fatal(err)
		}
		runCommand(t, 0, commandLine)
	}
	if names, _ := filepath.Glob(".*"); len(names) > 0 {
		t.Errorf("the edits left %v", names)
	}
}

func TestEditThatIsCanceledDuringItsWaitChangesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, 0, "init a.test")
	for name, commandLine := range editCommands {
		before, _ := os.ReadFile(name)
		unlock, err := atomicfile.LockForEdit(t.Context(), name)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		go cancel()
		var output strings.Builder
		exitCode := Run(ctx, strings.Fields(commandLine), &Console{Stdout: &output, Stderr: &output})
		unlock()
		if after, _ := os.ReadFile(name); exitCode != exitFailure || string(after) != string(before) || !strings.Contains(output.String(), name+" is unchanged") {
			t.Errorf("rollcall %s exited %d, expected %d and an unchanged %s:\n%s", commandLine, exitCode, exitFailure, name, &output)
		}
	}
}

package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/rollcall/rollcall/internal/livekitflags"
)

const liveKitExecutable = "rollcall-livekit"

// liveKitCommand replaces the process with the gateway, whose executable has LiveKit's libraries.
type liveKitCommand struct{ livekitflags.Flags }

func (liveKitCommand) Run(parsed *kong.Context) error {
	ownPath, err := os.Executable()
	if err != nil {
		return err
	}
	// A release has the names rollcall-linux-amd64 and rollcall-livekit-linux-amd64.
	path, err := exec.LookPath(filepath.Join(filepath.Dir(ownPath), liveKitExecutable+strings.TrimPrefix(filepath.Base(ownPath), "rollcall")))
	if err != nil {
		path, err = exec.LookPath(liveKitExecutable)
	}
	if err != nil {
		return fmt.Errorf("the executable %s is neither in %s nor in PATH; `make build` builds it", liveKitExecutable, filepath.Dir(ownPath))
	}
	return fmt.Errorf("run %s: %w", path, syscall.Exec(path, append([]string{path}, parsed.Args[1:]...), os.Environ()))
}

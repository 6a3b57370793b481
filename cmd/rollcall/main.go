// Command rollcall is the Rollcall server and its tools. docs/cli.md lists the subcommands.
package main

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/rollcall/rollcall/internal/cli"
	"github.com/rollcall/rollcall/internal/writeepoch"
)

// version is set by the Makefile. Without it, the build information names the version.
var version string

func main() {
	restrictNewFiles()
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	// The first signal starts a graceful stop, and a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if directory, err := os.UserCacheDir(); err == nil {
		// A request that one run has given up must not undo that of the next.
		writeepoch.ProcessCounter.ShareFile(filepath.Join(directory, "rollcall", "write-epoch"))
	}
	os.Exit(cli.Run(ctx, os.Args[1:], &cli.Console{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, Version: version}))
}

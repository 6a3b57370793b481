// Command rollcall-bench runs a scenario on real server processes and checks the promises that it exercises.
// It exits with 0 if it found no violation, 1 if it found any, and 2 if it could not run.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/rollcall/rollcall/internal/bench/runner"
)

const (
	exitViolation = 1
	exitFailure   = 2
)

// errViolation is returned after a summary that shows violations.
var errViolation = errors.New("a promise was violated")

type commandLine struct {
	Run    runCommand    `cmd:"" help:"Run a scenario, check the promises that it exercises and print a summary."`
	Report reportCommand `cmd:"" help:"Merge output directories into one report and a latency plot."`
	Child  childCommand  `cmd:"" hidden:""`
}

type childCommand struct{}

func (childCommand) Run() error { return runner.RunChild(os.Stdin, os.Stdout) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := runCommandLine(ctx, os.Args[1:])
	stop()
	switch {
	case errors.Is(err, errViolation):
		os.Exit(exitViolation)
	case err != nil:
		fmt.Fprintln(os.Stderr, "rollcall-bench:", err)
		os.Exit(exitFailure)
	}
}

func runCommandLine(ctx context.Context, arguments []string) error {
	parser, err := kong.New(&commandLine{}, kong.Name("rollcall-bench"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Load generator, fault injector and promise checker. Exit code 0: no violation; 1: violations; 2: could not run."))
	if err != nil {
		return err
	}
	command, err := parser.Parse(arguments)
	if err != nil {
		return fmt.Errorf("%w (see --help)", err)
	}
	return command.Run()
}

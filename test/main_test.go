// Package test holds the end-to-end tests, which run the rollcall executable as real processes.
// They are skipped with -short. ROLLCALL_TEST_EXECUTABLE names an executable to use, such as one
// from `make dist`, instead of a new build.
package test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	// The executable's code is linked in so that a change to it invalidates the cached test result.
	"github.com/rollcall/rollcall/internal/bench/cluster"
	_ "github.com/rollcall/rollcall/internal/cli"
)

// Time limits from docs/promises.md.
const (
	convergenceLimit = 10 * time.Second // P3
	lockoutLimit     = 15 * time.Second // P4
	decryptLimit     = 10 * time.Second // P5
	expiryLimit      = 60 * time.Second // P2
)

// stepTimeout ends a step that has no promised limit and hangs.
const stepTimeout = time.Minute

var executable = os.Getenv("ROLLCALL_TEST_EXECUTABLE")

// buildDirectory has the executables that the tests build.
var buildDirectory string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	var err error
	if buildDirectory, err = os.MkdirTemp("", "rollcall-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	if executable == "" {
		executable = filepath.Join(buildDirectory, "rollcall")
		if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", executable, "../cmd/rollcall").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("build rollcall: %v\n%s", err, output))
		}
	}
	m.Run()
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStepContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil repeats check until it returns nil, and fails the test with its error after timeout.
func waitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(25 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", timeout, err)
		}
	}
}

func checkContains(text string, expectedParts ...string) error {
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			return fmt.Errorf("expected %q in:\n%s", expected, text)
		}
	}
	return nil
}

// shell runs rollcall in one working directory, as its operator would.
type shell struct {
	t         *testing.T
	directory string
	// executable defaults to the one under test.
	executable string
	// environment has further variables, each as NAME=value.
	environment []string
}

func newServerShell(t *testing.T, server *cluster.Server) shell {
	return shell{t: t, directory: filepath.Dir(server.ConfigFile)}
}

// tryCommand returns the standard output. Its error includes both outputs.
func (s shell) tryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), stepTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, cmp.Or(s.executable, executable), arguments...)
	var stderr bytes.Buffer
	command.Dir, command.Stderr = s.directory, &stderr
	command.Env = slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "ROLLCALL_") })
	command.Env = append(command.Env, s.environment...)
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("rollcall %s: %w\n%s%s", strings.Join(arguments, " "), err, stdout, &stderr)
	}
	return strings.TrimSpace(string(stdout)), err
}

// ignoreUnsaved returns nil for the result of a restriction that is in force, but not saved yet.
func ignoreUnsaved(err error) error {
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == 3 && strings.Contains(err.Error(), "in force here, not saved yet") {
		return nil
	}
	return err
}

// runCommand requires the command to take effect, for which it needs no mirror.
func (s shell) runCommand(arguments ...string) string {
	s.t.Helper()
	output, err := s.tryCommand(arguments...)
	requireSuccess(s.t, ignoreUnsaved(err))
	return output
}

func (s shell) expectFailure(expectedCause string, arguments ...string) {
	s.t.Helper()
	_, err := s.tryCommand(arguments...)
	if err == nil {
		s.t.Fatalf("rollcall %s succeeded, expected a failure with %q", strings.Join(arguments, " "), expectedCause)
	}
	_, output, _ := strings.Cut(err.Error(), "\n")
	requireSuccess(s.t, checkContains(output, expectedCause))
}

// waitForOutput repeats a command until it succeeds and prints expected, ignoring column padding.
func (s shell) waitForOutput(expected string, arguments ...string) {
	s.t.Helper()
	waitUntil(s.t, convergenceLimit, func() error {
		output, err := s.tryCommand(arguments...)
		if err != nil {
			return err
		}
		return checkContains(strings.Join(strings.Fields(output), " "), expected)
	})
}

func readFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(content)
}

// superviseProcess kills process at the end of the test, and prints its log if the test failed.
func superviseProcess(t testing.TB, process *cluster.Process) {
	t.Cleanup(func() {
		process.Kill()
		if log, err := os.ReadFile(process.LogPath); err == nil && t.Failed() {
			t.Logf("log of %s:\n%s", process.Name, log)
		}
	})
}

func launchFederation(t *testing.T, serverCount int) *cluster.Federation {
	t.Helper()
	return launchWithOptions(t, cluster.Options{Servers: make([]cluster.ServerOptions, serverCount)})
}

func launchWithOptions(t *testing.T, options cluster.Options) *cluster.Federation {
	t.Helper()
	options.RootDirectory, options.Executable = t.TempDir(), executable
	federation, err := cluster.Launch(newStepContext(t), options)
	requireSuccess(t, err)
	t.Cleanup(func() { federation.Close() })
	for _, server := range federation.ListLocalNodes() {
		superviseProcess(t, &server.Process)
	}
	return federation
}

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// backgroundCommand is a long-running rollcall command with its own temporary directory.
type backgroundCommand struct {
	*cluster.Process
	t                  *testing.T
	temporaryDirectory string
}

func startCommand(t *testing.T, arguments ...string) backgroundCommand {
	t.Helper()
	c := backgroundCommand{t: t, temporaryDirectory: t.TempDir()}
	c.Process = &cluster.Process{
		Name:        arguments[0],
		Command:     append([]string{executable}, arguments...),
		Environment: []string{"TMPDIR=" + c.temporaryDirectory},
		LogPath:     filepath.Join(t.TempDir(), "output"),
	}
	superviseProcess(t, c.Process)
	requireSuccess(t, c.Start())
	return c
}

// waitForText returns the content of the file at path once it contains expected.
func waitForText(t *testing.T, path, expected string) string {
	t.Helper()
	waitUntil(t, stepTimeout, func() error { return checkContains(readFile(t, path), expected) })
	return readFile(t, path)
}

// expectServersStopped checks that no server whose URL is in the output still listens.
func (c backgroundCommand) expectServersStopped() {
	c.t.Helper()
	matches := regexp.MustCompile(`https?://(127\.0\.0\.1:\d+)`).FindAllStringSubmatch(readFile(c.t, c.LogPath), -1)
	if len(matches) == 0 {
		c.t.Fatal("the output names no server")
	}
	for _, match := range matches {
		waitUntil(c.t, convergenceLimit, func() error {
			listener, err := net.Listen("tcp", match[1])
			if err != nil {
				return fmt.Errorf("the server at %s still runs: %w", match[1], err)
			}
			return listener.Close()
		})
	}
}

func (c backgroundCommand) expectCleanExit(expectedExitCode int) {
	c.t.Helper()
	if state, err := c.Wait(newStepContext(c.t)); state == nil || state.ExitCode() != expectedExitCode {
		c.t.Fatalf("exit state %v with error %v, expected exit code %d", state, err, expectedExitCode)
	}
	c.expectServersStopped()
	if entries, err := os.ReadDir(c.temporaryDirectory); err != nil || len(entries) != 0 {
		c.t.Errorf("the temporary directory holds %v, error = %v", entries, err)
	}
}

func TestDemoLocksOutEveryDepartedDeviceAndRunsATownHall(t *testing.T) {
	t.Parallel()
	demo := startCommand(t, "demo")
	demo.expectCleanExit(0)
	_, afterBan, _ := strings.Cut(readFile(t, demo.LogPath), "bans erin")
	requireSuccess(t, checkContains(afterBan, "frank cannot decrypt", "dave  cannot decrypt", "erin  cannot decrypt", `carol decrypts "Now we can vote."`))
	_, hall, _ := strings.Cut(afterBan, "opens a town hall")
	requireSuccess(t, checkContains(hall, "Hands, in order: Ben, Ana, Cyril", `Cyril decrypts "Ben has a question."`, `alice decrypts "Ana has a question."`,
		"Cyril refuses it", `Ana   decrypts "Please keep to the agenda."`, "Waiting room: Ben again", "Dana is refused",
		"Ana           guest   call_ended", "Ben           guest   removed_from_room", "Alice Moreau  person  call_ended"))
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	t.Parallel()
	demo := startCommand(t, "demo")
	waitForText(t, demo.LogPath, "Waiting for the lease")
	requireSuccess(t, demo.Signal(syscall.SIGINT))
	demo.expectCleanExit(1)
}

// startTerminal runs commandLine in a shell, and returns its input and the file with its output.
func startTerminal(t *testing.T, commandLine string) (command *exec.Cmd, input io.WriteCloser, outputPath string) {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "terminal"))
	requireSuccess(t, err)
	defer output.Close()
	command = exec.CommandContext(newStepContext(t), "sh", "-c", "exec "+commandLine)
	command.Stdout, command.Stderr = output, output
	input, err = command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	return command, input, output.Name()
}

func TestClusterPrintsWorkingCommands(t *testing.T) {
	t.Parallel()
	federation := startCommand(t, "cluster", "--servers", "2")
	instructions := waitForText(t, federation.LogPath, "Ctrl-C")
	joinCommands := regexp.MustCompile(`(?m)^ +(.* join .*--media .*)$`).FindAllStringSubmatch(instructions, -1)
	if len(joinCommands) != 2 {
		t.Fatalf("found %d join commands, expected 2", len(joinCommands))
	}
	alice, aliceInput, aliceOutput := startTerminal(t, joinCommands[0][1])
	bob, _, bobOutput := startTerminal(t, joinCommands[1][1])
	waitForText(t, aliceOutput, "+ @bob:server1.test")
	fmt.Fprintln(aliceInput, "hello \x1b[2J")
	waitForText(t, bobOutput, `<@alice:server0.test> hello \x1b[2J`)

	if _, err := exec.LookPath("curl"); err == nil {
		curl, _, curlOutput := startTerminal(t, regexp.MustCompile(`curl .*`).FindString(instructions))
		requireSuccess(t, curl.Wait())
		requireSuccess(t, checkContains(readFile(t, curlOutput), "@alice:server0.test", "@bob:server1.test"))
	}

	t.Log("The end of the input and Ctrl-C both hang up.")
	requireSuccess(t, aliceInput.Close())
	requireSuccess(t, alice.Wait())
	waitForText(t, bobOutput, ": hang_up")
	requireSuccess(t, bob.Process.Signal(syscall.SIGINT))
	requireSuccess(t, bob.Wait())
	requireSuccess(t, checkContains(readFile(t, bobOutput), "* hung up"))

	requireSuccess(t, federation.Signal(syscall.SIGINT))
	federation.expectCleanExit(0)
}

func TestClusterDescribesItselfAndItsServersDieWithIt(t *testing.T) {
	t.Parallel()
	reservation, err := cluster.ReservePorts("127.0.0.1", 3)
	requireSuccess(t, err)
	defer reservation.Close()
	port := reservation.Port
	federation := startCommand(t, "cluster", "--servers", "2", "--plain-http", "--json", "--port", strconv.Itoa(port))
	var description struct {
		MediaURL string `json:"media_url"`
		RoomID   string `json:"room_id"`
		Servers  []struct {
			URL         string `json:"url"`
			PID         int    `json:"pid"`
			CallPageURL string `json:"call_page_url"`
		} `json:"servers"`
	}
	requireSuccess(t, json.Unmarshal([]byte(waitForText(t, federation.LogPath, "\n")), &description))
	server := description.Servers[1]
	requireSuccess(t, checkContains(server.URL+" "+description.MediaURL, fmt.Sprintf(":%d ", port+1), fmt.Sprintf(":%d", port+2)))
	fragment, err := url.ParseQuery(strings.TrimPrefix(server.CallPageURL, server.URL+"/#"))
	requireSuccess(t, err)
	if fragment.Get("room") != description.RoomID || fragment.Get("media") != description.MediaURL || !strings.HasPrefix(server.URL, "http://") {
		t.Errorf("the call page link %s does not match %+v", server.CallPageURL, description)
	}
	shell{t: t, directory: t.TempDir()}.runCommand("room", "join", fragment.Get("room"), "--server", server.URL, "--token", fragment.Get("token"))

	if runtime.GOOS != "linux" {
		requireSuccess(t, federation.Stop())
		return
	}
	requireSuccess(t, syscall.Kill(server.PID, syscall.SIGSTOP))
	federation.Kill()
	federation.expectServersStopped()
}

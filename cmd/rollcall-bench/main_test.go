package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/report"
	// The server's code is linked in so that a change to it invalidates the cached test result.
	"github.com/rollcall/rollcall/internal/bench/cluster"
	_ "github.com/rollcall/rollcall/internal/cli"
	"github.com/rollcall/rollcall/test/slow"
)

const testScenario = `{
	"seed": 1, "duration_s": 2, "servers": {"count": 2}, "network": {"round_trip_ms": 20},
	"call_groups": [{"name": "meetings", "count": 4, "devices": 6, "servers_per_call": 2, "frames_per_s": 10, "phases": [
		{"at_s": 0, "action": "join"}, {"at_s": 1, "action": "leave", "count": 1}
	]}]
}`

// binaryDirectory holds rollcall and rollcall-bench.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "rollcall-bench-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, "../rollcall", ".").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build: %v\n%s", err, output))
	}
	m.Run()
}

type process struct {
	*exec.Cmd
	t      *testing.T
	output bytes.Buffer
}

// startBench runs rollcall-bench in directory, which also holds its temporary files.
func startBench(t *testing.T, directory, arguments string) *process {
	p := &process{Cmd: exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "rollcall-bench"), strings.Fields(arguments)...), t: t}
	p.Dir, p.Env, p.Stdout, p.Stderr = directory, append(os.Environ(), "TMPDIR="+directory), &p.output, &p.output
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	return p
}

func (p *process) assertExit(expectedCode int, expectedText string) {
	p.t.Helper()
	_ = p.Wait()
	if code := p.ProcessState.ExitCode(); code != expectedCode || !strings.Contains(p.output.String(), expectedText) {
		p.t.Fatalf("%v exited with %d, expected %d and %q:\n%s", p.Args, code, expectedCode, expectedText, &p.output)
	}
}

func createDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// reservePorts returns the first of portCount consecutive ports, which stay reserved until the test ends.
func reservePorts(t *testing.T, portCount int) int {
	reservation, err := cluster.ReservePorts("127.0.0.1", portCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return reservation.Port
}

func TestBadInputExitsWith2(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t, map[string]string{"good.json": testScenario, "bad.json": strings.Replace(testScenario, "leave", "depart", 1)})
	const hostFlags = "run good.json --hosts 127.0.0.1 --secret s --output out "
	for arguments, expected := range map[string]string{
		"run bad.json":                               `unknown value "depart"`,
		"run missing.json":                           "missing.json",
		"run good.json --speed 2":                    "unknown flag --speed",
		"run good.json --rollcall ./missing":         "find the server binary",
		"run good.json --profile-for 1":              "output directory",
		"run good.json --previous-devices 0.5":       "no previous SDK",
		"run good.json --previous-servers 0":         "find the earlier server binary",
		"run good.json --start 1":                    "need --hosts",
		hostFlags + "--host-index 1 --start 1":       "host index 1",
		hostFlags + "--host-index 0 --start 1":       "has passed",
		hostFlags + "--host-index 0 --start tonight": "RFC 3339",
		"report .": report.ResultFileName,
	} {
		startBench(t, directory, arguments).assertExit(exitFailure, expected)
	}
}

func TestViolationExitsWith1(t *testing.T) {
	t.Parallel()
	result := `{"RunID": "run", "Load": {"Groups": {"group": {"Check": {"violations": {"P2": 1}}}}}}`
	startBench(t, createDirectory(t, map[string]string{report.ResultFileName: result}), "report .").assertExit(exitViolation, "FAIL")
}

func TestInterruptRemovesTemporaryFiles(t *testing.T) {
	t.Parallel()
	directory := createDirectory(t, map[string]string{"scenario.json": testScenario})
	bench := startBench(t, directory, "run scenario.json")
	listLogs := func() []string {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "server.log"))
		return paths
	}
	for deadline := time.Now().Add(time.Minute); len(listLogs()) < 2 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if err := bench.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	bench.assertExit(exitFailure, "interrupt")
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("the directory holds %v, expected only the scenario", entries)
	}
}

// nothingChecked ends the summary of a host that runs no checker.
const nothingChecked = "NOT CHECKED: P1, P2, P3, P4, P5, P6, P7, P8, P9"

func TestCallRunsOnSeveralHosts(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	directory := createDirectory(t, map[string]string{"scenario.json": strings.Replace(testScenario, `"count": 4, "devices": 6`, `"count": 1, "devices": 12`, 1)})
	start, basePort := time.Now().Add(7*time.Second), reservePorts(t, 7)
	var hosts []*process
	for index := range 3 {
		hosts = append(hosts, startBench(t, directory, fmt.Sprintf("run scenario.json --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --call-parts 2 "+
			"--secret s --start %d --base-port %d --host-index %d --output out%[3]d", start.Unix(), basePort, index)))
	}
	hosts[0].assertExit(0, "PASS")
	for _, part := range hosts[1:] {
		part.assertExit(0, nothingChecked)
	}
	merged, content := mergeReports(t, directory)
	group := merged.Groups["meetings"]
	if group.JoinToDecrypt.Count+group.AbandonedJoinCount != 12 || group.Frames.Decrypted == 0 || merged.Checks[check.P3] == 0 ||
		group.DeviceBytesPerS == 0 || merged.Generator.ClockErrorBound.Count == 0 || !bytes.Contains(content, []byte("call0-part1")) {
		t.Errorf("expected 12 joins, decrypted frames, checks, traffic and clock samples from two parts:\n%s", content)
	}
}

// mergeReports merges the output of three hosts.
func mergeReports(t *testing.T, directory string) (merged report.Report, content []byte) {
	startBench(t, directory, "report out0 out1 out2 --report merged.json").assertExit(0, "PASS")
	content, err := os.ReadFile(filepath.Join(directory, "merged.json"))
	if err != nil || json.Unmarshal(content, &merged) != nil {
		t.Fatalf("read the merged report: %v\n%s", err, content)
	}
	return merged, content
}

func TestSeveralHostsSurviveTheLossOfAServerHost(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	directory := createDirectory(t, map[string]string{
		"scenario.json": testScenario,
		"faults.json":   `{"faults": [{"at_s": 1.4, "kind": "kill", "servers": [1], "for_s": 0.6}]}`,
	})
	start, basePort := time.Now().Add(7*time.Second).Truncate(time.Second), reservePorts(t, 7)
	startHost := func(index int) *process {
		return startBench(t, directory, fmt.Sprintf("run scenario.json --hosts localhost,127.0.0.1,127.0.0.1 --server-hosts 0,1 --load-hosts 0,2 "+
			"--secret s --start %d --base-port %d --external-faults faults.json --host-index %d --output out%[3]d --data-directory data%[3]d",
			start.Unix(), basePort, index))
	}
	hosts := []*process{startHost(0), startHost(1), startHost(2)}
	time.Sleep(time.Until(start.Add(1500 * time.Millisecond)))
	// Only Linux ends the servers of a coordinator that gets SIGKILL.
	if err := hosts[1].Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	hosts[1].assertExit(exitFailure, "interrupt")
	hosts[1] = startHost(1)
	hosts[0].assertExit(0, "PASS")
	hosts[1].assertExit(0, nothingChecked)
	hosts[2].assertExit(0, "PASS")

	merged, content := mergeReports(t, directory)
	group := merged.Groups["meetings"]
	if group.JoinToDecrypt.Count+group.AbandonedJoinCount != 24 || group.Frames.Decrypted == 0 || merged.Checks[check.P3] == 0 ||
		len(merged.Servers) != 2 || merged.Servers[0].FederationBytesSent == 0 || !merged.Generator.Hosts[1].IsResumed ||
		merged.Servers[0].DeviceWriteCount == 0 || len(merged.Servers[0].Counters) == 0 {
		t.Errorf("expected 24 joins, decrypted frames, checks, traffic, counters and a resumed host 1:\n%s", content)
	}
}

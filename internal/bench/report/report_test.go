package report

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/driver"
)

// groupName would be markup in the plot and an escape sequence in a terminal.
const groupName = "<b>&\x1b[2J"

// writeHostResult returns the output directory of one of two load hosts, with one join.
func writeHostResult(t *testing.T, runID string, host int, latency time.Duration, violationCount int64) string {
	group := &driver.GroupResult{DeviceByteCount: 1000, DeviceSeconds: float64(1 + 2*host)}
	group.Check.JoinToDecrypt.Add(latency)
	group.Check.Violations = map[check.Promise]int64{check.P4: violationCount}
	result := &Result{
		RunID: runID, MeasuredS: 10, LoadHosts: []int{0, 1},
		Load:           driver.Result{Groups: map[string]*driver.GroupResult{groupName: group}},
		Servers:        []Server{{Index: host}},
		Hosts:          []Host{{Index: host, Processes: []Process{{CPUS: 2}}}},
		SentByteCounts: map[int]int64{0: 5, 1: 7},
	}
	directory := t.TempDir()
	if err := WriteJSON(filepath.Join(directory, ResultFileName), result); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestMergeAddsTheHostsShares(t *testing.T) {
	merged, err := MergeDirectories([]string{writeHostResult(t, "run", 1, time.Second, 3), writeHostResult(t, "run", 0, time.Millisecond, 0)})
	if err != nil {
		t.Fatal(err)
	}
	report := merged.BuildReport()
	group := report.Groups[groupName]
	if report.CountViolations() != 3 || len(report.Violations) != 9 || group.JoinToDecrypt.Count != 2 || group.JoinToDecrypt.Max != 1000 ||
		group.DeviceBytesPerS != 500 || report.Generator.CPUS != 4 || report.Servers[1].FederationBytesSent != 14 {
		t.Errorf("unexpected report %+v", report)
	}

	var summary strings.Builder
	if err := report.WriteSummary(&summary); err != nil || strings.Contains(summary.String(), "\x1b") || !strings.Contains(summary.String(), "FAIL: 3") {
		t.Errorf("got summary %q, %v; expected 3 violations and no escape character", summary.String(), err)
	}
	var plot struct {
		Texts []string `xml:"text"`
	}
	if err := xml.Unmarshal(merged.DrawLatencyPlot(), &plot); err != nil || !strings.HasPrefix(plot.Texts[len(plot.Texts)-1], `<b>&\x1b[2J: 2 joins`) {
		t.Errorf("the plot has texts %q, %v; expected the group's name as text", plot.Texts, err)
	}
}

func TestMergeRefusesAnInconsistentSet(t *testing.T) {
	first := writeHostResult(t, "run", 0, 0, 0)
	for expected, directories := range map[string][]string{
		"load hosts [1] are missing": {first},
		"host 0 has two results":     {first, first},
		"different runs":             {first, writeHostResult(t, "other", 1, 0, 0)},
		ResultFileName:               {t.TempDir()},
	} {
		if _, err := MergeDirectories(directories); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one with %q", err, expected)
		}
	}
}

func TestMergeWithoutALoadHostDoesNotPass(t *testing.T) {
	merged, mergeErr := MergeDirectories([]string{writeHostResult(t, "run", 0, time.Second, 0)})
	var summary strings.Builder
	if err := merged.BuildReport().WriteSummary(&summary); mergeErr == nil || err != nil || strings.Contains(summary.String(), "PASS") ||
		!strings.Contains(summary.String(), "INCOMPLETE: no violation, but load hosts [1] are missing") {
		t.Errorf("got the errors %v and %v, expected one of the merge and an incomplete summary:\n%s", mergeErr, err, &summary)
	}
}

func TestSummaryPassesOnlyThePromisesThatWereChecked(t *testing.T) {
	for expected, checks := range map[string]map[check.Promise]int64{
		"\nPASS: no violation of P1, P5\nNOT CHECKED: P2, P3, P4, P6, P7, P8, P9\n": {check.P1: 1, check.P5: 7, check.P9: 0},
		"\nNOT CHECKED: P1, P2, P3, P4, P5, P6, P7, P8, P9\n":                       nil,
	} {
		var summary strings.Builder
		err := (&Report{Checks: checks}).WriteSummary(&summary)
		if err != nil || !strings.HasSuffix(summary.String(), expected) || strings.Contains(summary.String(), "PASS") != (checks != nil) {
			t.Errorf("got the error %v, expected a summary that ends with %q:\n%s", err, expected, &summary)
		}
	}
}

func FuzzParseResult(f *testing.F) {
	group := &driver.GroupResult{}
	group.Check.JoinToDecrypt.Add(time.Second)
	seed, _ := json.Marshal(Result{RunID: "run", Load: driver.Result{Groups: map[string]*driver.GroupResult{"group": group}}})
	f.Add(seed)
	f.Add([]byte(`{"RunID": "run", "Load": {"Groups": {"group": null}}}`))
	f.Add([]byte(`{"RunID": "run", "Load": {"Groups": {"group": {"Check": {"join_to_decrypt_by_minute": {"0": null}}}}}}`))
	f.Add([]byte(`{"RunID": "run", "Load": {"Groups": {"group": {"Check": {"seconds": {"0": null}}}}}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if result, err := parseResult(content); err == nil {
			if err := result.BuildReport().WriteSummary(&strings.Builder{}); err != nil {
				t.Error(err)
			}
			result.DrawLatencyPlot()
		}
	})
}

func TestMergeAddsUpNodesAndRefusesDifferentTargets(t *testing.T) {
	newResult := func(host, target int) *Result {
		return &Result{
			Hosts: []Host{{Index: host}}, Servers: []Server{{Index: host / 2, Node: host % 2, CPUS: 2, DeviceCountMax: 9}},
			Targets: []Target{{AtS: 5, Role: "leader", Node: target}},
		}
	}
	merged := newResult(2, 1)
	err := errors.Join(merged.Merge(newResult(1, 1)), merged.Merge(newResult(0, 1)))
	report := merged.BuildReport()
	if first := report.Servers[0]; err != nil || len(report.Servers) != 2 || first.CPUS != 4 || first.DeviceCountMax != 9 || len(first.Nodes) != 2 || len(report.NodeFaults) != 1 {
		t.Errorf("got the servers %+v, the faults %v and the error %v; expected server 0 to have two nodes, and one fault", report.Servers, report.NodeFaults, err)
	}
	if err := merged.Merge(newResult(3, 0)); err == nil || !strings.Contains(err.Error(), "nodes 1 and 0") {
		t.Errorf("got the error %v, expected one about the hosts' different targets", err)
	}
}

// Package report holds the mergeable result of a run, and presents it as the JSON report of
// internal/bench/README.md, as a text summary and as a latency plot.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/driver"
)

// ResultFileName is the file in an output directory that holds its Result.
const ResultFileName = "result.json"

// Result is everything that one or more hosts measured, with whole histograms.
type Result struct {
	// RunID is equal on all hosts of one run.
	RunID        string
	ScenarioName string
	Seed         int64
	MeasuredS    float64
	// LoadHosts lists the hosts whose results a complete report needs.
	LoadHosts        []int
	Load             driver.Result
	Servers          []Server
	Hosts            []Host
	Targets          []Target
	ConfirmationGaps check.Histogram
	// SentByteCounts is the federation traffic that the hosts' proxies saw from each server, which
	// may run elsewhere.
	SentByteCounts map[int]int64
	// missingLoadHosts is set by MergeDirectories.
	missingLoadHosts []int
}

// Server is the cost of one process or, in a Report, of all the Nodes of a server that has several.
type Server struct {
	Index          int      `json:"index"`
	Node           int      `json:"node,omitempty"`
	Nodes          []Server `json:"nodes,omitempty"`
	DeviceCountMax int      `json:"device_count_max"`
	// RedrawCount is how often servers.max_devices refused a draw of this server.
	RedrawCount         int     `json:"max_devices_redraw_count"`
	CPUS                float64 `json:"cpu_s"`
	RSSMaxMiB           float64 `json:"rss_max_mib"`
	FederationBytesSent int64   `json:"federation_bytes_sent"`
	DiskBytes           int64   `json:"disk_bytes"`
	DeviceWriteCount    int64   `json:"device_write_count"`
	// Counters has the increase, in the measured window, of the Prometheus counters that concern devices.
	Counters map[string]float64 `json:"counters"`
	// RSSMiBByMinute is the greatest sample of each minute from time 0.
	RSSMiBByMinute []float64 `json:"rss_mib_by_minute"`
}

// Host is one machine of a run.
type Host struct {
	Index    int `json:"index"`
	CPUCount int `json:"cpu_count"`
	// ServerEnvironment is what the generator set for the host's servers.
	ServerEnvironment []string `json:"server_environment"`
	// IsResumed is set if the command was started again during the run. The host's cost figures
	// then count from that start.
	IsResumed bool      `json:"is_resumed"`
	Processes []Process `json:"processes"`
}

// Process is one worker or proxy process of the generator.
type Process struct {
	Name        string   `json:"name"`
	Environment []string `json:"environment"`
	DeviceCount int      `json:"device_count,omitempty"`
	CPUS        float64  `json:"cpu_s"`
	RSSMaxMiB   float64  `json:"rss_max_mib"`
}

// Merge adds the result of other hosts of the same run.
func (r *Result) Merge(other *Result) error {
	if other.RunID != r.RunID {
		return errors.New("the results are from different runs: scenario, seed, hosts, start time and secret must be equal")
	}
	for _, host := range other.Hosts {
		if r.hasHost(host.Index) {
			return fmt.Errorf("host %d has two results", host.Index)
		}
	}
	r.Load.Merge(&other.Load)
	r.ConfirmationGaps.Merge(&other.ConfirmationGaps)
	if r.SentByteCounts == nil {
		r.SentByteCounts = map[int]int64{}
	}
	for server, byteCount := range other.SentByteCounts {
		r.SentByteCounts[server] += byteCount
	}
	r.Servers = append(r.Servers, other.Servers...)
	r.Hosts = append(r.Hosts, other.Hosts...)
	slices.SortFunc(r.Servers, func(a, b Server) int { return cmp.Or(a.Index-b.Index, a.Node-b.Node) })
	slices.SortFunc(r.Hosts, func(a, b Host) int { return a.Index - b.Index })
	return r.mergeTargets(other.Targets)
}

func (r *Result) hasHost(index int) bool {
	return slices.ContainsFunc(r.Hosts, func(host Host) bool { return host.Index == index })
}

// MergeDirectories merges the results in output directories. It fails if a load host is missing,
// because its violations would be too, but then returns the others' results with the error.
func MergeDirectories(directories []string) (*Result, error) {
	var merged *Result
	for _, directory := range directories {
		path := filepath.Join(directory, ResultFileName)
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		result, err := parseResult(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if merged == nil {
			merged = result
		} else if err := merged.Merge(result); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if merged == nil {
		return nil, errors.New("no output directory was given")
	}
	if merged.missingLoadHosts = slices.DeleteFunc(slices.Clone(merged.LoadHosts), merged.hasHost); len(merged.missingLoadHosts) > 0 {
		return merged, fmt.Errorf("the results of load hosts %v are missing", merged.missingLoadHosts)
	}
	return merged, nil
}

func parseResult(content []byte) (*Result, error) {
	result := &Result{}
	if err := json.Unmarshal(content, result); err != nil {
		return nil, err
	}
	if result.RunID == "" {
		return nil, errors.New("not a result of rollcall-bench: RunID is missing")
	}
	for name, group := range result.Load.Groups {
		if group == nil || slices.Contains(slices.Collect(maps.Values(group.Check.JoinToDecryptByMinute)), nil) ||
			slices.Contains(slices.Collect(maps.Values(group.Check.Seconds)), nil) || slices.Contains(slices.Collect(maps.Values(group.Check.Windows)), nil) {
			return nil, fmt.Errorf("group %.80q has a null value", name)
		}
	}
	return result, nil
}

// WriteJSON writes a Result or a Report to path, and creates its directory.
func WriteJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

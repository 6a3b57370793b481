package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/bench/report"
	"github.com/rollcall/rollcall/internal/bench/runner"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

type runCommand struct {
	File          string  `arg:"" help:"The scenario file."`
	Seed          *int64  `placeholder:"N" help:"Override the scenario's seed."`
	Report        string  `placeholder:"PATH" help:"Write the JSON report here."`
	Output        string  `placeholder:"DIR" help:"Keep the report, the mergeable result, the plot, server logs and profiles here."`
	DataDirectory string  `placeholder:"DIR" help:"Keep the servers' data here instead of in a temporary directory."`
	Rollcall      string  `placeholder:"PATH" help:"The server binary. Default: rollcall, beside this one."`
	ServerThreads int     `placeholder:"N" help:"GOMAXPROCS of each server. Default: 8, or the number of cores if that is less."`
	ProfileAt     float64 `placeholder:"SECONDS" help:"When the profiles begin."`
	ProfileFor    float64 `placeholder:"SECONDS" help:"Take CPU profiles of this length, then heap profiles, of all processes. Needs --output."`

	PreviousRollcall string  `group:"Mixed releases" placeholder:"PATH" help:"The earlier server binary. Default: rollcall-previous, beside this one."`
	PreviousServers  []int   `group:"Mixed releases" placeholder:"N" help:"The servers that run the earlier binary."`
	PreviousDevices  float64 `group:"Mixed releases" placeholder:"FRACTION" help:"The share of each call's devices that run the earlier SDK."`

	Hosts          []string `group:"Several machines" placeholder:"HOST" help:"The names or addresses of all machines."`
	HostIndex      *int     `group:"Several machines" placeholder:"N" help:"This machine's index in --hosts."`
	Start          string   `group:"Several machines" placeholder:"TIME" help:"Time 0, in Unix seconds or RFC 3339. Servers and rooms must be ready by then."`
	Secret         string   `group:"Several machines" env:"ROLLCALL_BENCH_SECRET" help:"Shared text from which all keys derive."`
	ServerHosts    []int    `group:"Several machines" placeholder:"N" help:"Indexes of the hosts that run servers. Default: all."`
	LoadHosts      []int    `group:"Several machines" placeholder:"N" help:"Indexes of the hosts that run devices. Default: all."`
	BasePort       int      `group:"Several machines" default:"7000" help:"The first port. A run uses one for each host and two for each server, or three for each node."`
	CallParts      int      `group:"Several machines" placeholder:"N" help:"Split the devices of each large call, or else of the largest, over this many load hosts. Default: by cost."`
	ExternalFaults string   `group:"Several machines" placeholder:"FILE" help:"Tell the checker of faults that something else injects."`
}

func (c *runCommand) Run(ctx context.Context) error {
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	result, err := runner.Run(ctx, options)
	if err != nil {
		return err
	}
	paths := outputPaths{Report: c.Report}
	if c.Output != "" {
		if err := errors.Join(
			report.WriteJSON(filepath.Join(c.Output, report.ResultFileName), result),
			outputPaths{Report: filepath.Join(c.Output, "report.json"), Plot: filepath.Join(c.Output, "latency.svg")}.writeFiles(result),
		); err != nil {
			return err
		}
	}
	if options.Hosts != nil {
		fmt.Printf("This is the share of host %d only. Merge all hosts' output with: rollcall-bench report DIR...\n", options.Hosts.Index)
	}
	return presentResult(result, paths)
}

func (c *runCommand) buildOptions() (runner.Options, error) {
	options := runner.Options{
		ScenarioPath: c.File, Seed: c.Seed, DataDirectory: c.DataDirectory, OutputDirectory: c.Output, ServerThreadCount: c.ServerThreads,
		ProfileAt: scenario.Seconds(c.ProfileAt).ToDuration(), ProfileFor: scenario.Seconds(c.ProfileFor).ToDuration(),
		Progress: os.Stderr,
	}
	if info, err := os.Stderr.Stat(); err == nil {
		options.IsProgressTerminal = info.Mode()&os.ModeCharDevice != 0
	}
	self, err := os.Executable()
	if err != nil {
		return options, err
	}
	options.ChildCommand = []string{self, "child"}
	if c.Rollcall == "" {
		c.Rollcall = filepath.Join(filepath.Dir(self), "rollcall")
	}
	options.ServerExecutable, err = exec.LookPath(c.Rollcall)
	if err != nil {
		return options, fmt.Errorf("find the server binary (run `make build`, or pass --rollcall): %w", err)
	}
	options.Previous = runner.Previous{Servers: c.PreviousServers, DeviceFraction: c.PreviousDevices}
	if len(c.PreviousServers) > 0 {
		options.Previous.ServerExecutable, err = exec.LookPath(cmp.Or(c.PreviousRollcall, filepath.Join(filepath.Dir(self), "rollcall-previous")))
		if err != nil {
			return options, fmt.Errorf("find the earlier server binary (pass --previous-rollcall): %w", err)
		}
	}
	options.Hosts, err = c.buildHosts()
	return options, err
}

func (c *runCommand) buildHosts() (*runner.Hosts, error) {
	if len(c.Hosts) == 0 {
		if c.HostIndex != nil || c.Start != "" || c.ExternalFaults != "" || c.CallParts != 0 || len(c.ServerHosts)+len(c.LoadHosts) > 0 {
			return nil, errors.New("--host-index, --start, --server-hosts, --load-hosts, --call-parts and --external-faults need --hosts")
		}
		return nil, nil
	}
	if c.HostIndex == nil || c.Start == "" || c.Secret == "" || c.Output == "" {
		return nil, errors.New("--hosts needs --host-index, --start, --secret and --output")
	}
	start, err := parseStartTime(c.Start)
	return &runner.Hosts{
		Names: c.Hosts, Index: *c.HostIndex, ServerHosts: c.ServerHosts, LoadHosts: c.LoadHosts,
		Start: start, Secret: c.Secret, BasePort: c.BasePort, ExternalFaultsPath: c.ExternalFaults, PartCount: c.CallParts,
	}, err
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMilli(int64(seconds * 1000)), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start %q is neither Unix seconds nor an RFC 3339 time", text)
	}
	return start, nil
}

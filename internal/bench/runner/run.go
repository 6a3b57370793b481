package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/report"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	// setupTimeout bounds the time until the rooms exist, on one machine.
	setupTimeout = 10 * time.Minute
	// startDelay lets every child start its goroutines before time 0.
	startDelay = 500 * time.Millisecond
)

// run is the coordinator's state. Only the goroutine of Run changes it, and only during setup.
type run struct {
	Options
	// ctx ends, with the cause, when the run fails or is over. That kills the children.
	ctx        context.Context
	fail       context.CancelCauseFunc
	goroutines sync.WaitGroup
	cleanups   []func() error
	clock      runclock.Clock
	display    display

	runID                      string
	isResumed                  bool
	plan                       *plan.Plan
	load                       hostLoad
	schedule, externalSchedule *fault.Schedule
	externalFaults             []scenario.Fault

	// listener is on the host port, in a run on several machines.
	listener          *net.TCPListener
	federationOptions cluster.Options
	federation        *cluster.Federation
	servers           []*localServer
	children          []*child
}

// Run runs this machine's share of a scenario. An error means that it could not; violations are in
// the result. In either case, and when ctx ends, no process and no temporary file remains.
func Run(ctx context.Context, options Options) (result *report.Result, err error) {
	r := &run{Options: options, display: display{output: options.Progress, isTerminal: options.IsProgressTerminal}}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer func() {
		if err != nil && r.ctx.Err() != nil {
			// The first failure is the cause of all others.
			err = context.Cause(r.ctx)
		}
		r.fail(nil)
		// Servers go first, or they would spend seconds on the closing connections of the workers.
		for _, server := range r.servers {
			server.Server.Kill()
		}
		r.goroutines.Wait()
		for _, cleanup := range slices.Backward(r.cleanups) {
			err = errors.Join(err, cleanup())
		}
	}()
	for _, step := range []func() error{r.loadPlan, r.openDirectories, r.deriveFederation} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	if r.Hosts == nil {
		return r.runLocalShare()
	}
	return r.runAmongHosts()
}

func (r *run) runAmongHosts() (*report.Result, error) {
	if !time.Now().Before(r.Hosts.Start) && (!r.isResumed || len(r.load.calls) > 0) {
		return nil, fmt.Errorf("the start time %s has passed: only a host that runs no load can be started again, with the same data directory",
			r.Hosts.Start.Format(time.RFC3339))
	}
	var err error
	r.listener, err = listenOnHostPort(r.Hosts)
	if err != nil {
		return nil, err
	}
	result, err := r.runLocalShare()
	r.listener.Close()
	if err != nil {
		return nil, err
	}
	// The load of this host stays too, so that its end disturbs no other host's comparison.
	waitForLoadHosts(r.ctx, r.Hosts)
	return result, nil
}

func (r *run) runLocalShare() (*report.Result, error) {
	if err := r.startProcesses(); err != nil {
		return nil, err
	}
	r.goroutines.Go(r.showProgress)
	r.goroutines.Go(r.runBackpressure)
	var injections sync.WaitGroup
	defer injections.Wait()
	notBefore := r.clock.GetElapsed()
	var targets, externalTargets []report.Target
	injections.Go(func() { targets = r.selectTargets(r.schedule, notBefore) })
	injections.Go(func() { externalTargets = r.selectTargets(r.externalSchedule, notBefore) })
	for _, server := range r.servers {
		r.goroutines.Go(server.pollDeviceCount)
		injections.Go(server.pollCounters)
		if r.ProfileFor > 0 {
			r.goroutines.Go(func() { r.profileServer(server) })
		}
		injections.Go(func() {
			if err := r.schedule.InjectNodeFaults(r.ctx, server.getNode(), server, notBefore, r.clock.WaitUntil); err != nil {
				r.fail(err)
			}
		})
	}
	if err := r.sampleUsage(); err != nil {
		return nil, err
	}
	for _, c := range r.children {
		if err := r.waitFor(c.done); err != nil {
			return nil, err
		}
	}
	injections.Wait()
	result := r.buildResult()
	result.Targets = slices.Concat(targets, externalTargets)
	var err error
	result.ConfirmationGaps, err = r.measureConfirmationGaps()
	return result, cmp.Or(r.ctx.Err(), err)
}

// startProcesses starts everything, and sets time 0.
func (r *run) startProcesses() error {
	timeout, timeoutError := setupTimeout, fmt.Errorf("servers and rooms were not ready within %v", setupTimeout)
	if r.Hosts != nil && time.Now().Before(r.Hosts.Start) {
		timeout = time.Until(r.Hosts.Start)
		timeoutError = errors.New("servers and rooms were not ready at the start time: select a later one, and pass equal options on all hosts")
	}
	defer time.AfterFunc(timeout, func() { r.fail(timeoutError) }).Stop()

	r.display.printMessage("Starting %d servers", len(r.servers))
	if err := r.startProxies(); err != nil {
		return err
	}
	if err := r.startServers(); err != nil {
		return err
	}
	r.display.printMessage("Creating %d rooms", len(r.load.calls))
	if err := r.startWorkers(); err != nil {
		return err
	}
	start := time.Now().Add(max(startDelay, computeSplitDelay(r.load.calls)))
	if r.Hosts != nil {
		start = r.Hosts.Start
	}
	r.clock.SetStart(start)
	for _, c := range r.children {
		if err := c.encoder.Encode(start); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return nil
}

func (r *run) waitFor(closed <-chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// sampleUsage samples every process until the end of the scenario, and exactly at measure_from_s.
func (r *run) sampleUsage() error {
	measureFrom, duration := r.plan.Scenario.MeasureFrom.ToDuration(), r.plan.Scenario.Duration.ToDuration()
	for at := min(max(r.clock.GetElapsed(), 0), duration); ; {
		if err := r.clock.WaitUntil(r.ctx, at); err != nil {
			return err
		}
		sampleProcess := func(meter *usageMeter, pid int) {
			meter.takeSample(pid, at)
			if at >= measureFrom {
				meter.startMeasuring()
			}
		}
		for _, server := range r.servers {
			sampleProcess(&server.usage, server.GetPID())
		}
		for _, c := range r.children {
			sampleProcess(&c.usage, c.command.Process.Pid)
		}
		switch {
		case at == duration:
			return nil
		case at < measureFrom:
			at = min(at+sampleInterval, measureFrom)
		default:
			at = min(at+sampleInterval, duration)
		}
	}
}

func (r *run) buildResult() *report.Result {
	s := r.plan.Scenario
	result := &report.Result{
		RunID: r.runID, ScenarioName: s.Name, Seed: s.Seed, MeasuredS: float64(s.Duration - s.MeasureFrom),
		LoadHosts: []int{0}, SentByteCounts: map[int]int64{},
	}
	host := report.Host{CPUCount: runtime.NumCPU(), ServerEnvironment: r.getServerEnvironment(), IsResumed: r.isResumed}
	if r.Hosts != nil {
		host.Index, result.LoadHosts = r.Hosts.Index, r.Hosts.LoadHosts
	}
	for _, c := range r.children {
		host.Processes = append(host.Processes, report.Process{
			Name: c.name, Environment: c.environment, DeviceCount: c.deviceCount, CPUS: c.usage.cpuSeconds, RSSMaxMiB: c.usage.rssMaxMiB,
		})
		if c.doneMessage.Load != nil {
			result.Load.Merge(c.doneMessage.Load)
		}
		for server, byteCount := range c.doneMessage.SentByteCounts {
			result.SentByteCounts[server] += byteCount
		}
	}
	result.Hosts = []report.Host{host}
	for _, server := range r.servers {
		result.Servers = append(result.Servers, report.Server{
			Index: server.Index, Node: server.NodeIndex, DeviceCountMax: int(server.deviceCountMax.Load()), RedrawCount: r.plan.RedrawCounts[server.Index],
			CPUS: server.usage.cpuSeconds, RSSMaxMiB: server.usage.rssMaxMiB, RSSMiBByMinute: server.usage.rssMiBByMinute,
			DiskBytes: measureDirectory(server.Config.DataDirectory), DeviceWriteCount: server.counters.countDeviceWrites(), Counters: server.counters.increases,
		})
	}
	return result
}

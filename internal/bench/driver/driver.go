// Package driver plays calls of a plan with real SDK devices, hands their frames over, tells the
// checker what the devices and the servers' public API show, and makes the final comparison.
//
// It reaches the servers only through an Environment and starts no process, so the same code runs
// against real servers and inside testing/synctest. It injects only the device side of faults;
// packages fault and netem cover servers and links. Use it in this order: New, Prepare, set the
// clock's start, Run, Close. With Options.Split several drivers share one call, and the start is
// set first.
package driver

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/limiter"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	// SettleTimeout is how long the federation has to converge after the scenario's duration.
	SettleTimeout = 10 * time.Second
	// apiConcurrency bounds the calls that are set up or compared at the same time.
	apiConcurrency = 32
	apiTimeout     = 30 * time.Second
	retryInterval  = 100 * time.Millisecond
)

// Environment is how a Driver reaches a federation. It must be safe for concurrent use.
type Environment interface {
	GetEndpoint(server int) Endpoint
	// IssueToken returns a token for the user "@localpart:name" of server.
	IssueToken(server int, localpart string) (string, error)
	// DialDevice opens a device's connection to the device listener of a node.
	DialDevice(ctx context.Context, node fault.Node) (net.Conn, error)
	// GetDeviceClock returns the clock of a new device.
	GetDeviceClock() client.Clock
}

// Endpoint is the public address of one server.
type Endpoint struct {
	Name, URL, AdminToken string
	// OtherURLs are those of the nodes after the first, each of the form "scheme://host:port".
	OtherURLs []string
	// HTTPClient has an *http.Transport, whose DialContext is for the API. No network fault applies to it.
	TLSConfig  *tls.Config
	HTTPClient *http.Client
}

// Options configures a Driver.
type Options struct {
	Plan *plan.Plan
	// Calls is the share of Plan.Calls to run.
	Calls       []*plan.Call
	Environment Environment
	Clock       *runclock.Clock
	// Schedule has the scenario's faults. The caller passes it if it has node faults, and selects their targets.
	// ExternalSchedule, if set, has faults that something else injects. The checker is told of them.
	Schedule, ExternalSchedule *fault.Schedule
	// PreviousFraction of each call's devices run PreviousSDK.
	PreviousSDK      SDK
	PreviousFraction float64
	// JoinLimiter, if set, keeps new devices from taking the CPU of running ones, which in a deployment have
	// their own. A wait at it counts as schedule lag and as join latency.
	JoinLimiter *limiter.Limiter
	// ObserveJoin, if set, gets each complete join of the figures with the name of its group.
	ObserveJoin func(group string, trace check.JoinTrace)
	// IsMachineSlow, if set, reports whether a machine of the server now has so little capacity that a small load can overload it.
	IsMachineSlow func(server int) bool
	// Split, if set, applies to the only element of Calls.
	Split *Split
}

// Driver runs a set of calls.
type Driver struct {
	Options
	// Timeline is that of the calls' checkers.
	Timeline              *check.Timeline
	duration, measureFrom time.Duration
	lastFaultEnd          time.Duration
	// admissionDeadline ends every wait at JoinLimiter.
	admissionDeadline time.Duration
	calls             []*call
	services          serviceTable
	// With a Split, one of these is set.
	part      *part
	collector *collector

	// ctx ends when the run fails, with the cause, or at Close, which then waits for goroutines.
	ctx        context.Context
	fail       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// scripts counts the calls that have steps left.
	scripts sync.WaitGroup

	memberCount, pendingJoinCount, finishedCallCount atomic.Int64

	resultMutex sync.Mutex // guards result
	result      Result
}

// New builds the scripts of the calls. It performs no I/O.
func New(options Options) (*Driver, error) {
	s := options.Plan.Scenario
	options.Schedule = cmp.Or(options.Schedule, fault.NewSchedule(s, s.Faults))
	options.ExternalSchedule = cmp.Or(options.ExternalSchedule, fault.NewSchedule(s, nil))
	d := &Driver{Options: options, duration: s.Duration.ToDuration(), measureFrom: s.MeasureFrom.ToDuration()}
	d.services.byServer = map[int]*client.Services{}
	timeline, err := d.buildTimeline()
	if err != nil {
		return nil, err
	}
	d.Timeline = timeline
	for _, group := range s.CallGroups {
		d.result.getGroup(group.Name)
	}
	d.ctx, d.fail = context.WithCancelCause(context.Background())
	for _, planned := range options.Calls {
		c := newCall(d, planned)
		switch {
		case d.Split == nil:
			c.checker = newCallChecker(c, timeline)
			c.recorder = c.checker
		case d.Split.isPart():
			d.part = newPart(d)
			c.recorder = d.part.writer
		default:
			c.checker = newCallChecker(c, timeline)
			d.collector = newCollector(d, c.checker)
			c.recorder = d.collector.writer
		}
		d.calls = append(d.calls, c)
	}
	return d, nil
}

// buildTimeline also sets lastFaultEnd.
func (d *Driver) buildTimeline() (*check.Timeline, error) {
	s := d.Plan.Scenario
	options := check.TimelineOptions{ServerCount: s.Servers.Count, RoundTrip: s.Network.RoundTrip.ToDuration(), MayBeOverloaded: d.newOverloadTest(), IsMachineSlow: d.IsMachineSlow}
	for server := range s.Servers.Count {
		options.ServerNames = append(options.ServerNames, d.Environment.GetEndpoint(server).Name)
	}
	faults := slices.Concat(d.Schedule.Faults, d.ExternalSchedule.Faults)
	for _, f := range slices.Concat(d.Schedule.NodeFaults, d.ExternalSchedule.NodeFaults) {
		d.lastFaultEnd = max(d.lastFaultEnd, f.End)
		if f.RemovesNode() {
			options.NodeFaults = append(options.NodeFaults, d.convertNodeLoss(f))
		} else {
			faults = append(faults, f.Interval) // Any node may carry the server's links.
		}
	}
	var cappedServers []int
	for index, f := range faults {
		d.lastFaultEnd = max(d.lastFaultEnd, f.End)
		if f.MegabitsPerSecond > 0 {
			cappedServers = append(cappedServers, f.Servers...)
		}
		// The marker of a node can only rule out an old disk, and never proves one.
		hasNodes := slices.ContainsFunc(f.Servers, func(server int) bool { return s.Servers.GetNodeCount(server) > 1 })
		losesMarker := f.IsPowerLoss || hasNodes && (f.Kind == scenario.FaultWipe || f.Kind == scenario.FaultRollback)
		options.Faults = append(options.Faults, check.Fault{
			Kind: check.FaultKind(f.Kind), Start: f.Start, End: f.End, Servers: f.Servers, From: f.From, LosesMarker: losesMarker,
			IsApproximate: index >= len(d.Schedule.Faults) && index < len(d.Schedule.Faults)+len(d.ExternalSchedule.Faults),
			IsOneWay:      f.IsOneWay, Age: f.Age.ToDuration(), RoundTrip: f.RoundTrip.ToDuration(), MbitPerSecond: f.MegabitsPerSecond,
		})
	}
	options.KeyMbitPerSecond, options.EstimateLinkKeyBandwidth = d.Plan.EstimateKeyBandwidth(cappedServers)
	return check.NewTimeline(options)
}

// Prepare issues the tokens, creates the rooms and opens the roster streams, before time 0.
func (d *Driver) Prepare(ctx context.Context) error {
	return d.runStage(ctx, func() error {
		if err := forEachCall(d.ctx, d.calls, (*call).prepare); err != nil || d.part != nil {
			return err
		}
		if d.collector != nil {
			if err := d.collector.acceptParts(d.calls[0].roomID); err != nil {
				return err
			}
		}
		return d.startWatchers(d.ctx)
	})
}

// Run plays the scripts, and returns after the final comparison. The devices stay until Close.
func (d *Driver) Run(ctx context.Context) (*Result, error) {
	if err := d.runStage(ctx, d.playCalls); err != nil {
		return nil, err
	}
	result := &Result{}
	d.updateResult(result.Merge)
	return result, nil
}

// runStage stops the driver if ctx ends during stage. It prefers the error of a failed task to the
// cancellation that this caused in stage.
func (d *Driver) runStage(ctx context.Context, stage func() error) error {
	defer context.AfterFunc(ctx, func() { d.fail(ctx.Err()) })()
	err := stage()
	if err != nil && ctx.Err() == nil {
		return cmp.Or(context.Cause(d.ctx), err)
	}
	return err
}

// computeFinishTime returns when the final comparison begins.
func (d *Driver) computeFinishTime() time.Duration {
	settledAt := d.lastFaultEnd + SettleTimeout
	for _, c := range d.calls {
		if steps := c.script.Steps; len(steps) > 0 {
			settledAt = max(settledAt, steps[len(steps)-1].At+SettleTimeout)
		}
	}
	return min(max(settledAt, d.duration), d.duration+SettleTimeout)
}

func (d *Driver) playCalls() error {
	finishAt := d.computeFinishTime()
	d.admissionDeadline = min(d.duration+time.Second, finishAt-time.Second)
	for _, c := range d.calls {
		c.start()
	}
	d.startFrames()
	for _, f := range d.listNodeLosses() {
		d.goroutines.Go(func() { d.followNodeLoss(f) })
	}
	if d.part != nil {
		defer d.calls[0].addUsage()
		return d.part.waitUntilJudged()
	}
	if err := d.Clock.WaitUntil(d.ctx, finishAt); err != nil {
		return err
	}
	// The checker counts only the joins that a script has reached.
	d.scripts.Wait()
	return d.finishCalls(d.ctx)
}

// Close stops every device without a hang-up, and waits for all goroutines.
func (d *Driver) Close() {
	d.fail(nil)
	d.goroutines.Wait()
	d.services.closeConnections()
}

// GetProgress may be called at any time.
func (d *Driver) GetProgress() Progress {
	return Progress{MemberCount: d.memberCount.Load(), PendingJoinCount: d.pendingJoinCount.Load(), FinishedCallCount: d.finishedCallCount.Load()}
}

func (d *Driver) updateResult(update func(*Result)) {
	d.resultMutex.Lock()
	defer d.resultMutex.Unlock()
	update(&d.result)
}

// recordError counts the failure of an operation, unless Close caused it.
func (d *Driver) recordError(operation string, err error) {
	if d.ctx.Err() == nil {
		d.updateResult(func(result *Result) { result.countError(fmt.Sprintf("%s: %.200v", operation, err), 1) })
	}
}

func (d *Driver) isMeasured(at time.Duration) bool { return d.measureFrom <= at && at < d.duration }

// forEachCall runs action for up to apiConcurrency calls at a time, until one fails.
func forEachCall(ctx context.Context, calls []*call, action func(*call, context.Context) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(apiConcurrency)
	for _, c := range calls {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return action(c, groupContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

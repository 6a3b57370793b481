package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/limiter"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// A child speaks JSON on its standard input and output. It reads an assignment, prepares, writes a
// message with IsReady, reads the start time, and writes messages until one has IsDone. Meanwhile it reads
// parentMessages. It keeps its connections until its input ends.

// assignment has either Links, for a proxy, or CallIndexes, for a worker.
type assignment struct {
	Scenario       *scenario.Scenario
	ExternalFaults []scenario.Fault
	Federation     cluster.Options
	Links          []link
	CallIndexes    []int
	// Split is set for a process of a split call, which needs time 0 before it prepares. Without Start, it prepares after it is ready.
	// The checker inherits listener as listenerDescriptor.
	Split    *driver.Split
	Start    time.Time
	listener *net.TCPListener
	Previous Previous
	// HeapSize is how many bytes a worker makes resident before time 0. Zero leaves its heap to GOGC.
	HeapSize int64
	// BusyThreadCount is the number of threads that the worker's largest call keeps busy.
	BusyThreadCount int
	// JoinLogPath, unless empty, is where a worker writes the stages of its joins.
	JoinLogPath string
	// ProfilePrefix begins the paths of the child's profiles. Empty means none.
	ProfilePrefix         string
	ProfileAt, ProfileFor time.Duration
}

// listenerDescriptor is the first file descriptor after the standard ones.
const listenerDescriptor = 3

func (a *assignment) isChecker() bool { return a.Split != nil && a.Split.CheckerAddress == "" }

// parentMessage has a Target, or else says whether to suspend the joins.
type parentMessage struct {
	Target      *targetMessage `json:",omitempty"`
	IsSuspended bool
}

type childMessage struct {
	Error           string `json:",omitempty"`
	IsReady, IsDone bool
	// LinkAddresses comes with IsReady, and is parallel to assignment.Links.
	LinkAddresses []string         `json:",omitempty"`
	Progress      *driver.Progress `json:",omitempty"`
	// Load and SentByteCounts, by server, come with IsDone.
	Load           *driver.Result `json:",omitempty"`
	SentByteCounts map[int]int64  `json:",omitempty"`
}

// parentConnection is a child's end of the protocol.
type parentConnection struct {
	clock runclock.Clock
	// The parent selects the targets of these schedules.
	schedule, externalSchedule *fault.Schedule
	// started is closed once clock has its start.
	started chan struct{}
	// joinLimiter is set before the message with IsReady, and is nil in a proxy.
	joinLimiter atomic.Pointer[limiter.Limiter]

	mutex   sync.Mutex // guards encoder
	encoder *json.Encoder
}

// RunChild runs a worker or a proxy until input ends.
func RunChild(input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var task assignment
	if err := decoder.Decode(&task); err != nil {
		return fmt.Errorf("read the assignment: %w", err)
	}
	parent := &parentConnection{started: make(chan struct{}), encoder: json.NewEncoder(output)}
	parent.schedule, parent.externalSchedule = fault.NewSchedule(task.Scenario, task.Scenario.Faults), fault.NewSchedule(task.Scenario, task.ExternalFaults)
	if !task.Start.IsZero() {
		parent.clock.SetStart(task.Start)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		run := runWorker
		if task.Links != nil {
			run = runProxy
		}
		if err := run(ctx, &task, parent); err != nil {
			parent.sendMessage(childMessage{Error: err.Error()})
		}
	}()
	var start time.Time
	if err := decoder.Decode(&start); err != nil {
		return fmt.Errorf("read the start time: %w", err)
	}
	if task.Start.IsZero() {
		parent.clock.SetStart(start)
	}
	close(parent.started)
	if task.ProfilePrefix != "" {
		go func() {
			if err := profileSelf(ctx, &task, &parent.clock); err != nil {
				parent.sendMessage(childMessage{Error: err.Error()})
			}
		}()
	}
	return parent.readMessages(decoder)
}

func (p *parentConnection) readMessages(decoder *json.Decoder) error {
	for resumeJoins := func() {}; decoder.More(); {
		var message parentMessage
		if err := decoder.Decode(&message); err != nil {
			return fmt.Errorf("read a message of the parent: %w", err)
		}
		switch target := message.Target; {
		case target != nil && target.IsExternal:
			p.externalSchedule.NodeFaults[target.FaultIndex].SetTarget(target.NodeIndex)
		case target != nil:
			p.schedule.NodeFaults[target.FaultIndex].SetTarget(target.NodeIndex)
		case message.IsSuspended:
			resumeJoins = p.joinLimiter.Load().Suspend()
		default:
			resumeJoins()
		}
	}
	return nil
}

func (p *parentConnection) sendMessage(message childMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A failure means that the parent is gone, which also ends the input.
	_ = p.encoder.Encode(message)
}

// child is the parent's end of the protocol. One goroutine runs readMessages.
type child struct {
	name        string
	environment []string
	deviceCount int
	command     *exec.Cmd
	// encoderMutex guards encoder once the run has started.
	encoderMutex sync.Mutex
	encoder      *json.Encoder
	usage        usageMeter
	// readyMessage and doneMessage are valid once ready and done are closed.
	ready, done               chan struct{}
	readyMessage, doneMessage childMessage

	mutex      sync.Mutex // guards the fields below
	progress   driver.Progress
	progressAt time.Time
}

// startChild starts a worker or a proxy. Its failure or exit fails the run.
func (r *run) startChild(name string, environment []string, task assignment) (*child, error) {
	c := &child{name: name, environment: environment, ready: make(chan struct{}), done: make(chan struct{})}
	c.command = exec.CommandContext(r.ctx, r.ChildCommand[0], r.ChildCommand[1:]...)
	c.command.Env = append(os.Environ(), environment...)
	c.command.Stderr = os.Stderr
	// In its own process group, the child does not get the terminal's Ctrl-C.
	c.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if task.isChecker() {
		listenerFile, err := task.listener.File()
		if err != nil {
			return nil, err
		}
		defer listenerFile.Close()
		c.command.ExtraFiles = []*os.File{listenerFile}
	}
	input, inputError := c.command.StdinPipe()
	output, outputError := c.command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	if err := c.command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	r.goroutines.Go(func() {
		if err := c.readMessages(output); err != nil {
			r.fail(fmt.Errorf("%s: %w", name, err))
		}
		err := c.command.Wait()
		r.fail(fmt.Errorf("%s exited: %w", name, cmp.Or(err, io.ErrUnexpectedEOF)))
	})

	task.Scenario, task.ExternalFaults, task.Federation = r.plan.Scenario, r.externalFaults, r.federationOptions
	if r.OutputDirectory != "" {
		task.JoinLogPath = r.getOutputPath(name + ".joins.csv")
	}
	if r.ProfileFor > 0 {
		task.ProfilePrefix, task.ProfileAt, task.ProfileFor = r.getOutputPath(name), r.ProfileAt, r.ProfileFor
	}
	c.encoder = json.NewEncoder(input)
	r.children = append(r.children, c)
	return c, c.encoder.Encode(task)
}

func (c *child) sendMessage(message parentMessage) {
	c.encoderMutex.Lock()
	defer c.encoderMutex.Unlock()
	_ = c.encoder.Encode(message) // The exit of a child fails the run by itself.
}

// readMessages returns nil at the end of output.
func (c *child) readMessages(output io.Reader) error {
	for decoder := json.NewDecoder(output); decoder.More(); {
		var message childMessage
		if err := decoder.Decode(&message); err != nil {
			return err
		}
		switch {
		case message.Error != "":
			return errors.New(message.Error)
		case message.IsReady:
			c.readyMessage = message
			close(c.ready)
		case message.IsDone:
			c.doneMessage = message
			close(c.done)
		case message.Progress != nil:
			c.mutex.Lock()
			c.progress, c.progressAt = *message.Progress, time.Now()
			c.mutex.Unlock()
		}
	}
	return nil
}

// lowerPriority makes the child yield to servers and proxies. On a saturated machine the delay then
// shows as the generator's lag, not as stalls of servers that in a deployment have their own cores.
func (c *child) lowerPriority(niceness int) {
	// It fails only if the child has exited, or the whole run has a lower priority already.
	_ = syscall.Setpriority(syscall.PRIO_PGRP, c.command.Process.Pid, niceness)
}

func (c *child) getProgress() driver.Progress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.progress
}

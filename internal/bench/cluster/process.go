package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	readyPollInterval = 20 * time.Millisecond
	// stopTimeout is how long Stop waits after SIGTERM before it sends SIGKILL.
	stopTimeout = 10 * time.Second
	// logTailSize bounds the part of a log that an error quotes, in bytes.
	logTailSize = 2048
)

// ErrNotRunning is the error of a signal to a Process that has not started or has exited.
var ErrNotRunning = errors.New("process is not running")

// Process runs one command, and can run it again after it has exited. Set the fields before Start;
// the methods are safe for concurrent use. On Linux the child dies with this process.
type Process struct {
	// Name identifies the process in errors.
	Name string
	// Command is the executable followed by its arguments.
	Command []string
	// Environment holds NAME=VALUE pairs. The child also inherits this process's environment,
	// except for ROLLCALL_* variables, which would override its configuration file.
	Environment []string
	// LogPath is the file to which the child's standard output and error are appended.
	LogPath string
	// ReadyURL answers 200 to HTTPClient once the child is ready.
	ReadyURL   string
	HTTPClient *http.Client

	mutex  sync.Mutex // guards latest
	latest *execution // nil before the first Start
}

// execution is one run of a Process.
type execution struct {
	command *exec.Cmd
	exited  chan struct{} // closed once the child is reaped
	exitErr error         // valid once exited is closed
}

func (e *execution) isRunning() bool {
	if e == nil {
		return false
	}
	select {
	case <-e.exited:
		return false
	default:
		return true
	}
}

// Start starts the command, without waiting until it is ready.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latest.isRunning() {
		return fmt.Errorf("start %s: it already runs with PID %d", p.Name, p.latest.command.Process.Pid)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer logFile.Close()

	command := exec.Command(p.Command[0], p.Command[1:]...)
	inherited := slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "ROLLCALL_") })
	command.Env = slices.Concat(inherited, p.Environment)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = getChildAttributes()

	next := &execution{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread exits, so this goroutine
		// keeps that thread for as long as the child lives. The thread then ends with the goroutine.
		runtime.LockOSThread()
		setTimerSlack()
		err := command.Start()
		started <- err
		if err == nil {
			next.exitErr = command.Wait()
			close(next.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.latest = next
	return nil
}

// WaitUntilReady polls ReadyURL. It fails when the child exits or ctx ends, quoting the log.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	current := p.getLatest()
	if current == nil {
		return fmt.Errorf("wait for %s: %w", p.Name, ErrNotRunning)
	}
	for {
		err := p.checkReady(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-current.exited:
			return fmt.Errorf("%s exited before it was ready (%s); %s", p.Name, current.command.ProcessState, p.quoteLog())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w (last check: %w); %s", p.Name, ctx.Err(), err, p.quoteLog())
		case <-time.After(readyPollInterval):
		}
	}
}

func (p *Process) checkReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.ReadyURL, nil)
	if err != nil {
		return err
	}
	response, err := p.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 512))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	return err
}

// GetPID returns the ID of the running child, or 0 if there is none.
func (p *Process) GetPID() int {
	if current := p.getLatest(); current.isRunning() {
		return current.command.Process.Pid
	}
	return 0
}

// Wait waits until the latest run exits, and returns an error unless its exit code is 0. The state
// is nil before the first Start and when ctx ends first; it includes the run's resource usage.
func (p *Process) Wait(ctx context.Context) (*os.ProcessState, error) {
	current := p.getLatest()
	if current == nil {
		return nil, fmt.Errorf("wait for %s: %w", p.Name, ErrNotRunning)
	}
	select {
	case <-current.exited:
		return current.command.ProcessState, p.describeExit(current)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Signal sends signal to the running child.
func (p *Process) Signal(signal syscall.Signal) error {
	current := p.getLatest()
	if !current.isRunning() {
		return fmt.Errorf("signal %s: %w", p.Name, ErrNotRunning)
	}
	return current.command.Process.Signal(signal)
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit. It does nothing if no child runs.
func (p *Process) Kill() {
	if current := p.getLatest(); current.isRunning() {
		// The only possible failure is that the child has just exited.
		_ = current.command.Process.Kill()
		<-current.exited
	}
}

// Stop sends SIGTERM, and SIGKILL after stopTimeout, and waits for the exit. It returns an error
// unless the exit code is 0, and does nothing if no child runs.
func (p *Process) Stop() error {
	current := p.getLatest()
	if !current.isRunning() {
		return nil
	}
	// A paused child handles SIGTERM only after SIGCONT. Either fails only if the child has exited.
	_ = current.command.Process.Signal(syscall.SIGTERM)
	_ = current.command.Process.Signal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { _ = current.command.Process.Kill() })
	defer timer.Stop()
	<-current.exited
	return p.describeExit(current)
}

// Restart stops the child gracefully if it runs, starts it again and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	if err := p.Stop(); err != nil {
		return err
	}
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitUntilReady(ctx)
}

func (p *Process) getLatest() *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

func (p *Process) describeExit(exited *execution) error {
	if exited.exitErr == nil {
		return nil
	}
	return fmt.Errorf("%s: %w; %s", p.Name, exited.exitErr, p.quoteLog())
}

func (p *Process) quoteLog() string {
	logFile, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer logFile.Close()
	// The seek fails, and leaves the offset at 0, when the log is shorter than logTailSize.
	_, _ = logFile.Seek(-logTailSize, io.SeekEnd)
	tail, err := io.ReadAll(io.LimitReader(logFile, logTailSize))
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%s ends with:\n%s", p.LogPath, bytes.TrimSpace(tail))
}

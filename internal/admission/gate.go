// Package admission gives new work a lower priority than the input of open connections.
//
// Goroutines have no priorities, and a busy Go process polls its sockets only about 100 times a second,
// for at most 128 of them each time. New work that keeps the threads busy therefore starves every
// connection. See journal/overload.md.
package admission

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
)

// Gate admits callers in order, a group at a time. Each group waits behind the sockets that are
// readable and the goroutines that are runnable, so an idle process adds no delay. A nil Gate admits
// everything at once.
type Gate struct {
	groupSize      int
	maxDelay       time.Duration
	reader, writer *os.File

	mutex sync.Mutex // guards the fields below
	// groups has the channel of each waiting group, oldest first.
	groups        []chan struct{}
	lastGroupSize int
	// isPassing is set while runPass runs, which owns the pipe.
	isPassing, isSuspended bool
}

// NewGate returns a Gate for groups of groupSize. A group waits again for as long as its wait exceeds
// maxDelay, unless that is zero. The Gate holds a pipe until Close.
func NewGate(groupSize int, maxDelay time.Duration) (*Gate, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create an admission gate: %w", err)
	}
	return &Gate{groupSize: groupSize, maxDelay: maxDelay, reader: reader, writer: writer}, nil
}

// Wait returns when the caller is admitted, or the error of ctx.
func (g *Gate) Wait(ctx context.Context) error {
	if g == nil {
		return nil
	}
	select {
	case <-g.joinGroup():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinGroup returns a channel that is closed when the caller's group is admitted.
func (g *Gate) joinGroup() <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.groups) == 0 || g.lastGroupSize == g.groupSize {
		g.groups, g.lastGroupSize = append(g.groups, make(chan struct{})), 0
	}
	g.lastGroupSize++
	g.startPass()
	return g.groups[len(g.groups)-1]
}

// startPass needs g.mutex.
func (g *Gate) startPass() {
	if len(g.groups) > 0 && !g.isPassing && !g.isSuspended {
		g.isPassing = true
		go g.runPass()
	}
}

// runPass waits behind the present work, and admits the oldest group unless that took too long.
func (g *Gate) runPass() {
	start := time.Now()
	g.waitForPoller()
	runtime.Gosched()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.maxDelay == 0 || time.Since(start) <= g.maxDelay {
		close(g.groups[0])
		g.groups = g.groups[1:]
	}
	g.isPassing = false
	g.startPass()
}

// Suspend makes later callers wait until resume is called.
func (g *Gate) Suspend() (resume func()) {
	g.setSuspended(true)
	return func() { g.setSuspended(false) }
}

func (g *Gate) setSuspended(isSuspended bool) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isSuspended = isSuspended
	g.startPass()
}

// waitForPoller makes the pipe readable and waits for the poller to report that, which it does in order
// of readiness. The errors that it ignores mean that the Gate is closed.
func (g *Gate) waitForPoller() {
	raw, _ := g.reader.SyscallConn()
	var token [1]byte
	isWritten := false
	_ = raw.Read(func(uintptr) (isDone bool) {
		if isDone, isWritten = isWritten, true; !isDone {
			_, _ = g.writer.Write(token[:])
		}
		return isDone
	})
	_, _ = g.reader.Read(token[:])
}

// Close makes the Gate admit everything at once.
func (g *Gate) Close() error { return errors.Join(g.reader.Close(), g.writer.Close()) }

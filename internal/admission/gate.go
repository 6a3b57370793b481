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
	"time"
)

// Gate admits callers in order, a group at a time. Each group waits behind the sockets that are
// readable and the goroutines that are runnable, so an idle process adds no delay. A nil Gate admits
// everything at once.
type Gate struct {
	groupSize      int
	maxDelay       time.Duration
	reader, writer *os.File
	// turn is a mutex that guards remainingCount and the pipe.
	turn           chan struct{}
	remainingCount int
}

// NewGate returns a Gate for groups of groupSize. A group waits again for as long as its wait exceeds
// maxDelay, unless that is zero. The Gate holds a pipe until Close.
func NewGate(groupSize int, maxDelay time.Duration) (*Gate, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create an admission gate: %w", err)
	}
	return &Gate{groupSize: groupSize, maxDelay: maxDelay, reader: reader, writer: writer, turn: make(chan struct{}, 1)}, nil
}

// Wait returns when the caller is admitted, or the error of ctx.
func (g *Gate) Wait(ctx context.Context) error {
	if g == nil {
		return nil
	}
	select {
	case g.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-g.turn }()
	for g.remainingCount == 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		start := time.Now()
		g.waitForPoller()
		runtime.Gosched()
		if g.maxDelay == 0 || time.Since(start) <= g.maxDelay {
			g.remainingCount = g.groupSize
		}
	}
	g.remainingCount--
	return nil
}

// Suspend makes callers wait until resume is called.
func (g *Gate) Suspend() (resume func()) {
	if g == nil {
		return func() {}
	}
	g.turn <- struct{}{}
	return func() { <-g.turn }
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

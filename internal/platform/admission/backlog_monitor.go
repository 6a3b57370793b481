// Package admission gives new work a lower priority than the input of open connections.
//
// Goroutines have no priorities, and a busy Go process polls its sockets only about 100 times a second,
// for at most 128 of them each time. New work that keeps the threads busy therefore starves every
// connection. See journal/decisions/failures/overload.md.
package admission

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sync/singleflight"
)

// BacklogMonitor shows how far the process is behind with its input. It holds a pipe until Close.
type BacklogMonitor struct {
	reader, writer *os.File
	passes         singleflight.Group
}

// NewBacklogMonitor returns a BacklogMonitor.
func NewBacklogMonitor() (*BacklogMonitor, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create a backlog monitor: %w", err)
	}
	return &BacklogMonitor{reader: reader, writer: writer}, nil
}

// Start queues behind the sockets that are readable and the goroutines that are runnable, and returns a channel
// that receives when they have been scheduled. It joins a pass that is in progress.
func (m *BacklogMonitor) Start() <-chan singleflight.Result {
	return m.passes.DoChan("", func() (any, error) {
		m.waitForPoller()
		runtime.Gosched()
		return struct{}{}, nil
	})
}

// waitForPoller makes the pipe readable and waits for the poller to report that, which it does in order
// of readiness. The errors that it ignores mean that the BacklogMonitor is closed.
func (m *BacklogMonitor) waitForPoller() {
	raw, _ := m.reader.SyscallConn()
	var token [1]byte
	isWritten := false
	_ = raw.Read(func(uintptr) (isDone bool) {
		isDone, isWritten = isWritten, true
		if !isDone {
			_, _ = m.writer.Write(token[:])
		}
		return isDone
	})
	_, _ = m.reader.Read(token[:])
}

// Close releases the pipe. A pass then waits for no socket.
func (m *BacklogMonitor) Close() error { return errors.Join(m.reader.Close(), m.writer.Close()) }

package admission

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sync/singleflight"
)

// Probe shows how far the process is behind with its input. It holds a pipe until Close.
type Probe struct {
	reader, writer *os.File
	passes         singleflight.Group
}

// NewProbe returns a Probe.
func NewProbe() (*Probe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create a backlog probe: %w", err)
	}
	return &Probe{reader: reader, writer: writer}, nil
}

// Start queues behind the sockets that are readable and the goroutines that are runnable, and returns a channel
// that receives when their turn is over. It joins a pass that is in progress.
func (p *Probe) Start() <-chan singleflight.Result {
	return p.passes.DoChan("", func() (any, error) {
		p.waitForPoller()
		runtime.Gosched()
		return struct{}{}, nil
	})
}

// waitForPoller makes the pipe readable and waits for the poller to report that, which it does in order
// of readiness. The errors that it ignores mean that the Probe is closed.
func (p *Probe) waitForPoller() {
	raw, _ := p.reader.SyscallConn()
	var token [1]byte
	isWritten := false
	_ = raw.Read(func(uintptr) (isDone bool) {
		isDone, isWritten = isWritten, true
		if !isDone {
			_, _ = p.writer.Write(token[:])
		}
		return isDone
	})
	_, _ = p.reader.Read(token[:])
}

// Close releases the pipe. A pass then waits for no socket.
func (p *Probe) Close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }

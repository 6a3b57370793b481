package tcp

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Poller reads idle connections on one goroutine, called a worker, and on more under a backlog. One for each connection would
// cost a stack, and 0.5 ms in each garbage collection as soon as it allocates; see journal/decisions/speed/idle-connections.md.
//
// A connection's reader is ordinary blocking code. It returns when Registration.Park succeeds, and a worker calls
// it again when there is input. Before it blocks, it takes over that goroutine with Registration.Detach.
//
// The zero Poller is ready, and has no goroutine or descriptor until it has a connection.
type Poller struct {
	mutex sync.Mutex // guards queue
	// queue is nil until the first connection.
	queue *eventQueue
}

// errNoInput is temporary, so TLS keeps its state.
const errNoInput = syscall.EAGAIN

// The states of a Registration.
const (
	stateReading = iota
	// stateNotified is stateReading with an event that the reader may have missed.
	stateNotified
	stateParked
)

// Registration is a connection of a Poller. Only the reader may call its methods, and they accept a nil receiver.
type Registration struct {
	queue      *eventQueue
	descriptor int
	read       func()
	state      atomic.Int32
	// deadline is nil while reads have none.
	deadline      atomic.Pointer[time.Time]
	deadlineTimer atomic.Pointer[time.Timer]
	// isProbing makes a Read that would block fail with errNoInput.
	isProbing bool
	// isDrained is set if the last read emptied the socket. Until the next event, another would only find nothing.
	isDrained bool
	// hasHangUp is set before the event that reports the end of the input, which a read that returns data does not show.
	hasHangUp atomic.Bool
	// worker is set while the reader runs on a worker's goroutine, and points to that goroutine's variable.
	worker **worker
}

// Register returns nil if c cannot be polled, and then its reader is never parked. The caller is the reader, until it
// parks. read must continue it.
func (p *Poller) Register(c *Conn, read func()) *Registration {
	if c == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queue == nil {
		p.queue = startEventQueue()
	}
	added := &Registration{queue: p.queue, read: read}
	if p.queue == nil || !p.queue.addConnection(c, added) {
		return nil
	}
	c.registration.Store(added)
	return added
}

// WaitForBacklog returns when the workers have read the input that preceded the call.
func (p *Poller) WaitForBacklog() {
	p.mutex.Lock()
	queue := p.queue
	p.mutex.Unlock()
	if queue != nil {
		var marker sync.WaitGroup
		queue.addMarker(&marker)
		marker.Wait()
	}
}

// Close ends the workers. Every connection must be closed.
func (p *Poller) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queue != nil {
		p.queue.close()
		p.queue = nil
	}
}

// Park reports whether the connection has no input, and then the reader must return at once. peek must try to read
// one byte through all buffers without consuming it.
func (r *Registration) Park(peek func() error) (isParked bool) {
	for r != nil {
		if r.state.Swap(stateReading) == stateNotified || r.hasHangUp.Load() {
			r.isDrained = false
		}
		if deadline := r.deadline.Load(); deadline != nil && time.Until(*deadline) <= 0 {
			break
		}
		r.isProbing = true
		err := peek()
		r.isProbing = false
		if !errors.Is(err, errNoInput) {
			break
		}
		current := r.worker
		r.worker = nil
		if r.state.CompareAndSwap(stateReading, stateParked) {
			return true
		}
		r.worker = current
	}
	return false
}

// IsOnWorker reports whether the reader delays the worker's other connections.
func (r *Registration) IsOnWorker() bool { return r != nil && r.worker != nil }

// Detach lets the reader block until it parks: if it is on the worker's goroutine, another one replaces that.
// A Read detaches by itself.
func (r *Registration) Detach() {
	if r.IsOnWorker() {
		go (*r.worker).run()
		*r.worker, r.worker = nil, nil
	}
}

// notify reports whether the caller must continue the reader.
func (r *Registration) notify() (wasParked bool) {
	return r.state.Swap(stateNotified) == stateParked
}

// wakeReader has the reader see a change that is no event of the socket.
func (r *Registration) wakeReader() {
	if r.notify() {
		go r.read()
	}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	r := c.registration.Load()
	if r != nil && r.isProbing && r.isDrained {
		return 0, errNoInput
	}
	if r != nil && (r.isProbing || r.worker != nil) {
		size, err := c.tryRead(buffer)
		r.isDrained = size > 0 && size < len(buffer) && !r.hasHangUp.Load()
		if r.isProbing || !errors.Is(err, errNoInput) {
			return size, err
		}
		r.Detach()
	}
	return c.waitAndRead(buffer)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	err := c.TCPConn.SetReadDeadline(deadline)
	if r := c.registration.Load(); r != nil {
		r.setDeadline(deadline)
	}
	return err
}

func (r *Registration) setDeadline(deadline time.Time) {
	var timer *time.Timer
	if deadline.IsZero() {
		r.deadline.Store(nil)
	} else {
		r.deadline.Store(&deadline)
		timer = time.AfterFunc(time.Until(deadline), r.wakeReader)
	}
	previous := r.deadlineTimer.Swap(timer)
	if previous != nil {
		previous.Stop()
	}
}

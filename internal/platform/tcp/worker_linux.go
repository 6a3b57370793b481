package tcp

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchSize is the events that a worker takes at once. A full batch starts another worker. Several that all wait for
// events would each sleep and wake many times in a burst, which costs more than its keep-alives.
const batchSize = 32

// eventQueue is an edge-triggered epoll instance, for which a worker waits in the runtime's own poller.
type eventQueue struct {
	epoll           *os.File
	raw             syscall.RawConn
	epollDescriptor int
	// markerDescriptor is an eventfd. The kernel reports events in order, so its event follows the earlier ones.
	markerDescriptor int

	workerCount atomic.Int32

	mutex         sync.Mutex // guards the fields below
	registrations map[int32]*Registration
	markers       []*sync.WaitGroup
	isClosed      bool
}

// startEventQueue returns nil if the system refuses a descriptor.
func startEventQueue() *eventQueue {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	q := &eventQueue{epollDescriptor: descriptor, registrations: map[int32]*Registration{}}
	// The runtime polls a file only if it is non-blocking, and only then does it accept a deadline.
	_ = unix.SetNonblock(descriptor, true)
	q.epoll = os.NewFile(uintptr(descriptor), "epoll")
	q.raw, _ = q.epoll.SyscallConn() // It fails only for a nil file.
	q.markerDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil || q.epoll.SetReadDeadline(time.Time{}) != nil || q.addDescriptor(q.markerDescriptor) != nil {
		q.close()
		return nil
	}
	q.startWorker(false)
	return q
}

// startWorker does nothing if there is one for every two threads.
func (q *eventQueue) startWorker(isExtra bool) {
	if int(q.workerCount.Add(1)) > (runtime.GOMAXPROCS(0)+1)/2 {
		q.workerCount.Add(-1)
		return
	}
	go (&worker{queue: q, isExtra: isExtra}).run()
}

func (q *eventQueue) addDescriptor(descriptor int) error {
	return unix.EpollCtl(q.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

func (q *eventQueue) addConnection(c *Conn, added *Registration) (isAdded bool) {
	controlSocket(c, func(descriptor uintptr) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		added.descriptor = int(descriptor)
		isAdded = q.addDescriptor(added.descriptor) == nil
		if isAdded {
			q.registrations[int32(descriptor)] = added
		}
	})
	return isAdded
}

// removeConnection follows the close of the socket, whose descriptor another one may have by now.
func (q *eventQueue) removeConnection(removed *Registration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.registrations[int32(removed.descriptor)] == removed {
		delete(q.registrations, int32(removed.descriptor))
	}
}

// addMarker counts in markers until a worker has taken the events that it has now.
func (q *eventQueue) addMarker(markers *sync.WaitGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed {
		markers.Add(1)
		q.markers = append(q.markers, markers)
		// Each write is an event, and the counter has 64 bits, so nothing needs to read it.
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(q.markerDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
}

// releaseMarkers needs q.mutex.
func (q *eventQueue) releaseMarkers() {
	for _, markers := range q.markers {
		markers.Done()
	}
	q.markers = nil
}

func (q *eventQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.releaseMarkers()
	_ = q.epoll.Close()
	_ = unix.Close(q.markerDescriptor)
}

// worker handles events. One goroutine at a time runs it.
type worker struct {
	queue *eventQueue
	// isExtra is set for all workers but the first, which alone waits for events.
	isExtra bool
	// pending is the part of events that it has yet to handle.
	events  [batchSize]unix.EpollEvent
	pending []unix.EpollEvent
}

// run returns when the queue is closed, when an extra worker finds no event, or when a reader that has detached returns.
func (w *worker) run() {
	fetchEvents := w.fetchEvents
	pollEvents := func(descriptor uintptr) { fetchEvents(descriptor) }
	for current := w; current != nil; {
		if len(w.pending) == 0 {
			// After an error of these calls, the queue is closed and pending is empty.
			if w.isExtra {
				_ = w.queue.raw.Control(pollEvents)
			} else {
				_ = w.queue.raw.Read(fetchEvents)
			}
		}
		if len(w.pending) == 0 {
			w.queue.workerCount.Add(-1)
			return
		}
		ready := w.takeEvent()
		if ready != nil && ready.notify() {
			ready.worker = &current
			ready.read()
		}
	}
}

// fetchEvents never blocks, and reports whether there is one.
func (w *worker) fetchEvents(descriptor uintptr) bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&w.events[0])), uintptr(len(w.events)), 0, 0, 0)
	if errno == 0 {
		w.pending = w.events[:count]
	}
	if len(w.pending) == batchSize {
		w.queue.startWorker(true)
	}
	return len(w.pending) > 0
}

// takeEvent returns nil for a marker or a closed connection.
func (w *worker) takeEvent() *Registration {
	q, event := w.queue, w.pending[0]
	w.pending = w.pending[1:]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if int(event.Fd) == q.markerDescriptor {
		q.releaseMarkers()
	}
	ready := q.registrations[event.Fd]
	if ready != nil && event.Events != unix.EPOLLIN {
		ready.hasHangUp.Store(true)
	}
	return ready
}

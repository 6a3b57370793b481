package tcp

import (
	"encoding/binary"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// worker has an edge-triggered epoll instance, for which it waits in the runtime's own poller.
type worker struct {
	epoll           *os.File
	raw             syscall.RawConn
	epollDescriptor int
	// markerDescriptor is an eventfd. The kernel reports events in order, so its event follows the earlier ones.
	markerDescriptor int

	// The goroutine of run owns these. pending is the part of events that it has yet to handle.
	events  [128]unix.EpollEvent
	pending []unix.EpollEvent

	mutex         sync.Mutex // guards the fields below
	registrations map[int32]*Registration
	markers       []*sync.WaitGroup
	isClosed      bool
}

// startWorker returns nil if the system refuses a descriptor.
func startWorker() *worker {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &worker{epollDescriptor: descriptor, registrations: map[int32]*Registration{}}
	// The runtime polls a file only if it is non-blocking, and only then does it accept a deadline.
	_ = unix.SetNonblock(descriptor, true)
	w.epoll = os.NewFile(uintptr(descriptor), "epoll")
	w.raw, _ = w.epoll.SyscallConn() // It fails only for a nil file.
	w.markerDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil || w.epoll.SetReadDeadline(time.Time{}) != nil || w.addDescriptor(w.markerDescriptor) != nil {
		w.close()
		return nil
	}
	go w.run()
	return w
}

func (w *worker) addDescriptor(descriptor int) error {
	return unix.EpollCtl(w.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)})
}

func (w *worker) addConnection(c *Conn, added *Registration) (isAdded bool) {
	controlSocket(c, func(descriptor uintptr) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		added.descriptor = int(descriptor)
		isAdded = w.addDescriptor(added.descriptor) == nil
		if isAdded {
			w.registrations[int32(descriptor)] = added
		}
	})
	return isAdded
}

// removeConnection follows the close of the socket, whose descriptor another one may have by now.
func (w *worker) removeConnection(removed *Registration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.registrations[int32(removed.descriptor)] == removed {
		delete(w.registrations, int32(removed.descriptor))
	}
}

// addMarker counts in markers until the worker has handled the events that it has now.
func (w *worker) addMarker(markers *sync.WaitGroup) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		markers.Add(1)
		w.markers = append(w.markers, markers)
		// Each write is an event, and the counter has 64 bits, so nothing needs to read it.
		_, _ = unix.Write(w.markerDescriptor, binary.NativeEndian.AppendUint64(nil, 1))
	}
}

// releaseMarkers needs w.mutex.
func (w *worker) releaseMarkers() {
	for _, markers := range w.markers {
		markers.Done()
	}
	w.markers = nil
}

func (w *worker) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.releaseMarkers()
	_ = w.epoll.Close()
	_ = unix.Close(w.markerDescriptor)
}

// run returns when the worker is closed, or when a reader that has detached returns.
func (w *worker) run() {
	fetchEvents := w.fetchEvents
	isOnWorker := true
	for isOnWorker {
		if len(w.pending) == 0 && w.raw.Read(fetchEvents) != nil {
			return
		}
		ready := w.takeEvent()
		if ready != nil && ready.notify() {
			ready.isOnWorker = &isOnWorker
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
	return len(w.pending) > 0
}

// takeEvent returns nil for a marker or a closed connection.
func (w *worker) takeEvent() *Registration {
	descriptor := w.pending[0].Fd
	w.pending = w.pending[1:]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if int(descriptor) == w.markerDescriptor {
		w.releaseMarkers()
	}
	return w.registrations[descriptor]
}

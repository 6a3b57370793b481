// Package logqueue puts a bounded queue in front of a log, so that a slow, stalled or closed reader delays no caller.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A line that would exceed maxLineCount or maxQueueSize, in bytes, is dropped.
	maxLineCount = 16 << 10
	maxQueueSize = 4 << 20
	// closeTimeout bounds the wait for the reader when the process exits.
	closeTimeout = time.Second
)

// Writer takes one line in each Write, which never blocks or fails. It is safe for concurrent use.
type Writer struct {
	lines     chan []byte
	queueSize atomic.Int64
	dropCount atomic.Uint64
	// mutex guards isClosed, and orders each send to lines before its close.
	mutex    sync.Mutex
	isClosed bool
	done     chan struct{}
}

// New starts the goroutine that writes to output until Close.
func New(output io.Writer) *Writer {
	w := &Writer{lines: make(chan []byte, maxLineCount), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		for line := range w.lines {
			if _, err := output.Write(line); err != nil {
				w.dropCount.Add(1)
			}
			w.queueSize.Add(-int64(len(line)))
		}
	}()
	return w
}

// Write implements io.Writer.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed || len(w.lines) == maxLineCount || w.queueSize.Load()+int64(len(line)) > maxQueueSize {
		w.dropCount.Add(1)
	} else {
		w.queueSize.Add(int64(len(line)))
		w.lines <- bytes.Clone(line)
	}
	return len(line), nil
}

// GetDropCount returns the number of lines that did not fit the queue, or whose write failed.
func (w *Writer) GetDropCount() uint64 { return w.dropCount.Load() }

// Close waits for up to closeTimeout until the queued lines are written. It may be called once.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	close(w.lines)
	w.mutex.Unlock()
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}

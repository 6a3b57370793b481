package admission

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func newTestBacklogMonitor(t *testing.T) *BacklogMonitor {
	t.Helper()
	threadCount := runtime.GOMAXPROCS(1)
	monitor, err := NewBacklogMonitor()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		monitor.Close()
		runtime.GOMAXPROCS(threadCount)
	})
	return monitor
}

func TestInputThatHasArrivedGoesFirst(t *testing.T) {
	// The poller reports up to 128 files at once, in no fixed order.
	const readerCount, pollSize = 400, 128
	monitor := newTestBacklogMonitor(t)
	var readCount atomic.Int32
	var started sync.WaitGroup
	var writers []*os.File
	for range readerCount {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		defer writer.Close()
		writers = append(writers, writer)
		started.Add(1)
		go func() {
			started.Done()
			_, _ = reader.Read(make([]byte, 1))
			readCount.Add(1)
		}()
	}
	started.Wait()
	for _, writer := range writers {
		_, _ = writer.Write([]byte{0})
	}
	if <-monitor.Start(); readCount.Load() < readerCount-pollSize {
		t.Errorf("the pass ended after %d of %d reads", readCount.Load(), readerCount)
	}
}

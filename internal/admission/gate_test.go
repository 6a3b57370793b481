package admission

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func newTestGate(t *testing.T, maxDelay time.Duration) *Gate {
	t.Helper()
	threadCount := runtime.GOMAXPROCS(1)
	gate, err := NewGate(1, maxDelay)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		gate.Close()
		runtime.GOMAXPROCS(threadCount)
	})
	return gate
}

func TestInputThatHasArrivedGoesFirst(t *testing.T) {
	// The poller reports up to 128 files at once, in no fixed order.
	const readerCount, pollSize = 400, 128
	gate := newTestGate(t, 0)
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
	if err := gate.Wait(t.Context()); err != nil || readCount.Load() < readerCount-pollSize {
		t.Errorf("admitted with error %v after %d of %d reads", err, readCount.Load(), readerCount)
	}
}

func TestNobodyIsAdmittedWhileTheProcessIsBehind(t *testing.T) {
	gate := newTestGate(t, 2*time.Millisecond)
	busyContext, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	go func() {
		for busyContext.Err() == nil {
		}
	}()
	if err := gate.Wait(busyContext); busyContext.Err() == nil || err != nil && !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Wait returned %v while the only thread was busy", err)
	}
	if err := gate.Wait(t.Context()); err != nil {
		t.Errorf("Wait returned %v in an idle process", err)
	}
}

func TestSuspendedGateAdmitsNobodyUntilItResumes(t *testing.T) {
	gate := newTestGate(t, 0)
	resume := gate.Suspend()
	shortContext, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := gate.Wait(shortContext); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Wait returned %v while the gate was suspended, expected a timeout", err)
	}
	if resume(); gate.Wait(t.Context()) != nil {
		t.Error("Wait failed after the gate resumed")
	}
}

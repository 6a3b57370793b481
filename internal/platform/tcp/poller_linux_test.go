package tcp

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// maxWorkerCount is that of a process with 64 threads.
const maxWorkerCount = 32

// lineEcho is a reader that returns each line to its sender.
type lineEcho struct {
	dialled, accepted net.Conn
	registration      *Registration
	input             *bufio.Reader
	// ended gets the error that has ended the reader.
	ended chan error
}

func startEchoes(t *testing.T, count int) (poller *Poller, echoes []*lineEcho) {
	poller = new(Poller)
	t.Cleanup(poller.Close)
	listener := listen(t)
	for range count {
		e := &lineEcho{ended: make(chan error, 1)}
		e.dialled, e.accepted = connect(t, listener)
		_ = e.dialled.SetDeadline(time.Now().Add(time.Minute))
		e.input = bufio.NewReader(e.accepted)
		e.registration = poller.Register(e.accepted.(*Conn), e.read)
		if e.registration == nil {
			t.Fatal("Register returned nil")
		}
		e.read()
		echoes = append(echoes, e)
	}
	return poller, echoes
}

func (e *lineEcho) read() {
	for !e.registration.Park(func() error { _, err := e.input.Peek(1); return err }) {
		line, err := e.input.ReadBytes('\n')
		if err != nil {
			e.registration.Detach()
			e.ended <- err
			return
		}
		_, _ = e.accepted.Write(line)
	}
}

// exchangeLine sends parts in separate writes, and expects them back.
func (e *lineEcho) exchangeLine(t *testing.T, parts ...[]byte) {
	for _, part := range parts {
		_, _ = e.dialled.Write(part)
	}
	expected := bytes.Join(parts, nil)
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(e.dialled, received); err != nil || !bytes.Equal(received, expected) {
		t.Errorf("received %q with error %v, expected %q", received, err, expected)
	}
}

func TestParkedConnectionsHaveNoGoroutine(t *testing.T) {
	const connectionCount = 4 * maxWorkerCount
	initialCount := runtime.NumGoroutine()
	_, echoes := startEchoes(t, connectionCount)
	for _, e := range echoes {
		e.exchangeLine(t, []byte("line\n"))
	}
	if count := runtime.NumGoroutine() - initialCount; count > maxWorkerCount {
		t.Errorf("%d connections have %d goroutines, expected at most %d", connectionCount, count, maxWorkerCount)
	}
}

func TestPollerLosesNoInput(t *testing.T) {
	_, echoes := startEchoes(t, 2*maxWorkerCount)
	var senders sync.WaitGroup
	for index, e := range echoes {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			for round := 0; round < 200 && !t.Failed(); round++ {
				text := bytes.Repeat([]byte("line\n"), 1+random.IntN(3))
				split := random.IntN(len(text))
				e.exchangeLine(t, text[:split], text[split:])
			}
		})
	}
	senders.Wait()
}

func TestPartialInputDelaysNoOtherConnection(t *testing.T) {
	_, echoes := startEchoes(t, maxWorkerCount+1)
	for _, e := range echoes[1:] {
		_, _ = e.dialled.Write([]byte("no end"))
	}
	for range 100 {
		echoes[0].exchangeLine(t, []byte("line\n"))
	}
}

func TestParkedReaderSeesTheEndOfItsConnection(t *testing.T) {
	for expected, end := range map[error]func(*lineEcho) error{
		io.EOF:                 func(e *lineEcho) error { return e.dialled.Close() },
		net.ErrClosed:          func(e *lineEcho) error { return e.accepted.Close() },
		os.ErrDeadlineExceeded: func(e *lineEcho) error { return e.accepted.SetReadDeadline(time.Now().Add(time.Millisecond)) },
	} {
		_, echoes := startEchoes(t, 1)
		if err := end(echoes[0]); err != nil {
			t.Fatal(err)
		}
		select {
		case err := <-echoes[0].ended:
			if !errors.Is(err, expected) {
				t.Errorf("the reader ended with %v, expected %v", err, expected)
			}
		case <-time.After(time.Minute):
			t.Errorf("the reader is still parked, expected %v", expected)
		}
	}
}

// Both arrive before the worker's one event, and the read that returns the line does not show the end.
func TestReaderSeesAnEndThatArrivesWithItsLastInput(t *testing.T) {
	_, echoes := startEchoes(t, 4*batchSize)
	for _, e := range echoes {
		controlSocket(e.dialled, func(descriptor uintptr) {
			_, _ = unix.SendmsgN(int(descriptor), []byte("line\n"), nil, nil, unix.MSG_MORE)
			_ = unix.Shutdown(int(descriptor), unix.SHUT_WR)
		})
	}
	timeout := time.After(10 * time.Second)
	for index, e := range echoes {
		select {
		case err := <-e.ended:
			if !errors.Is(err, io.EOF) {
				t.Errorf("reader %d ended with %v, expected EOF", index, err)
			}
		case <-timeout:
			t.Fatalf("reader %d is still parked", index)
		}
	}
}

func TestWaitForBacklogFollowsEarlierInput(t *testing.T) {
	poller, listener := new(Poller), listen(t)
	t.Cleanup(poller.Close)
	dialled, accepted := connect(t, listener)
	var hasReturned atomic.Bool
	started := make(chan struct{})
	registration := poller.Register(accepted.(*Conn), sync.OnceFunc(func() {
		close(started)
		time.Sleep(50 * time.Millisecond)
		hasReturned.Store(true)
	}))
	registration.Park(func() error { return errNoInput })
	_, _ = dialled.Write([]byte{1})
	<-started
	poller.WaitForBacklog()
	if !hasReturned.Load() {
		t.Error("WaitForBacklog returned while a worker was reading")
	}
}

package tcp

import (
	"errors"
	"io"
	"math"
	"net"
	"testing"
	"time"
)

func TestListenerClosesAConnectionAtItsDescriptorLimit(t *testing.T) {
	for limit, expected := range map[int]error{1: io.EOF, math.MaxInt32: nil} {
		listener, err := Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		listener.(*Listener).SetDescriptorLimit(limit)
		go func() {
			if accepted, err := listener.Accept(); err == nil {
				_, _ = accepted.Write([]byte{0})
				_ = accepted.Close()
			}
		}()
		dialed, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = dialed.Close() })
		_ = dialed.SetDeadline(time.Now().Add(time.Minute))
		if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Errorf("with the limit %d the read returned %v, expected %v", limit, err, expected)
		}
	}
}

// The delay has passed in each case, so only the kernel's silence decides.
func TestEvictionAfterSilenceSparesALiveConnection(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	_, writeErr := dialed.Write([]byte{0, 0})
	accepted, err := listener.Accept()
	if err = errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	// The input is unread at first, and then read but recent.
	for _, minSilence := range []time.Duration{time.Nanosecond, time.Hour} {
		for !HasInput(accepted) && minSilence == time.Nanosecond {
			time.Sleep(time.Millisecond)
		}
		evictions := &listener.(*Listener).evictions
		evictions.nextScanAt = time.Time{}
		setCandidate(accepted, evictionCandidate{minSilence: minSilence, onEviction: func() { t.Fatalf("evicted with minSilence %v", minSilence) }})
		evictions.evictConnections()
		if HasInput(accepted) {
			_, _ = io.ReadFull(accepted, make([]byte, 2)) // A failure leaves the input unread.
		}
	}
}

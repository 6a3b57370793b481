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

package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func listen(t *testing.T) *Listener {
	t.Helper()
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener.(*Listener)
}

func dial(t *testing.T, listener *Listener) net.Conn {
	t.Helper()
	dialled, err := Dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close() })
	return dialled
}

func connect(t *testing.T, listener *Listener) (dialled, accepted net.Conn) {
	t.Helper()
	dialled = dial(t, listener)
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return dialled, accepted
}

func TestWriteLargerThanTheSocketBuffersArrivesWhole(t *testing.T) {
	dialled, accepted := connect(t, listen(t))
	sent := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		if size, err := dialled.Write(sent); size != len(sent) || err != nil {
			t.Errorf("Write returned %d, %v; expected %d", size, err, len(sent))
		}
		dialled.Close()
	}()
	if received, err := io.ReadAll(accepted); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("read %d bytes with error %v, expected the %d that were sent", len(received), err, len(sent))
	}
}

func TestErrorsMatchThoseOfTheStandardLibrary(t *testing.T) {
	dialled, accepted := connect(t, listen(t))
	_ = accepted.SetReadDeadline(time.Now().Add(time.Millisecond))
	_, err := accepted.Read(make([]byte, 1))
	if timeout, isNetError := errors.AsType[net.Error](err); !errors.Is(err, os.ErrDeadlineExceeded) || !isNetError || !timeout.Timeout() {
		t.Errorf("a read past its deadline returned %v, expected a timeout", err)
	}
	_ = accepted.(*Conn).SetLinger(0)
	accepted.Close()
	if _, err := accepted.Write([]byte{0}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write after Close returned %v, expected net.ErrClosed", err)
	}
	if size, err := dialled.Read(make([]byte, 1)); size != 0 || err == nil || errors.Is(err, io.EOF) {
		t.Errorf("a read after a reset returned %d, %v; expected an error other than io.EOF", size, err)
	}
}

func TestPollSeesInputAndACloseBehindIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is polled")
	}
	dialled, accepted := connect(t, listen(t))
	requireChange := func(name string, isSet func(net.Conn) bool, cause func()) {
		if isSet(accepted) {
			t.Fatalf("%s is true too early", name)
		}
		cause()
		for deadline := time.Now().Add(time.Minute); !isSet(accepted); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s stayed false", name)
			}
		}
	}
	requireChange("HasInput", HasInput, func() { _, _ = dialled.Write([]byte{0}) })
	requireChange("IsClosedByPeer", IsClosedByPeer, func() { dialled.Close() })
}

func TestAcceptWaitsAtTheLimit(t *testing.T) {
	listener := listen(t)
	listener.SetLimit(1)
	_, first := connect(t, listener)
	first.Close()
	first.Close() // It must not free a second slot.
	connect(t, listener)
	dial(t, listener)
	time.AfterFunc(50*time.Millisecond, func() { listener.Close() })
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept at the limit returned %v, expected it to wait for Close", err)
	}
}

func TestRefuseExcessClosesAConnectionAboveTheLimit(t *testing.T) {
	listener := listen(t)
	listener.SetLimit(1)
	listener.RefuseExcess()
	_, first := connect(t, listener)
	AllowEviction(first, 0, func() {})
	_, second := connect(t, listener)

	refused, acceptErrors := dial(t, listener), make(chan error)
	go func() { _, err := listener.Accept(); acceptErrors <- err }()
	_ = refused.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := refused.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("Read on a connection above the limit returned %v, expected EOF", err)
	}
	second.Close()
	dial(t, listener)
	if err := <-acceptErrors; err != nil {
		t.Errorf("Accept below the limit returned %v", err)
	}
}

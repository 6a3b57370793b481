package driver

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// pipeEnvironment connects devices to the test through net.Pipe.
type pipeEnvironment struct {
	Environment
	accepted chan net.Conn
}

func (pipeEnvironment) GetEndpoint(int) Endpoint { return Endpoint{} }

func (e pipeEnvironment) DialDevice(context.Context, fault.Node) (net.Conn, error) {
	near, far := net.Pipe()
	e.accepted <- far
	return near, nil
}

type linkFixture struct {
	*accessLink
	t        *testing.T
	clock    runclock.Clock
	accepted chan net.Conn
}

// newLinkFixture returns a link whose server is isolated from 100 s until 120 s.
func newLinkFixture(t *testing.T) *linkFixture {
	p, err := plan.New(&scenario.Scenario{
		Duration: 1000, Servers: scenario.Servers{Count: 1},
		Faults: []scenario.Fault{
			{Kind: scenario.FaultIsolate, Servers: []int{0}, At: 108, For: 12},
			{Kind: scenario.FaultIsolate, Servers: []int{0}, At: 100, For: 10},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	f := &linkFixture{t: t, accepted: make(chan net.Conn, 1)}
	f.clock.SetStart(time.Now())
	d, err := New(Options{Plan: p, Environment: pipeEnvironment{accepted: f.accepted}, Clock: &f.clock})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	f.accessLink = newAccessLink(&call{driver: d}, 0)
	return f
}

func (f *linkFixture) connect() (device, server net.Conn) {
	device, err := f.dial(f.t.Context(), "", "")
	if err != nil {
		f.t.Fatal(err)
	}
	return device, <-f.accepted
}

func (f *linkFixture) write(connection net.Conn, text string) {
	if _, err := connection.Write([]byte(text)); err != nil {
		f.t.Errorf("write %q: %v", text, err)
	}
}

// assertRead expects one read of text, which is empty for a closed connection, to end at a time.
func (f *linkFixture) assertRead(connection net.Conn, expected string, expectedAt time.Duration) {
	f.t.Helper()
	buffer := make([]byte, 100)
	size, err := connection.Read(buffer)
	if at := f.clock.GetElapsed(); string(buffer[:size]) != expected || at != expectedAt {
		f.t.Errorf("read %q, %v at %v; expected %q at %v", buffer[:size], err, at, expected, expectedAt)
	}
}

func TestStallHoldsReadsAndPassesWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t)
		device, server := f.connect()
		f.stallUntil(30 * time.Second)
		f.stallUntil(10 * time.Second)
		go f.write(device, "keep-alive")
		f.assertRead(server, "keep-alive", 0)
		go f.write(server, "delta")
		f.assertRead(device, "delta", 30*time.Second)
		if byteCount := f.call.byteCount.Load(); byteCount != 15 {
			t.Errorf("counted %d bytes, expected 15", byteCount)
		}
	})
}

func TestDisconnectClosesAndDelaysTheNextDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t)
		_, server := f.connect()
		f.disconnectUntil(5 * time.Second)
		f.assertRead(server, "", 0)
		if f.connect(); f.clock.GetElapsed() != 5*time.Second {
			t.Errorf("connected at %v, expected 5s", f.clock.GetElapsed())
		}
	})
}

func TestIsolationHoldsWritesAndTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t)
		device, server := f.connect()
		time.Sleep(101 * time.Second)
		f.write(device, "one ")
		f.write(device, "two")
		device.Close()
		f.assertRead(device, "", 101*time.Second)
		f.assertRead(server, "one two", 120*time.Second)
		f.assertRead(server, "", 120*time.Second)
	})
}

func TestFrozenConnectionStaysOpenAndSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t)
		device, server := f.connect()
		f.freeze()
		f.write(device, "goodbye")
		device.Close()
		received, _ := io.ReadAll(server)
		if at := f.clock.GetElapsed(); len(received) > 0 || at != VanishedConnectionLifetime {
			t.Errorf("the server read %q and a close at %v, expected only a close at %v", received, at, VanishedConnectionLifetime)
		}
	})
}

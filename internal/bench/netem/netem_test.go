package netem

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/runclock"
)

const delay = 20 * time.Millisecond

var (
	healthy = fault.LinkTimeline{{Start: -1, Delay: delay}}
	// cutFrom1To9 drops traffic from 1 s until 9 s.
	cutFrom1To9 = fault.LinkTimeline{healthy[0], {Start: time.Second, IsCut: true, Delay: delay}, {Start: 9 * time.Second, Delay: delay}}
)

type fixture struct {
	t        *testing.T
	clock    runclock.Clock
	link     Link
	accepted chan net.Conn
}

func newFixture(t *testing.T, outbound, inbound fault.LinkTimeline) *fixture {
	f := &fixture{t: t, accepted: make(chan net.Conn, 1)}
	f.clock.SetStart(time.Now())
	f.link = Link{
		Outbound: NewPath(outbound, &f.clock, rand.New(rand.NewPCG(1, 1))),
		Inbound:  NewPath(inbound, &f.clock, rand.New(rand.NewPCG(1, 2))),
		DialTarget: func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			f.accepted <- far
			return near, nil
		},
	}
	return f
}

func (f *fixture) dial() net.Conn {
	near, far := net.Pipe()
	go f.link.Forward(f.t.Context(), far)
	return near
}

func (f *fixture) advanceTo(at time.Duration) { time.Sleep(at - f.clock.GetElapsed()) }

func (f *fixture) write(connection net.Conn, data []byte) {
	if _, err := connection.Write(data); err != nil {
		f.t.Errorf("write: %v", err)
	}
}

// assertArrival reads expected, which must be complete between earliest and latest.
func (f *fixture) assertArrival(connection net.Conn, expected []byte, earliest, latest time.Duration) {
	f.t.Helper()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	if at := f.clock.GetElapsed(); err != nil || !bytes.Equal(actual, expected) || at < earliest || at > latest {
		f.t.Errorf("read %.20q, %v at %v; expected %.20q from %v to %v", actual, err, at, expected, earliest, latest)
	}
}

func TestJitterKeepsOrderAndBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jitter = 5 * time.Millisecond
		f := newFixture(t, fault.LinkTimeline{{Start: -1, Delay: delay, Jitter: jitter}}, healthy)
		dialer, target := f.dial(), <-f.accepted
		go func() {
			for index := range 200 {
				f.advanceTo(time.Second + time.Duration(index)*time.Millisecond)
				f.write(dialer, []byte{byte(index)})
			}
		}()
		for index := range 200 {
			earliest := time.Second + time.Duration(index)*time.Millisecond + delay
			f.assertArrival(target, []byte{byte(index)}, earliest, earliest+jitter)
		}
		if byteCount := f.link.Outbound.SentByteCount.Load(); byteCount != 200 {
			t.Errorf("counted %d bytes, expected 200", byteCount)
		}
	})
}

func TestOneWayCutHoldsDataAndCloseInThatDirectionOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, cutFrom1To9, healthy)
		dialer, target := f.dial(), <-f.accepted
		f.advanceTo(2 * time.Second)
		f.write(dialer, []byte("held"))
		f.write(target, []byte("passes"))
		f.assertArrival(dialer, []byte("passes"), 2*time.Second+delay, 2*time.Second+delay)
		dialer.Close()
		f.write(target, []byte("the close is not visible yet"))
		f.assertArrival(target, []byte("held"), 9*time.Second+delay, 9*time.Second+delay)
		if _, err := target.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("read error is %v, expected EOF", err)
		}
	})
}

func TestDialHangsWhileEitherDirectionIsCut(t *testing.T) {
	for _, timelines := range [][2]fault.LinkTimeline{{cutFrom1To9, healthy}, {healthy, cutFrom1To9}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, timelines[0], timelines[1])
			f.advanceTo(2 * time.Second)
			abandoned, dialer := f.dial(), f.dial()
			f.write(abandoned, []byte("stale"))
			f.write(dialer, []byte("hello"))
			f.advanceTo(3 * time.Second)
			abandoned.Close()
			f.assertArrival(<-f.accepted, []byte("hello"), 9*time.Second, 9*time.Second+3*delay)
			if f.advanceTo(time.Minute); len(f.accepted) > 0 {
				t.Error("the abandoned dial reached the target")
			}
		})
	}
}

func TestConnectionsShareTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fault.LinkTimeline{{Start: -1, Delay: delay, BytesPerSecond: 100_000}}, healthy)
		data := bytes.Repeat([]byte("0123456789"), 50_000)
		first, firstTarget := f.dial(), <-f.accepted
		second, secondTarget := f.dial(), <-f.accepted
		go f.write(first, data)
		go f.write(second, data)
		go func() { _, _ = io.Copy(io.Discard, secondTarget) }()
		f.assertArrival(firstTarget, data, 9900*time.Millisecond, 10200*time.Millisecond)
		time.Sleep(time.Second)
	})
}

package memnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

const latency = 20 * time.Millisecond

type fixture struct {
	*Network
	client, server net.Conn
}

// runConnected runs test with a connection from host "a" to host "b".
func runConnected(t *testing.T, conditions Conditions, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, connectHosts(t, conditions)) })
}

func connectHosts(t rapid.TB, conditions Conditions) fixture {
	network := New(conditions)
	listener, listenErr := network.GetHost("b").Listen("tcp", ":1")
	client, dialErr := network.GetHost("a").Dial(context.Background(), "tcp", "b:1")
	if err := errors.Join(listenErr, dialErr); err != nil {
		t.Fatal(err)
	}
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return fixture{network, client, server}
}

func writeBytes(t *testing.T, c net.Conn, size int) {
	t.Helper()
	if _, err := c.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
}

// expectRead reads size bytes, with a timeout of a minute.
func expectRead(t *testing.T, c net.Conn, size int, expectedDuration time.Duration, expectedErr error) {
	t.Helper()
	start := time.Now()
	_ = c.SetReadDeadline(start.Add(time.Minute))
	if _, err := io.ReadFull(c, make([]byte, size)); !errors.Is(err, expectedErr) || time.Since(start) != expectedDuration {
		t.Fatalf("read ended after %v with %v, expected %v and %v", time.Since(start), err, expectedDuration, expectedErr)
	}
}

func (f fixture) expectDial(t *testing.T, expectedErr error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := f.GetHost("a").Dial(ctx, "tcp", "b:1"); !errors.Is(err, expectedErr) {
		t.Fatalf("dial returned %v, expected %v", err, expectedErr)
	}
}

func TestLatencyAndBandwidth(t *testing.T) {
	runConnected(t, Conditions{Latency: latency, BytesPerSecond: 4096}, func(t *testing.T, f fixture) {
		writeBytes(t, f.client, 8192)
		f.client.Close()
		expectRead(t, f.server, 4096, time.Second+latency, nil)
		expectRead(t, f.server, 4096, time.Second, nil)
		expectRead(t, f.server, 1, 0, io.EOF)
	})
}

func TestWriteBlocksOnFullBuffer(t *testing.T) {
	runConnected(t, Conditions{BufferSize: 100}, func(t *testing.T, f fixture) {
		_ = f.client.SetDeadline(time.Now().Add(time.Second))
		if size, err := f.client.Write(make([]byte, 101)); size != 100 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("Write returned %d, %v", size, err)
		}
	})
}

func TestOneWayCutHoldsDataUntilHeal(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		writeBytes(t, f.client, 1)
		f.CutOneWay("a", "b")
		writeBytes(t, f.server, 1)
		expectRead(t, f.client, 1, latency, nil)
		f.client.Close()
		expectRead(t, f.server, 1, time.Minute, os.ErrDeadlineExceeded)
		f.expectDial(t, context.DeadlineExceeded)
		time.AfterFunc(time.Second, f.HealAll)
		expectRead(t, f.server, 1, time.Second+latency, nil)
		expectRead(t, f.server, 1, 0, io.EOF)
		f.expectDial(t, nil)
	})
}

func TestPauseBlocksReadsButNotInboundDials(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		f.GetHost("b").Pause()
		f.expectDial(t, nil)
		writeBytes(t, f.client, 1)
		time.AfterFunc(5*time.Second, f.GetHost("b").Resume)
		expectRead(t, f.server, 1, 5*time.Second, nil)
	})
}

func TestCrashResetsConnections(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		f.GetHost("b").Crash()
		expectRead(t, f.server, 1, 0, net.ErrClosed)
		expectRead(t, f.client, 1, latency, syscall.ECONNRESET)
		f.expectDial(t, syscall.ECONNREFUSED)
	})
}

func TestPowerOffIsSilentUntilWriteAfterPowerOn(t *testing.T) {
	runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
		writeBytes(t, f.server, 1)
		f.GetHost("b").PowerOff()
		f.expectDial(t, context.DeadlineExceeded)
		f.GetHost("b").PowerOn()
		expectRead(t, f.client, 1, time.Minute, os.ErrDeadlineExceeded)
		writeBytes(t, f.client, 1)
		expectRead(t, f.client, 1, latency, syscall.ECONNRESET)
	})
}

// A kernel retransmits the rest of a closed connection after the death of its process, but not after a power loss.
func TestClosedConnectionSurvivesOnlyACrash(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		runConnected(t, Conditions{Latency: latency}, func(t *testing.T, f fixture) {
			f.Cut("a", "b")
			writeBytes(t, f.server, 1)
			f.server.Close()
			if losesPower {
				f.GetHost("b").PowerOff()
				f.HealAll()
				expectRead(t, f.client, 1, time.Minute, os.ErrDeadlineExceeded)
			} else {
				f.GetHost("b").Crash()
				f.HealAll()
				expectRead(t, f.client, 1, latency, nil)
			}
		})
	}
}

func TestStreamIsIntactUnderChangingConditions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunks := rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "chunks")
		settings := rapid.SliceOfN(rapid.IntRange(0, 50), len(chunks), len(chunks)).Draw(t, "settings")
		rapid.SyncTest(t, func(t *rapid.T) {
			f := connectHosts(t, Conditions{})
			go func() {
				defer f.client.Close()
				for index, chunk := range chunks {
					setting := settings[index]
					f.SetConditions("a", "b", Conditions{Latency: time.Duration(setting) * time.Millisecond, BytesPerSecond: setting % 3 * 1000, BufferSize: setting})
					if setting%5 == 0 {
						f.Cut("a", "b")
						time.AfterFunc(time.Second, f.HealAll)
					}
					_, _ = f.client.Write(chunk)
				}
			}()
			if received, err := io.ReadAll(f.server); err != nil || !bytes.Equal(received, bytes.Join(chunks, nil)) {
				t.Fatalf("received %x, %v", received, err)
			}
		})
	})
}

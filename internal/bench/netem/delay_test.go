package netem

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func dialDelayedPipe(t *testing.T) (device, server net.Conn) {
	device, err := DialDelayed(t.Context(), t.Context(), 100*time.Millisecond, func(context.Context) (near net.Conn, _ error) {
		near, server = net.Pipe()
		return near, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return device, server
}

func TestDelayedConnectionDelaysTheHandshakeEachWriteAndTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		expectRead := func(connection net.Conn, expected string, expectedAt time.Duration) {
			t.Helper()
			buffer := make([]byte, 100)
			size, _ := connection.Read(buffer)
			if actual, at := string(buffer[:size]), time.Since(start); actual != expected || at != expectedAt {
				t.Errorf("read %q at %v, expected %q at %v", actual, at, expected, expectedAt)
			}
		}
		device, server := dialDelayedPipe(t)
		_, _ = io.WriteString(device, "hello")
		expectRead(server, "hello", 150*time.Millisecond)
		_, _ = io.WriteString(server, "one")
		time.Sleep(10 * time.Millisecond)
		_, _ = io.WriteString(server, "two")
		expectRead(device, "one", 200*time.Millisecond)
		expectRead(device, "two", 210*time.Millisecond)
		_, _ = io.WriteString(device, "goodbye")
		device.Close()
		expectRead(server, "goodbye", 260*time.Millisecond)
		expectRead(server, "", 260*time.Millisecond)
	})
}

func TestDelayedConnectionBlocksTheServerWhileTheDeviceDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, server := dialDelayedPipe(t)
		expected, written := bytes.Repeat([]byte("0123456"), delayWindowSize), make(chan struct{})
		go func() {
			_, _ = server.Write(expected)
			close(written)
			server.Close()
		}()
		select {
		case <-written:
			t.Error("the server wrote more than the window")
		case <-time.After(time.Minute):
		}
		if actual, err := io.ReadAll(device); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("read %d bytes and %v, expected the %d that were written", len(actual), err, len(expected))
		}
	})
}

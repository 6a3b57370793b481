package link

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestSilentConnectionsKeepNoNodeOutAndCloseNoSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sockets := make(chan net.Conn)
		dialSocket := func(context.Context, string, string) (net.Conn, error) {
			dialed, accepted := net.Pipe()
			sockets <- accepted
			return dialed, nil
		}
		endpoint, err := New(Options{ServerName: "a.test", Secret: []byte("secret"), Dial: dialSocket})
		if err != nil {
			t.Fatal(err)
		}
		const address = "127.0.0.1:1"
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go endpoint.Serve(ctx, &listener{accepted: sockets, ctx: ctx, cancel: cancel})
		go endpoint.KeepSpare(ctx, address)
		synctest.Wait()
		var openCount atomic.Int64
		for range 3 * maxHandshakeCount {
			silent, _ := dialSocket(ctx, "tcp", address)
			openCount.Add(1)
			go func() {
				_, _ = silent.Read(make([]byte, 1))
				openCount.Add(-1)
			}()
			synctest.Wait()
		}
		if count := openCount.Load(); count > maxHandshakeCount {
			t.Errorf("%d silent connections are open, expected at most %d", count, maxHandshakeCount)
		}
		if _, err := endpoint.Dial(ctx, address, PurposeRaft); err != nil {
			t.Errorf("a node cannot connect: %v", err)
		}
		if endpoint.claimSpare(address) == nil {
			t.Error("the spare connection was closed")
		}
	})
}

package simulation

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/memnet"
)

var outages = map[string]func(*fixture){
	"restart": func(f *fixture) { f.restartServer(serverA, nil) },
	"pause": func(f *fixture) {
		f.requireNoError(f.Servers[serverA].Pause())
		time.Sleep(30 * time.Second)
		f.requireNoError(f.Servers[serverA].Resume())
	},
}

func TestHandshakeThatOutlastsTheGracePeriodKeepsTheMembership(t *testing.T) {
	for name, interruptServer := range outages {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				a.disconnect()
				interruptServer(f)
				time.Sleep(5 * time.Second)
				// The TCP handshake takes 0.48 s, and the upgrade and the Join over 1.1 s more.
				f.Network.SetConditions(a.hostName, f.Servers[serverA].Name, memnet.Conditions{Latency: 240 * time.Millisecond, BytesPerSecond: 2000})
				f.Network.HealAll()
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a)
			})
		})
	}
}

func TestUnauthenticatedConnectionsDelayReadinessByABoundedTime(t *testing.T) {
	for _, test := range []struct {
		name, request         string
		duration, readyWithin time.Duration
	}{
		{"early idle connections", "", 4 * time.Second, 6700 * time.Millisecond},
		{"health checks", "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", time.Minute, 6700 * time.Millisecond},
		{"incomplete requests", "GET /v1/device", time.Minute, 9200 * time.Millisecond},
	} {
		for name, interruptServer := range outages {
			t.Run(fmt.Sprint(test.name, " after a ", name), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					a := f.join(serverA, "a")
					f.join(serverA, "absent").disconnect()
					interruptServer(f)
					ctx, cancel := context.WithTimeout(f.Context(), test.duration)
					var sender sync.WaitGroup
					defer sender.Wait()
					defer cancel()
					sender.Go(func() { f.sendRequests(ctx, test.request) })
					time.Sleep(time.Second)
					f.requireNoError(f.Servers[serverA].WaitUntilReady(test.readyWithin - time.Second))
					f.waitUntil(time.Second, f.verifyCall(a))
				})
			})
		}
	}
}

// sendRequests writes request to a new connection to serverA every 100 ms, and closes each after 800 ms.
func (f *fixture) sendRequests(ctx context.Context, request string) {
	var sockets [8]net.Conn
	for index := 0; ctx.Err() == nil; index = (index + 1) % len(sockets) {
		if sockets[index] != nil {
			sockets[index].Close()
		}
		if socket, err := f.Servers[serverA].dialAPI(ctx, "tcp", ""); err == nil {
			sockets[index] = socket
			_, _ = socket.Write([]byte(request)) // It fails only after the test has ended.
		}
		time.Sleep(100 * time.Millisecond)
	}
}

package simulation

import (
	"context"
	"fmt"
	"maps"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
)

var outages = map[string]func(*fixture){
	"restart": func(f *fixture) { f.restartServer(serverA, nil) },
	"pause":   func(f *fixture) { f.pauseServer(serverA, 30*time.Second) },
}

func (f *fixture) pauseServer(server int, duration time.Duration) {
	f.requireNoError(f.Servers[server].Pause())
	time.Sleep(duration)
	f.requireNoError(f.Servers[server].Resume())
}

func TestHandshakeThatOutlastsTheGracePeriodKeepsTheMembership(t *testing.T) {
	// No lease is overdue when these end, so the server is ready during its grace period.
	interruptions := map[string]func(*fixture){
		"pause within the lease": func(f *fixture) { f.pauseServer(serverA, 14*time.Second) },
		"pause within the link timeout": func(f *fixture) {
			time.Sleep(12 * time.Second)
			f.pauseServer(serverA, 2*time.Second)
		},
	}
	maps.Copy(interruptions, outages)
	for name, interruptServer := range interruptions {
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

func TestUnauthenticatedConnectionsDelayNeitherReadinessNorALeave(t *testing.T) {
	for _, test := range []struct {
		name, request string
		duration      time.Duration
	}{
		{"early idle connections", "", 4 * time.Second},
		{"health checks", "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", time.Minute},
		{"incomplete requests", "GET /v1/device", time.Minute},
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
					returnedAt := time.Now()
					time.Sleep(time.Second)
					f.requireNoError(f.Servers[serverA].WaitUntilReady(1200 * time.Millisecond))
					f.waitUntil(9200*time.Millisecond-time.Since(returnedAt), f.verifyCall(a))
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

func TestRepeatedHangUpDoesNotDelayReadiness(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverA, "absent").disconnect()
		f.restartServer(serverA, nil)
		startedAt := time.Now()
		time.Sleep(time.Second)
		for leaver := f.connectRawDevice(serverA, "leaver"); leaver.request(f.newLeave(1)) != nil; time.Sleep(100 * time.Millisecond) {
			if elapsed := time.Since(startedAt); elapsed > 2200*time.Millisecond {
				f.Fatalf("the hang-up is still refused %v after the start", elapsed)
			}
		}
	})
}

func TestKeyThatAPeerDroppedInAShortOutageIsRepeatedAtItsEnd(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		// In another room, server C gets server A's renewals, and a device delays server A's readiness.
		f.join(serverC, "c")
		f.join(serverA, "absent").disconnect()
		f.createRoom()
		f.join(serverA, "a")
		f.join(serverB, "earlier").hangUp()
		time.Sleep(2 * time.Second)
		for _, restarted := range f.Servers[:serverC] {
			restarted.Crash()
			f.requireNoError(restarted.Start())
		}
		// Server B lists no member of server A until that renews, so it cannot deliver their keys.
		b := f.join(serverB, "b")
		f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
		time.Sleep(1500 * time.Millisecond)
		if len(b.getObservations().keys) == 0 {
			f.Error("b has no key 1.5 s after its sender's server became ready")
		}
	})
}

func TestEachOfSeveralPausesBeginsAGracePeriod(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		for range 2 {
			a.disconnect()
			outages["pause"](f)
			time.Sleep(time.Second)
			f.Network.HealAll()
			f.waitUntil(10*time.Second, f.verifyCall(a, b))
		}
		f.requireSameMembership(a)
	})
}

func TestNewJoinsDoNotExtendTheGracePeriodOfAReadyServer(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		b := f.join(serverB, "b")
		f.join(serverA, "absent").disconnect()
		time.Sleep(12 * time.Second)
		f.pauseServer(serverA, 2*time.Second)
		for index := range 46 {
			f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("joiner", index), isListener: true})
			time.Sleep(200 * time.Millisecond)
		}
		if b.countChanges(client.MemberRemoved, "absent") == 0 {
			f.Error("the absent device is still listed 9.2 s after the pause")
		}
	})
}

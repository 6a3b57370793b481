//go:build unix

package federation

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
)

// BenchmarkLoopback sends batches of messages over real TCP, and waits for each batch to arrive.
func BenchmarkLoopback(b *testing.B) {
	for _, test := range []struct{ size, batchCount int }{{200, 1}, {200, 1000}, {keyMessageSize, 160}} {
		b.Run(fmt.Sprintf("size=%d/batch=%d", test.size, test.batchCount), func(b *testing.B) {
			handlers := connectOverLoopback(b, 2, test.batchCount)
			link, received := <-handlers[0].links, handlers[1].received
			payload := make([]byte, test.size)
			b.SetBytes(int64(test.size))
			b.ReportAllocs()
			for count := 1; b.Loop(); count++ {
				if link.Send(LaneKeys, payload); count%test.batchCount == 0 {
					<-received
				}
			}
		})
	}
}

// BenchmarkIdleLinks reports the cost of 100 servers with a link between every pair.
func BenchmarkIdleLinks(b *testing.B) {
	const serverCount = 100
	for _, handler := range connectOverLoopback(b, serverCount, 0) {
		for range serverCount - 1 {
			<-handler.links
		}
	}
	time.Sleep(5 * time.Second)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	startCPUTime := readCPUTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(readCPUTime(b)-startCPUTime).Seconds()/b.Elapsed().Seconds()/serverCount, "%core/server")
	b.ReportMetric(float64(memory.HeapAlloc+memory.StackInuse)/1024/(serverCount*(serverCount-1)), "KiB/peer")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// connectOverLoopback starts servers of which each requires all that started before it.
func connectOverLoopback(b *testing.B, serverCount, batchCount int) (handlers []*countingHandler) {
	var listeners []net.Listener
	var servers []directory.Server
	for index := range serverCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		name := fmt.Sprint("s", index)
		listeners = append(listeners, listener)
		servers = append(servers, directory.Server{Name: name, Address: listener.Addr().String(), CurrentKey: derivePublicKey(name)})
	}
	initial := mustEdit(directory.Create(authority, servers...))
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	b.Cleanup(func() { cancel(); group.Wait() })
	for index, server := range servers {
		handlers = append(handlers, &countingHandler{links: make(chan Link, 4*serverCount), received: make(chan struct{}, 1), batchCount: batchCount})
		n := New(Options{
			ServerName: server.Name, Handler: handlers[index], Directory: directory.NewHolder(initial, nil),
			GetSigningKeys: func() []ed25519.PrivateKey { return []ed25519.PrivateKey{deriveKey(server.Name)} },
		})
		for _, earlier := range servers[:index] {
			n.Require(earlier.Name)
		}
		group.Go(func() { _ = n.Run(ctx, listeners[index]) })
		time.Sleep(20 * time.Millisecond)
	}
	return handlers
}

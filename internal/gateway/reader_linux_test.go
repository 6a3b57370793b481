package gateway

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/coder/websocket"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// heldJoinBackend admits no join until the gateway stops.
type heldJoinBackend struct{ Backend }

type heldJoinSession struct{ Session }

func (b heldJoinBackend) OpenSession(device *pb.SessionOpen, connection Connection) (Session, error) {
	session, err := b.Backend.OpenSession(device, connection)
	return heldJoinSession{session}, err
}

func (heldJoinSession) AdmitJoin(ctx context.Context, _ *pb.Join) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestBlockedReadersLeaveThePollerToOtherDevices(t *testing.T) {
	for name, block := range map[string]func(*device){
		"join": func(d *device) { d.send(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{}}}) },
		"partial frame": func(d *device) {
			writer, err := d.conn.Writer(d.Context(), websocket.MessageBinary)
			checkNoError(d, err)
			_, err = writer.Write(make([]byte, 10_000))
			checkNoError(d, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startTCPHarness(t, 1000, nil, func(options *Options) { options.Backend = heldJoinBackend{options.Backend} })
			var devices []*device
			// Connections are assigned round-robin to the workers, of which there are fewer than threads.
			for index := range runtime.GOMAXPROCS(0) + 1 {
				d := h.dial(binarySubprotocol)
				d.send(newHello(h.issueToken(fmt.Sprint("user", index), time.Hour), "phone"))
				d.receiveMessage()
				d.checkKeepAlive()
				devices = append(devices, d)
			}
			defer time.AfterFunc(time.Minute, func() { _ = devices[0].conn.CloseNow() }).Stop()
			for _, d := range devices[1:] {
				block(d)
				devices[0].checkKeepAlive()
				devices[0].checkKeepAlive()
			}
		})
	}
}

func TestWorkerReadsBufferedFramesWithoutQueueing(t *testing.T) {
	const frameCount = 20
	h := startTCPHarness(t, 10, nil)
	d := h.dial(binarySubprotocol)
	d.send(newHello(h.issueToken("alice", time.Hour), "phone"))
	d.receiveMessage()
	// The reader has the goroutine of Hello until it parks.
	for countReaders() > 0 {
		time.Sleep(time.Millisecond)
	}
	for range cap(h.gateway.cpu.frames) {
		h.gateway.cpu.frames.acquire()
		defer h.gateway.cpu.frames.release()
	}
	defer time.AfterFunc(time.Minute, func() { _ = d.conn.CloseNow() }).Stop()
	for range frameCount {
		d.send(newKeepAlive())
	}
	for range frameCount {
		d.receiveMessage()
	}
}

func countReaders() int {
	stacks := make([]byte, 1<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*reader).serve"))
}

package simulation

import (
	"bytes"
	"context"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/server"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// defect makes the event loop panic when it reads the wall clock below a function, as it does to sign an event.
type defect struct {
	functionName atomic.Pointer[string]
	panicCount   atomic.Int64
}

type defectiveClock struct {
	*processClock
	*defect
}

func (c defectiveClock) WallTime() time.Time {
	if name := c.functionName.Load(); name != nil {
		if stack := debug.Stack(); bytes.Contains(stack, []byte(*name)) && bytes.Contains(stack, []byte("runLoop")) {
			panic("defect")
		}
	}
	return c.processClock.WallTime()
}

func installDefect(f *fixture, serverIndex int) *defect {
	installed := &defect{}
	f.Servers[serverIndex].editOptions = func(options *server.Options) {
		options.Clock = defectiveClock{options.Clock.(*processClock), installed}
		options.ObservePanic = func(any, []byte) { installed.panicCount.Add(1) }
	}
	f.restartServer(serverIndex, func(*Server) error { return nil })
	return installed
}

func TestRepeatedRequestRestartsTheCoreTwiceAndEndsNoCall(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		installed := installDefect(f, serverA)
		local, remote := f.join(serverA, "local"), f.join(serverB, "remote")
		installed.functionName.Store(new("CreateRoom"))
		var err error
		for range 40 {
			_, err = f.newRoomClient(serverA, "caller").CreateRoom(f.Context(), &pb.CreateRoomRequest{Name: "new"})
			time.Sleep(time.Second)
		}
		if count := installed.panicCount.Load(); count != 2 || connect.CodeOf(err) != connect.CodeInternal || !strings.Contains(err.Error(), "CreateRoom") {
			f.Fatalf("got %d panics and then the error %v, expected 2 and a refusal that names the method", count, err)
		}
		f.requireNoError(f.verifyCall(local, remote)())
		installed.functionName.Store(nil)
		_, err = f.newRoomClient(serverA, "other").CreateRoom(f.Context(), &pb.CreateRoomRequest{Name: "new"})
		f.requireNoError(err)
		time.Sleep(time.Minute)
		_, err = f.newRoomClient(serverA, "caller").CreateRoom(f.Context(), &pb.CreateRoomRequest{Name: "new"})
		f.requireNoError(err)
	})
}

func TestRepeatedJoinRestartsTheCoreTwiceAndEndsNoCall(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		installed := installDefect(f, serverA)
		local, remote := f.join(serverA, "local"), f.join(serverB, "remote")
		installed.functionName.Store(new("executeCallEffect"))
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		_, err := f.startDevice(deviceOptions{server: serverA, id: "caller"}).WaitJoined(ctx)
		if count := installed.panicCount.Load(); count != 2 || err == nil || !strings.Contains(err.Error(), "(Join) is refused") {
			f.Fatalf("got %d panics and the error %v, expected 2 and a refusal of the join", count, err)
		}
		installed.functionName.Store(nil)
		f.waitUntil(10*time.Second, f.verifyCall(local, remote, f.join(serverA, "other")))
	})
}

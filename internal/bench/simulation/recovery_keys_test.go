package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/test/slow"
)

// P5: the senders and the receiver have resumed. Each round meets another phase of the senders' rotations.
func TestRestartWithASilentDeviceLosesNoFrame(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 2, func(f *fixture) {
		var senders, listeners []*device
		for index := range 16 {
			senders = append(senders, f.join(serverA, fmt.Sprint("sender", index)))
		}
		for index := range 130 {
			listeners = append(listeners, f.startDevice(deviceOptions{id: fmt.Sprint("listener", index), isListener: true}).waitJoined())
		}
		receivers := listeners[len(listeners)-1:]
		visitorClient := f.newClient(serverB, "visitor")
		f.runUntilCleanup(func(ctx context.Context) {
			for ctx.Err() == nil {
				call, err := visitorClient.StartJoin(f.roomID, client.JoinOptions{})
				if err != nil {
					f.Error(err)
					return
				}
				time.Sleep(500 * time.Millisecond)
				_, _ = call.Leave(ctx) // It fails only at the end of the test.
				call.Close()
			}
		})
		time.Sleep(11 * time.Second)
		for round := range 10 {
			listeners[round].Close()
			f.Servers[serverA].Terminate()
			time.Sleep(3 * time.Second)
			f.requireNoError(f.Servers[serverA].Start())
			time.Sleep(3 * time.Second)
			if count := countUnjoined(slices.Concat(senders, receivers)); count > 0 {
				f.Fatalf("%d devices have not resumed 3 s after the start", count)
			}
			for range 120 {
				if err := verifyMedia(senders, receivers); errors.Is(err, client.ErrMissingKey) {
					f.Fatalf("between resumed devices, in round %d: %v", round, err)
				} else {
					f.requireNoError(err)
				}
				time.Sleep(50 * time.Millisecond)
			}
			time.Sleep(6*time.Second + time.Duration(round)*1100*time.Millisecond)
		}
	})
}

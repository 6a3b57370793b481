package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

func TestReportedAddressChangeLosesUnderASecondOfFrames(t *testing.T) {
	// The change falls on each phase of the server's heartbeats and of the device's keep-alives.
	for delay := time.Duration(0); delay < 5*time.Second; delay += 700 * time.Millisecond {
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				var hostName atomic.Value
				hostName.Store("wifi")
				options := f.newOptions(0, "mover")
				options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
					return f.network.GetHost(hostName.Load().(string)).Dial(ctx, network, address)
				}
				mover, remainingDevice := f.joinWith(options, client.JoinOptions{IsSender: true}), f.joinSender(1, "remaining")
				speaker := f.joinWith(f.newOptions(1, "speaker"), client.JoinOptions{})
				time.Sleep(delay)

				f.network.Cut("wifi", f.Servers[0].Name)
				hostName.Store("cellular")
				requireSuccess(speaker.StartSpeaking(t.Context()))
				mover.client.NotifyNetworkChange()
				// The new speaker's key can reach the mover only on a new connection.
				changedAt, lastLoss := time.Now(), time.Duration(-1)
				for ; time.Since(changedAt) < 16*time.Second; time.Sleep(20 * time.Millisecond) {
					requireSuccess(passFrame(mover, remainingDevice))
					requireSuccess(passFrame(remainingDevice, mover))
					if passFrame(speaker, mover) != nil {
						lastLoss = time.Since(changedAt)
					}
				}
				if t.Log("last lost frame after", lastLoss); lastLoss < 0 || lastLoss >= time.Second {
					t.Errorf("the last frame was lost %v after the change, expected 0 to 1 s", lastLoss)
				}
			})
		})
	}
}

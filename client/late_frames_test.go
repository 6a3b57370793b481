package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

// The server's frames wait for a retransmission, and no second connection succeeds meanwhile.
func TestLateFrameAddsNoMemberThatHasLeft(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		options := f.newOptions(0, "alice")
		dial := options.Dial
		var hasDialed atomic.Bool
		options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if hasDialed.Swap(true) {
				return nil, net.ErrClosed
			}
			return dial(ctx, network, address)
		}
		alice := f.joinWith(options, client.JoinOptions{IsSender: true})
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		result := make(chan []string, 1)
		go func() {
			var userIDs []string
			for change := range alice.WatchRoster(ctx) {
				userIDs = append(userIDs, change.Member.UserID)
			}
			result <- userIDs
		}()
		f.network.CutOneWay(f.Servers[0].Name, "alice")
		bob, carol := f.joinSender(0, "bob"), f.joinSender(0, "carol")
		requireValue(bob.Leave(ctx))
		time.Sleep(6 * time.Second)
		f.network.HealAll()
		if actual, expected := <-result, []string{alice.client.GetUserID(), carol.client.GetUserID()}; !slices.Equal(actual, expected) {
			t.Errorf("the roster changes name %v, expected %v", actual, expected)
		}
		requireFrames(t, alice, carol, time.Second)
	})
}

package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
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

// P3: the first snapshot waits for a retransmission. In the longer cut, the lease ends meanwhile.
func TestLateFirstSnapshotListsTheOwnMembershipOnlyIfItLasts(t *testing.T) {
	for _, cutDuration := range []time.Duration{6 * time.Second, 30 * time.Second} {
		t.Run(cutDuration.String(), func(t *testing.T) { runLateFirstSnapshot(t, cutDuration) })
	}
}

func runLateFirstSnapshot(t *testing.T, cutDuration time.Duration) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		options := f.newOptions(0, "alice")
		options.UserID = "@alice:" + f.Servers[0].Name
		dial := options.Dial
		var hasDialed atomic.Bool
		options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if hasDialed.Swap(true) {
				return nil, net.ErrClosed
			}
			return dial(ctx, network, address)
		}
		var added []client.MembershipID
		call := requireValue(requireValue(client.New(options)).StartJoin(f.roomID, client.JoinOptions{IsSender: true, Observer: &client.Observer{
			ConnectionUp:  sync.OnceFunc(func() { f.network.CutOneWay(f.Servers[0].Name, "alice") }),
			RosterChanged: func(change client.RosterChange) { added = append(added, change.Member.ID) },
		}}))
		time.Sleep(time.Second)
		f.network.CutOneWay("alice", f.Servers[0].Name)
		time.Sleep(cutDuration)
		firstID := call.GetMembershipID()
		f.network.HealAll()
		requireValue(call.WaitJoined(t.Context()))
		lastID := call.GetMembershipID()
		call.Close()
		if (lastID != firstID) != (cutDuration > limits.LeaseDelay) || !slices.Equal(added, []client.MembershipID{lastID}) {
			t.Errorf("after a cut of %v, membership %v became %v and the roster changes name %v, expected only the latter", cutDuration, firstID, lastID, added)
		}
	})
}

package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestCorrectPinOfAPresentMemberLosesNoFrame(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		requireSuccess(alice.client.PinIdentity(bob.client.GetUserID(), "laptop", bob.client.GetIdentityKey()))
		requireFrames(t, alice, bob, 5*time.Second)
	})
}

func TestPinBlocksAMemberWhoseIdentityIsWithheld(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		f.network.Cut("alice", "server0.test")
		requireSuccess(alice.client.PinIdentity(bob.client.GetUserID(), "laptop", bob.client.GetIdentityKey()))
		time.Sleep(2*time.Second + time.Millisecond)
		requireError(t, passFrame(bob, alice), client.ErrRejectedSender)
	})
}

func TestMemberThatASnapshotOmitsIsNotDecrypted(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(1, "alice"), f.joinSender(0, "bob")
		f.network.Cut("bob", "server0.test")
		f.network.Cut("alice", "server1.test")
		requireValue(f.moderator.Rooms.BanUser(t.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: bob.client.GetUserID()}))
		time.Sleep(time.Second)
		f.network.GetHost("server1.test").Crash()
		f.stopCrashedServer(1)
		f.startServer(1)
		f.network.Heal("alice", "server1.test")
		for start := time.Now(); len(alice.GetRoster()) > 1; time.Sleep(100 * time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Fatal("alice has not resumed")
			}
		}
		requireError(t, passFrame(bob, alice), client.ErrUnknownSender)
		requireEqual(t, "exported key count", len(alice.ExportReceiverKeys()), 0)
	})
}

func TestKeyOfAnUnblockedMemberIsReportedAgain(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var keyCount atomic.Int64
		observer := &client.Observer{KeyReceived: func(client.Key) { keyCount.Add(1) }}
		alice, bob := f.joinWith(f.newOptions(0, "alice"), client.JoinOptions{Observer: observer}), f.joinSender(1, "bob")
		requireSuccess(alice.client.PinIdentity(bob.client.GetUserID(), "laptop", alice.client.GetIdentityKey()))
		time.Sleep(time.Second)
		requireEqual(t, "exported key count", len(alice.ExportReceiverKeys()), 0)
		keyCount.Store(0)
		requireSuccess(alice.client.PinIdentity(bob.client.GetUserID(), "laptop", bob.client.GetIdentityKey()))
		requireEqual(t, "reported key count", keyCount.Load(), 1)
	})
}

package client

import (
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The sender gives both memberships the same ratchet step, as it may within 1 s.
func TestRejoinKeepsTheReplayWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		now, privateKey := call.clock.Now(), [32]byte{1}
		publicKey := keyring.ComputePublicKey(privateKey)
		frame := Frame{Sender: event.ComputeMembershipID(call.roomID, "@peer:b.test", "device", publicKey[:])}
		sender := keyring.New(keyring.Options{RunBatch: runBatch, RoomID: call.roomID, ID: frame.Sender, PrivateKey: privateKey, FillRandom: func([]byte) {}})
		sender.ApplySnapshot(now, keyring.Update{
			Members: []keyring.Member{{Handle: 1, ID: frame.Sender, IsSender: true}}, Confirmations: []keyring.Confirmation{{ConfirmedAt: now}},
		})
		for index, expected := range []error{nil, ErrReplay} {
			ownKey := call.membership.publicKey
			sender.ApplyDelta(now, keyring.Update{Members: []keyring.Member{{Handle: uint32(index + 2), ID: call.membership.id, PublicKey: [32]byte(ownKey)}}})
			bundle := sender.Poll(now).Bundles[0]
			snapshot := &pb.RosterSnapshot{Members: []*pb.Member{
				{Handle: 1, UserId: "@own:a.test", DeviceId: "device", PublicKey: ownKey},
				{Handle: 2, UserId: "@peer:b.test", DeviceId: "device", PublicKey: publicKey[:], IsSender: true},
			}}
			_ = deliverFrame(call, &pb.ServerFrame{
				Messages: []*pb.ServerMessage{{Body: &pb.ServerMessage_Snapshot{Snapshot: snapshot}}},
				Keys:     append(binary.BigEndian.AppendUint64([]byte{0, 0, 0, 2}, uint64(bundle.Index)), bundle.Ciphertexts...),
			})
			if frame.Data == nil {
				frame.Data, _ = sender.Encrypt(now, nil)
			}
			if _, err := call.Decrypt(frame); !errors.Is(err, expected) {
				t.Fatalf("Decrypt returned %v in membership %d, expected %v", err, index, expected)
			}
			ended := &pb.MembershipEnded{Reason: pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, PublicKey: ownKey}
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_MembershipEnded{MembershipEnded: ended}})
		}
	})
}

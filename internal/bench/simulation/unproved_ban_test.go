package simulation

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// eventSender is a federation.Handler that sends one frame on each link, and answers nothing.
type eventSender struct{ frame []byte }

func (s eventSender) HandleLinkUp(link federation.Link) { link.Send(federation.LaneEvents, s.frame) }
func (eventSender) HandleLinkDown(federation.Link)      {}
func (eventSender) HandleMessages(federation.Link, federation.Lane, []federation.Message) error {
	return nil
}

// sendUnattachableBan replaces serverC by a process with its key, which sends the other servers a ban whose parent does not exist.
func (f *fixture) sendUnattachableBan(senderID, targetID string) (stop func()) {
	hostile := f.Servers[serverC]
	hostile.CutPower()
	hostile.host.PowerOn()
	keys, ban := hostile.identity.Secrets.SigningKeys, event.NewMemberBody(senderID, targetID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
	ban.RoomId, ban.Origin, ban.Sequence = f.roomID, hostile.Name, 1
	ban.Incarnation, ban.ControlParents = make([]byte, len(event.Incarnation{})), [][]byte{make([]byte, len(event.ID{}))}
	rand.Read(ban.Incarnation)
	rand.Read(ban.ControlParents[0])
	signed, err := event.Sign(ban, keys[0])
	f.requireNoError(err)
	message := &pb.ReplicationMessage{RoomId: f.roomID, Body: &pb.ReplicationMessage_Events{Events: &pb.EventBatch{Events: []*pb.SignedEvent{signed.Signed}}}}
	network := federation.New(federation.Options{
		ServerName: hostile.Name, GetSigningKeys: func() []ed25519.PrivateKey { return keys }, Clock: f.newClock(hostile.host, 0), Dial: hostile.host.Dial,
		Directory: directory.NewHolder(f.cluster.Directory, func([]byte) error { return nil }),
		Handler:   eventSender{wire.Encode(&pb.ReplicationFrame{Messages: []*pb.ReplicationMessage{message}})},
	})
	listener, err := hostile.host.Listen("tcp", hostile.identity.FederationAddress)
	f.requireNoError(err)
	ctx, cancel := context.WithCancel(f.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- network.Run(ctx, listener) }()
	network.Require(f.Servers[serverA].Name)
	network.Require(f.Servers[serverB].Name)
	return func() {
		cancel()
		f.requireNoError(<-stopped)
	}
}

// P4 for a ban that may be true, and P5 for one that cannot be.
func TestUnprovedBanWithholdsFramesOnlyIfItsSenderWasAModerator(t *testing.T) {
	for name, wasModerator := range map[string]bool{"former moderator": true, "member": false} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b, target := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverB, "target")
				f.join(serverC, "sender").hangUp()
				senderID := f.formatUserID(serverC, "sender")
				for _, level := range map[bool][]int64{true: {50, 0}}[wasModerator] {
					_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: senderID, Level: level})
					f.requireNoError(err)
				}
				f.waitUntil(10*time.Second, f.verifyCall(a, b, target))
				defer f.sendUnattachableBan(senderID, f.formatUserID(serverB, "target"))()
				time.Sleep(15 * time.Second)
				if !wasModerator {
					f.requireThroughout(30*time.Second, f.verifyCall(a, b, target))
					return
				}
				f.requireThroughout(30*time.Second, func() error { return target.verifyLockout(a, b) })
				f.requireNoError(verifyMedia([]*device{a, b}, []*device{a, b}))
				if count := a.countChanges(client.MemberRemoved, "target") + b.countChanges(client.MemberRemoved, "target"); count != 0 {
					f.Errorf("the target was removed from %d rosters, expected none", count)
				}
			})
		})
	}
}

package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestJoinChecksTheTokenOfItsConnection(t *testing.T) {
	const ownRoomID = "!own:a.example"
	for name, test := range map[string]struct {
		isKeyReplaced, isRefused bool
		join                     *pb.Join
	}{
		"replaced key, other room": {true, true, &pb.Join{RoomId: "!other:a.example"}},
		"replaced key, same room":  {true, true, &pb.Join{RoomId: ownRoomID}},
		"replaced key, rejoin":     {true, true, &pb.Join{RoomId: ownRoomID, IsRejoin: true}},
		"replaced key, resume":     {true, false, &pb.Join{RoomId: ownRoomID, IsResume: true}},
		"expired, same room":       {false, true, &pb.Join{RoomId: ownRoomID}},
		"expired, rejoin":          {false, false, &pb.Join{RoomId: ownRoomID, IsRejoin: true}},
		"expired, false rejoin":    {false, true, &pb.Join{RoomId: ownRoomID, IsRejoin: true, PreviousPublicKey: []byte(endedPublicKey)}},
	} {
		runInBubble(t, name, func(t *testing.T) {
			h := startHarness(t)
			d, lifetime := h.dial(jsonSubprotocol), time.Second-auth.ExpiryLeeway
			if test.isKeyReplaced {
				lifetime = time.Hour
			}
			d.send(newHello(h.issueToken("alice", lifetime), "phone"), &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: &pb.Join{RoomId: ownRoomID}}})
			closed := make(chan struct{})
			go func() {
				defer close(closed)
				for err := error(nil); err == nil; {
					_, _, err = d.conn.Read(t.Context())
				}
			}()
			time.Sleep(2 * time.Second)
			if test.isKeyReplaced {
				h.gateway.options.Authenticator.SetSecrets(config.GenerateSecrets())
			}
			d.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Join{Join: test.join}})
			synctest.Wait()
			isClosed := true
			select {
			case <-closed:
			case <-time.After(time.Second):
				isClosed = false
			}
			if isClosed != test.isRefused {
				t.Errorf("isClosed is %t, expected %t", isClosed, test.isRefused)
			}
		})
	}
}

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestConcurrentFetchesRequestEachIdentityOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount = 50
		call := newOfflineCall(t)
		_ = deliverMessage(call, newDelta(2, memberCount-1))
		for _, member := range call.GetRoster() {
			go func() { _, _ = call.FetchIdentityKey(t.Context(), member.ID) }()
		}
		requestCount, handleCount := 0, 0
		for range 3 {
			synctest.Wait()
			answer := &pb.IdentityList{}
			for _, message := range takeMessages(t, call.connection) {
				if request := message.GetIdentityRequest(); request != nil {
					requestCount, handleCount = requestCount+1, handleCount+len(request.Members)
					for _, handle := range request.Members {
						answer.Identities = append(answer.Identities, &pb.MemberIdentity{Handle: handle})
					}
				}
			}
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Identities{Identities: answer}})
		}
		if requestCount > 2 || handleCount != memberCount {
			t.Errorf("%d requests named %d members, expected at most 2 and %d", requestCount, handleCount, memberCount)
		}
	})
}

// P4: a new holder whose confirmation is old lowers the validity of a key that an engine already has.
func TestEngineIsToldWhenTheValidityOfItsKeyFalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		call.handleTimer()
		exported, _, err := call.ExportSenderKey()
		if err != nil {
			t.Fatal(err)
		}
		isTold := false
		call.observer.SenderKeyChanged = func(KeyIndex) { isTold = true }
		joined := newDelta(2, 1)
		joined.GetDelta().Members[0].PublicKey[0] = 9
		joined.GetDelta().Confirmations = []*pb.Confirmation{{Origin: 2, ConfirmedAtUs: int64(clock.Epoch.Add(-2 * time.Second))}}
		call.handleFrame(call.connection, &pb.ServerFrame{Messages: []*pb.ServerMessage{joined}}, clock.Dating{WrittenAt: call.readClock(), PeerSentAt: clock.Epoch})
		index, validUntil := call.membership.ring.GetSenderIndex()
		if index != exported.Index || validUntil >= exported.ValidUntil {
			t.Fatalf("key %d is valid until %d, expected key %d with a validity below %d", index, validUntil, exported.Index, exported.ValidUntil)
		}
		if !isTold {
			t.Error("SenderKeyChanged did not run")
		}
	})
}

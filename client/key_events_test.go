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
		call.handleFrame(call.connection, &pb.ServerFrame{Messages: []*pb.ServerMessage{joined}}, clock.Dating{WrittenAt: call.clock.Now(), PeerSentAt: clock.Epoch})
		index, validUntil := call.membership.ring.GetSenderIndex()
		if index != exported.Index || validUntil >= exported.ValidUntil {
			t.Fatalf("key %d is valid until %d, expected key %d with a validity below %d", index, validUntil, exported.Index, exported.ValidUntil)
		}
		if !isTold {
			t.Error("SenderKeyChanged did not run")
		}
	})
}

func TestEngineIsToldOnceWhenItsMembershipEnds(t *testing.T) {
	endMembership := func(reason pb.LeaveReason) func(*Call) {
		return func(call *Call) {
			ended := &pb.MembershipEnded{PublicKey: call.membership.publicKey, Reason: reason}
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_MembershipEnded{MembershipEnded: ended}})
		}
	}
	for name, end := range map[string]func(*Call){
		"removal": endMembership(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL), "expiry": endMembership(pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED),
		"hang-up": func(call *Call) { call.membership.isRequested = true; call.startLeave() }, "close": (*Call).Close,
	} {
		synctest.Test(t, func(t *testing.T) {
			call := newOfflineCall(t)
			call.handleTimer()
			if _, _, err := call.ExportSenderKey(); err != nil {
				t.Fatal(err)
			}
			eventCount := 0
			call.observer.SenderKeyChanged = func(KeyIndex) { eventCount++ }
			end(call)
			countAtEnd := eventCount
			call.Close()
			if countAtEnd != 1 || eventCount != 1 {
				t.Errorf("%s: SenderKeyChanged ran %d times, and %d with Close, expected once", name, countAtEnd, eventCount)
			}
		})
	}
}

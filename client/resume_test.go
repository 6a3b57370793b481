package client

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func wrapDelta(delta *pb.RosterDelta) *pb.ServerMessage {
	return &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: delta}}
}

// newVersionedCall returns an offline call at version {7, 2}, whose key the member with handle 2 holds unconfirmed.
func newVersionedCall(t *testing.T) *Call {
	call := newOfflineCall(t)
	call.membership.replicaID = 7
	publicKey := keyring.ComputePublicKey([32]byte{1})
	peer := &pb.Member{Handle: 2, Origin: 1, UserId: "@peer:a.test", DeviceId: "device", PublicKey: publicKey[:], IsSender: true}
	_ = deliverMessage(call, wrapDelta(&pb.RosterDelta{Members: []*pb.Member{peer}, Counter: 2}))
	_ = deliverMessage(call, wrapDelta(&pb.RosterDelta{}))
	return call
}

// takeMessages returns the messages of the connection's next frame.
func takeMessages(t *testing.T, source *connection) []*pb.ClientMessage {
	encoded, _ := source.takeFrame(new(bytes.Buffer))
	frame := new(pb.ClientFrame)
	if err := proto.Unmarshal(encoded, frame); err != nil {
		t.Fatal(err)
	}
	source.isWriting = true
	return frame.Messages
}

// reconnect gives call another offline connection, and returns the Join on it.
func reconnect(t *testing.T, call *Call) *pb.Join {
	opened := &connection{owner: &call.connector, isWriting: true}
	opened.ctx, opened.close = context.WithCancelCause(t.Context())
	call.handleConnect(opened)
	return takeMessages(t, opened)[0].GetJoin()
}

func TestResumeByDifferenceRepeatsUnconfirmedKeysAndRequestsNone(t *testing.T) {
	call := newVersionedCall(t)
	if version, expected := reconnect(t, call).RosterVersion, (&pb.RosterVersion{ReplicaId: 7, Counter: 2}); !proto.Equal(version, expected) {
		t.Fatalf("the Join has the version %v, expected %v", version, expected)
	}
	resume := newDelta(3, 1)
	resume.GetDelta().IsResume, resume.GetDelta().Counter = true, 5
	if err := deliverMessage(call, resume); err != nil || len(call.GetRoster()) != 3 {
		t.Fatalf("the resume gave error %v and %d members, expected 3", err, len(call.GetRoster()))
	}
	if messages := takeMessages(t, call.connection); len(messages) != 1 || len(messages[0].GetKeyBundle().GetRecipients()) != 1 {
		t.Errorf("the device sent %v, expected one bundle with one recipient", messages)
	}
	if counter := reconnect(t, call).RosterVersion.GetCounter(); counter != 5 {
		t.Errorf("the next Join has the counter %d, expected 5", counter)
	}
}

func TestIncompleteRosterIsResumedByASnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		script     func(*Call)
		hasVersion bool
	}{
		"invalid delta": {func(call *Call) { _ = deliverMessage(call, newDelta(0, 1)) }, false},
		"keys before the roster": {func(call *Call) {
			reconnect(t, call)
			_ = deliverFrame(call, &pb.ServerFrame{Keys: make([]byte, limits.KeyRecordSize)})
		}, false},
		"shutdown of the server": {reportShutdown, true},
	} {
		call := newVersionedCall(t)
		test.script(call)
		if version := reconnect(t, call).RosterVersion; version == nil || (version.ReplicaId != 0) != test.hasVersion {
			t.Errorf("%s: the Join has the version %v", name, version)
		}
		if err := deliverMessage(call, wrapDelta(&pb.RosterDelta{IsResume: true})); !test.hasVersion && (err == nil || !strings.Contains(err.Error(), "is_resume")) {
			t.Errorf("%s: a resume by difference gave error %v", name, err)
		}
	}
}

func reportShutdown(call *Call) {
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Error{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE}}})
}

func TestBanCountsFromItsArrivalAtTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newVersionedCall(t)
		defer call.Close()
		const delay = 3 * time.Second
		now, sentAt := call.clock.Now(), clock.Epoch
		removal := &pb.Removal{Handle: 2, Reason: pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, ArrivedAtUs: int64(sentAt.Add(-delay))}
		if err := call.applyDelta(&pb.RosterDelta{Removals: []*pb.Removal{removal}}, now, clock.Dating{WrittenAt: now, PeerSentAt: sentAt}); err != nil {
			t.Fatal(err)
		}
		_, validUntil := call.membership.ring.GetSenderIndex()
		if remaining, limit := validUntil.Sub(now), limits.KeyValidity-limits.RemovalBackdating-delay; remaining > limit || remaining < limit-time.Second {
			t.Errorf("the banned member's key is valid for %v, expected %v", remaining, limit)
		}
	})
}

func TestInstalledKeysAreAcknowledgedWithTheNextFrameOnly(t *testing.T) {
	call := newVersionedCall(t)
	takeMessages(t, call.connection)
	_ = deliverFrame(call, &pb.ServerFrame{Keys: make([]byte, limits.KeyRecordSize)})
	if messages := takeMessages(t, call.connection); len(messages) != 0 {
		t.Errorf("the device answered keys with %v, expected no frame", messages)
	}
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: []uint32{2}}}})
	if messages := takeMessages(t, call.connection); len(messages) != 2 || messages[1].GetKeyAcknowledgement().GetKeyCount() != 1 {
		t.Errorf("the device answered a request with %v, expected a bundle and an acknowledgement", messages)
	}
}

func TestSilenceTimeoutStretches(t *testing.T) {
	for _, test := range []struct{ pace, backoff, age, expected time.Duration }{
		{0, 0, 0, 2500 * time.Millisecond},
		{250 * time.Millisecond, 0, 0, 3 * time.Second},
		{time.Second, time.Second, 0, 4 * time.Second},
		{0, time.Second, 0, 3500 * time.Millisecond},
		{0, time.Second, time.Minute, 2500 * time.Millisecond},
	} {
		opened := &silenceDetector{backoffEndsAt: clock.Epoch.Add(backoffDuration - test.age), backoff: test.backoff}
		opened.pace.Store(int64(test.pace))
		opened.unansweredAt.Store(int64(clock.Epoch))
		if timeout := opened.getSilenceTime(clock.Epoch).Sub(clock.Epoch); timeout != test.expected {
			t.Errorf("%+v: the timeout is %v", test, timeout)
		}
	}
}

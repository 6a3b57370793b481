package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newOwnMember(call *Call, isSender bool) *pb.Member {
	return &pb.Member{Handle: 1, Origin: 1, UserId: "@own:a.test", DeviceId: "device", PublicKey: call.membership.publicKey, IsSender: isSender}
}

func newSummary(members ...*pb.Member) *pb.ServerMessage {
	return &pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: &pb.RosterSnapshot{Members: members, IsSummary: true, MemberCount: 9}}}
}

// A server that restarts during a cut omits the peer's members until the heal.
func TestWholeSnapshotGivesNoFinalReason(t *testing.T) {
	call := newOfflineCall(t)
	var reasons []pb.LeaveReason
	call.observer.RosterChanged = func(change RosterChange) {
		if change.Kind == MemberRemoved {
			reasons = append(reasons, change.Reason)
		}
	}
	snapshot := &pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: &pb.RosterSnapshot{Members: []*pb.Member{newOwnMember(call, false)}}}}
	err := errors.Join(deliverMessage(call, newDelta(2, 1)), deliverMessage(call, snapshot))
	if expected := []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW}; err != nil || !slices.Equal(reasons, expected) {
		t.Errorf("the removals have the reasons %v with the error %v, expected %v", reasons, err, expected)
	}
}

// A sender that applied the confirmations of a partial roster would extend a key whose holder has left.
func TestSenderRefusesASummary(t *testing.T) {
	call := newOfflineCall(t)
	if err := deliverMessage(call, newSummary(newOwnMember(call, true))); !errors.Is(err, errSummaryForSender) {
		t.Errorf("a summary for a sender closed the connection with %v, expected %v", err, errSummaryForSender)
	}

	call = newOfflineCall(t)
	delta := &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{Members: []*pb.Member{newOwnMember(call, true)}}}}
	err := deliverFrame(call, &pb.ServerFrame{Messages: []*pb.ServerMessage{newSummary(newOwnMember(call, false)), delta}})
	if !errors.Is(err, errSummaryForSender) || call.membership.ring.IsSender() {
		t.Errorf("a summary's delta closed the connection with %v, expected %v and no sender", err, errSummaryForSender)
	}
}

// The count, or any digest that the server stated, would be the same.
func TestSenderCodeShowsAReplacedPublicKey(t *testing.T) {
	computeSenderCode := func(keyByte byte) string {
		call := newOfflineCall(t)
		sender := &pb.Member{Handle: 2, Origin: 2, UserId: "@sender:b.test", DeviceId: "device", PublicKey: slices.Repeat([]byte{keyByte}, 32), IsSender: true}
		if err := deliverMessage(call, newSummary(newOwnMember(call, false), sender)); err != nil {
			t.Fatal(err)
		}
		return call.GetSenderCode()
	}
	if code := computeSenderCode(1); code != computeSenderCode(1) || code == computeSenderCode(2) {
		t.Errorf("the code is %q, expected the same on another listener and another one for another public key", code)
	}
	if code, expected := computeCode(senderCodeLabel, []Member{{ID: MembershipID{2}}, {ID: MembershipID{1}}}), "49701 37374 19646 62969 02045 42109"; code != expected {
		t.Errorf("the sender code is %q, expected %q", code, expected)
	}
}

func TestSummaryReportsTheDeparturesThatItDoesNotList(t *testing.T) {
	call := newOfflineCall(t)
	former := &pb.Member{Handle: 2, Origin: 1, UserId: "@former:a.test", DeviceId: "device", PublicKey: make([]byte, 32)}
	delta := &pb.RosterDelta{Removals: []*pb.Removal{{Handle: 2, Reason: pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW}}, DepartedPrefixes: []uint64{7, 8}, DepartureProofs: []uint64{70}}
	err := deliverFrame(call, &pb.ServerFrame{Messages: []*pb.ServerMessage{newSummary(newOwnMember(call, false), former), {Body: &pb.ServerMessage_Delta{Delta: delta}}}})
	if own := call.membership; err != nil || !slices.Equal(own.departedPrefixes, []uint64{7}) || !slices.Equal(own.departureProofs, []uint64{70}) {
		t.Errorf("the departures are %v with the proofs %v and the error %v, expected 7 with 70", own.departedPrefixes, own.departureProofs, err)
	}
}

func TestLatePageIsDropped(t *testing.T) {
	for age, isAccepted := range map[time.Duration]bool{maxFrameAge: true, maxFrameAge + time.Millisecond: false} {
		call := newOfflineCall(t)
		query, now := &pendingQuery{requestID: firstQueryID, connection: call.connection}, call.clock.Now()
		queries := rosterQueries{pending: []*pendingQuery{query}}
		queries.applyPage(call, &pb.RosterPage{RequestId: firstQueryID, ListedAtUs: 1}, now, clock.Dating{WrittenAt: now.Add(-age), PeerSentAt: 1})
		if (query.page != nil) != isAccepted || query.connection != nil {
			t.Errorf("a page that is %v old gave %+v, expected an accepted page: %t", age, query, isAccepted)
		}
	}
}

// P3: the omitted member may be a listener that speaks again.
func TestSummarySnapshotReportsNoDeparture(t *testing.T) {
	call := newOfflineCall(t)
	var reasons []pb.LeaveReason
	call.observer.RosterChanged = func(change RosterChange) {
		if change.Kind == MemberRemoved {
			reasons = append(reasons, change.Reason)
		}
	}
	err := errors.Join(deliverMessage(call, newDelta(2, 1)), deliverMessage(call, newSummary(newOwnMember(call, false))))
	if err != nil || len(reasons) != 1 || reasons[0] != pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW {
		t.Errorf("the removals have the reasons %v with the error %v, expected OUT_OF_VIEW", reasons, err)
	}
}

package client

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRevertedEntryIsUpdatedAgain(t *testing.T) {
	for name, reverted := range map[string]*pb.Update{"role": {}, "application data": {IsSender: true, ApplicationData: []byte("earlier")}} {
		call := newOfflineCall(t)
		acknowledgeRequest := func() {
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{
				RequestId: call.request.id, Result: &pb.Reply_Receipt{Receipt: &pb.Receipt{}},
			}}})
		}
		deliverEntry := func(entry *pb.Update) {
			_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{Members: []*pb.Member{{
				Handle: 1, Origin: 1, UserId: "@own:a.test", DeviceId: "device", PublicKey: call.membership.publicKey,
				IsSender: entry.IsSender, ApplicationData: entry.ApplicationData,
			}}}}})
		}
		acknowledgeRequest()
		deliverEntry(reverted)
		if call.request.kind != requestUpdate || !call.resolveEntry().IsSender || len(call.resolveEntry().ApplicationData) > 0 {
			t.Fatalf("%s: the request is of kind %d with %v, expected an Update to a sender without data", name, call.request.kind, call.updates)
		}
		acknowledgeRequest()
		deliverEntry(call.entry)
		if call.request.kind != requestNone {
			t.Errorf("%s: a request of kind %d follows the Update, expected none", name, call.request.kind)
		}
	}
}

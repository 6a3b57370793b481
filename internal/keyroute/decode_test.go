package keyroute

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func FuzzDecodeFields(f *testing.F) {
	full, _ := proto.Marshal(&pb.KeyRouteMessage{
		Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: "!room:a", MembershipId: []byte("member"), Targets: []uint64{1, 1 << 63},
		KeyIndex: 1 << 40, Ciphertexts: []byte("keys"), ReportId: 7, CanDeferReport: true, IsConditional: true,
	})
	for size := range len(full) + 1 {
		f.Add(full[:size])
		f.Add(full[size:])
	}
	f.Add([]byte("\x12\x01\xff"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var actual, expected pb.KeyRouteMessage
		// A value that the earlier message leaves behind would show.
		if err := decodeFields(full, &actual); err != nil {
			t.Fatal(err)
		}
		err, expectedErr := decodeFields(encoded, &actual), proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &expected)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(&actual, &expected) {
			t.Errorf("decoded %v with error %v, expected %v with error %v", &actual, err, &expected, expectedErr)
		}
	})
}

func TestHeldKeyOutlivesItsPayload(t *testing.T) {
	runCall(t, 2, 1, func(c *testCall) {
		payload := encodePeerBundle(1, 0)
		if err := c.routers[0].HandlePeerMessage(formatServerName(1), payload); err != nil {
			c.t.Fatal(err)
		}
		clear(payload)
		c.addMember(0, 1, true)
		c.requireKeys(0, 1)
	})
}

func TestQueuedPayloadsShareNoBuffer(t *testing.T) {
	var destination peer
	var expected []byte
	for index := range uint64(16) {
		message := &pb.KeyRouteMessage{KeyIndex: index + 1}
		destination.appendMessage(message)
		destination.closePayload()
		expected = append(expected, encodePeerMessage(message)...)
	}
	if actual := bytes.Join(destination.outbox, nil); !bytes.Equal(actual, expected) {
		t.Errorf("the outbox has %x, expected %x", actual, expected)
	}
}

package keyroute

import (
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

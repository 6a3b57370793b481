package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func FuzzDecodeInPlace(f *testing.F) {
	bundle := &pb.KeyBundle{KeyIndex: 1 << 40, Recipients: []uint32{1, 1 << 31}, Ciphertexts: []byte("keys"), ReportId: 7, CanDeferReport: true}
	full, _ := proto.Marshal(&pb.ClientFrame{Stamp: &pb.Stamp{SentAtUs: 1 << 33, NotBeforeUs: 1 << 32}, Messages: []*pb.ClientMessage{
		{Body: &pb.ClientMessage_KeyBundle{KeyBundle: bundle}},
		{Body: &pb.ClientMessage_KeyBundle{KeyBundle: &pb.KeyBundle{Recipients: []uint32{2}}}},
		{Body: &pb.ClientMessage_KeyAcknowledgement{KeyAcknowledgement: &pb.KeyAcknowledgement{KeyCount: 9}}},
		keepAliveMessage,
	}})
	for size := range len(full) + 1 {
		f.Add(full[:size])
	}
	f.Add([]byte("\x0a\x00\x12\x02\x3a\x00"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		// A value that the earlier frame leaves behind would show.
		var frame inboundFrame
		if frame.Write(full); frame.decodeInPlace() == nil {
			t.Fatal("a frame of key messages was not decoded in place")
		}
		frame.Reset()
		frame.Write(encoded)
		if actual := frame.decodeInPlace(); actual != nil {
			if expected, err := unmarshalFrame(encoded); err != nil || !proto.Equal(actual, expected) {
				t.Errorf("decoded %v, expected %v with error %v", actual, expected, err)
			}
		}
	})
}

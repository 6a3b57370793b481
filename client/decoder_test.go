package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func FuzzFrameDecoder(f *testing.F) {
	stamp := &pb.Stamp{SentAtUs: 1 << 33, NotBeforeUs: 1 << 32}
	answer := &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{
		Confirmations: []*pb.Confirmation{{Origin: 1, ConfirmedAtUs: 1 << 33}, {Origin: 2, LinkEpoch: 3}},
	}}}
	// One decoder serves all inputs, so that a value left by an earlier frame shows.
	decoder := newFrameDecoder()
	for _, seed := range []struct {
		frame     *pb.ServerFrame
		isInPlace bool
	}{
		{&pb.ServerFrame{Stamp: stamp, Messages: []*pb.ServerMessage{answer}}, true},
		{&pb.ServerFrame{Stamp: stamp, Keys: []byte("keys"), AcknowledgeKeys: true}, true},
		{&pb.ServerFrame{Stamp: stamp, Messages: []*pb.ServerMessage{answer, answer}}, false},
		{&pb.ServerFrame{Stamp: stamp, Messages: []*pb.ServerMessage{newDelta(1, 1)}}, false},
	} {
		encoded, err := proto.Marshal(seed.frame)
		decoder.input.Reset()
		decoder.input.Write(encoded)
		if isInPlace := decoder.decodeInPlace(); err != nil || isInPlace != seed.isInPlace {
			f.Errorf("decodeInPlace returned %t for %v, expected %t; encoding error: %v", isInPlace, seed.frame, seed.isInPlace, err)
		}
		for size := range len(encoded) + 1 {
			f.Add(encoded[:size])
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder.input.Reset()
		decoder.input.Write(encoded)
		frame, err := decoder.decodeFrame()
		expected := new(pb.ServerFrame)
		if expectedErr := proto.Unmarshal(encoded, expected); (err == nil) != (expectedErr == nil) || (err == nil && !proto.Equal(frame, expected)) {
			t.Errorf("decoded %v with error %v, expected %v with error %v", frame, err, expected, expectedErr)
		}
	})
}

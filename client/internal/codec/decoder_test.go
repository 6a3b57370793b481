package codec

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newDelta(firstHandle, memberCount int) *pb.ServerMessage {
	members := make([]*pb.Member, memberCount)
	for index := range members {
		members[index] = &pb.Member{Handle: uint32(firstHandle + index), Origin: 2, UserId: fmt.Sprintf("@user%d:b.test", index), DeviceId: "device", PublicKey: make([]byte, 32)}
	}
	return &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{Members: members}}}
}

func FuzzFrameDecoder(f *testing.F) {
	stamp := &pb.Stamp{SentAtUs: 1 << 33, NotBeforeUs: 1 << 32}
	answer := &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{
		Confirmations: []*pb.Confirmation{{Origin: 1, ConfirmedAtUs: 1 << 33}, {Origin: 2, LinkEpoch: 3}},
	}}}
	members := []*pb.Member{{Handle: 1, Origin: 2, UserId: "@user:a.test", DeviceId: "device", PublicKey: []byte("key"), IsSender: true, ApplicationData: []byte("data")}, {}}
	snapshot := &pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: &pb.RosterSnapshot{
		Members: members, Confirmations: answer.GetDelta().Confirmations, Version: &pb.RosterVersion{ReplicaId: 1, Counter: 2},
	}}}
	removal := &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{
		Removals: []*pb.Removal{{Handle: 1, Reason: 2, ConfirmedAtUs: 3, ArrivedAtUs: 4}}, Members: members, Counter: 5, IsResume: true,
	}}}
	// One decoder serves all inputs, so that a value left by an earlier frame shows.
	decoder := new(FrameDecoder)
	for _, messages := range [][]*pb.ServerMessage{{answer}, {snapshot, answer}, {snapshot}, {removal}, {removal, newDelta(1, 2)}, {newDelta(1, 2), newDelta(3, 4)}} {
		encoded, _ := proto.Marshal(&pb.ServerFrame{Stamp: stamp, Messages: messages, Keys: []byte("keys"), AcknowledgeKeys: true, PaceMs: 250})
		decoder.Input.Reset()
		decoder.Input.Write(encoded)
		if frame, err := decoder.DecodeFrame(); err != nil || frame.Messages[len(messages)-1] != &decoder.rosters[len(messages)-1].message {
			f.Errorf("the last message of %v was not decoded in place; error: %v", messages, err)
		}
		f.Add(bytes.ReplaceAll(encoded, []byte("@"), []byte{0xff}))
		for size := range len(encoded) + 1 {
			f.Add(encoded[:size])
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoder.Input.Reset()
		decoder.Input.Write(encoded)
		frame, err := decoder.DecodeFrame()
		expected := new(pb.ServerFrame)
		if expectedErr := proto.Unmarshal(encoded, expected); (err == nil) != (expectedErr == nil) || (err == nil && !proto.Equal(frame, expected)) {
			t.Errorf("decoded %v with error %v, expected %v with error %v", frame, err, expected, expectedErr)
		}
	})
}

func TestApplicationDataOutlivesTheDecodersInput(t *testing.T) {
	delta := newDelta(1, 1)
	delta.GetDelta().Members[0].ApplicationData = []byte("data")
	encoded, _ := proto.Marshal(&pb.ServerFrame{Stamp: &pb.Stamp{}, Messages: []*pb.ServerMessage{delta}})
	decoder := new(FrameDecoder)
	decoder.Input.Write(encoded)
	frame, err := decoder.DecodeFrame()
	if err != nil {
		t.Fatal(err)
	}
	clear(decoder.Input.Bytes())
	if data := frame.Messages[0].GetDelta().Members[0].ApplicationData; string(data) != "data" {
		t.Errorf("the application data is %q, expected %q", data, "data")
	}
}

// BenchmarkDecodeMembers decodes 2,000 members.
func BenchmarkDecodeMembers(b *testing.B) {
	encoded, _ := proto.Marshal(&pb.ServerFrame{Stamp: &pb.Stamp{}, Messages: []*pb.ServerMessage{newDelta(1, 2000)}})
	decoder := new(FrameDecoder)
	decoder.Input.Write(encoded)
	b.Run("FrameDecoder", func(b *testing.B) {
		for b.Loop() {
			_, _ = decoder.DecodeFrame()
		}
	})
	b.Run("Unmarshal", func(b *testing.B) {
		for b.Loop() {
			_ = proto.Unmarshal(encoded, new(pb.ServerFrame))
		}
	})
}

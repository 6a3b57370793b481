package edgelink

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newRoomUpdates(count int) (rooms []*pb.RoomUpdate) {
	for index := range count {
		rooms = append(rooms, &pb.RoomUpdate{RoomId: fmt.Sprint(index), Entries: []*pb.RoomEntry{{MembershipId: make([]byte, 1024)}}})
	}
	return rooms
}

// The followers' batches differ in their outputs, and in the last room of one. A node of release 0.4 reads with link.ReadMessage.
func TestPreparedBatchesDecodeToTheOriginals(t *testing.T) {
	for _, roomCount := range []int{0, minParallelRoomCount - 1, 4*minParallelRoomCount + 1} {
		rooms := newRoomUpdates(roomCount)
		var encoder roomEncoder
		var followers sync.WaitGroup
		for index := range 4 {
			batch := &pb.CoreBatch{Rooms: rooms, IsComplete: true, Outputs: []*pb.SessionOutput{{Session: uint64(index)}}, Leases: &pb.LeaseUpdate{AsOfUs: 1}}
			if index == 3 {
				batch.Rooms = slices.Concat(rooms, newRoomUpdates(1))
			}
			expected := &pb.EdgeLinkMessage{LoadPercent: 1, Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: proto.CloneOf(batch)}}
			followers.Go(func() {
				var stream bytes.Buffer
				for range 2 {
					_, _ = protodelim.MarshalTo(&stream, &pb.EdgeLinkMessage{LoadPercent: 1, Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: encoder.prepareBatch(batch)}})
				}
				input, first, second := link.NewReader(&stream), &pb.EdgeLinkMessage{}, &pb.EdgeLinkMessage{}
				firstErr, secondErr := readLinkMessage(input, first), link.ReadMessage(input, second)
				if !proto.Equal(first, expected) || !proto.Equal(second, expected) || !proto.Equal(batch, expected.GetCoreBatch()) {
					t.Errorf("%d rooms: the batch of follower %d has changed; the errors are %v and %v", roomCount, index, firstErr, secondErr)
				}
			})
		}
		followers.Wait()
	}
}

func TestMalformedLargeBatchIsAnError(t *testing.T) {
	rooms, err := proto.Marshal(&pb.CoreBatch{Rooms: newRoomUpdates(2 * minParallelRoomCount)})
	if err != nil {
		t.Fatal(err)
	}
	wrapField := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	malformed := []byte{0xff}
	for name, message := range map[string][]byte{
		"room":    wrapField(coreBatchField, slices.Concat(rooms, wrapField(roomsField, malformed))),
		"batch":   wrapField(coreBatchField, slices.Concat(rooms, malformed)),
		"message": slices.Concat(wrapField(coreBatchField, rooms), malformed),
	} {
		if readLinkMessage(link.NewReader(bytes.NewReader(protowire.AppendBytes(nil, message))), &pb.EdgeLinkMessage{}) == nil {
			t.Errorf("a malformed %s was read without an error", name)
		}
	}
}

package edgelink

import (
	"bufio"
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An edge's first batch after a restart has every roster, and all its resumes wait for it. So the rooms of a large batch are encoded
// once for all followers, and encoded and decoded on every thread. The message on the wire is that of proto.Marshal.

const (
	// minParallelRoomCount and minParallelSize each take about 5 ms on one thread.
	minParallelRoomCount = 256
	minParallelSize      = 256 << 10
)

var (
	coreBatchField = (&pb.EdgeLinkMessage{}).ProtoReflect().Descriptor().Fields().ByName("core_batch").Number()
	roomsField     = (&pb.CoreBatch{}).ProtoReflect().Descriptor().Fields().ByName("rooms").Number()
)

// runInParts calls run concurrently, for partCount consecutive ranges of the indexes below count.
func runInParts(count, partCount int, run func(part, start, end int) error) error {
	var group errgroup.Group
	for part := range partCount {
		group.Go(func() error { return run(part, part*count/partCount, (part+1)*count/partCount) })
	}
	return group.Wait()
}

// roomEncoder is safe for concurrent use.
type roomEncoder struct{ calls singleflight.Group }

// encodedRooms has the field CoreBatch.rooms.
type encodedRooms struct {
	rooms   []*pb.RoomUpdate
	encoded []byte
}

func encodeRooms(rooms []*pb.RoomUpdate) (encodedRooms, error) {
	parts := make([][]byte, runtime.GOMAXPROCS(0))
	err := runInParts(len(rooms), len(parts), func(part, start, end int) (err error) {
		parts[part], err = proto.Marshal(&pb.CoreBatch{Rooms: rooms[start:end]})
		return err
	})
	return encodedRooms{rooms, slices.Concat(parts...)}, err
}

// prepareBatch returns a batch with the same encoding as batch, which it does not change. Concurrent calls with the same rooms share their work.
func (c *roomEncoder) prepareBatch(batch *pb.CoreBatch) *pb.CoreBatch {
	if len(batch.Rooms) < minParallelRoomCount {
		return batch
	}
	shared, err, _ := c.calls.Do(fmt.Sprintf("%p", batch.Rooms[0]), func() (any, error) { return encodeRooms(batch.Rooms) })
	if err != nil || !slices.Equal(shared.(encodedRooms).rooms, batch.Rooms) {
		return batch // The stream encodes it, and reports an error.
	}
	prepared := (&pb.CoreBatch{}).ProtoReflect()
	batch.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Number() != roomsField {
			prepared.Set(field, value)
		}
		return true
	})
	prepared.SetUnknown(shared.(encodedRooms).encoded)
	return prepared.Interface().(*pb.CoreBatch)
}

// readLinkMessage is link.ReadMessage for an empty message.
func readLinkMessage(input *bufio.Reader, message *pb.EdgeLinkMessage) error {
	encoded, err := link.ReadLargeMessage(input, minParallelSize)
	switch {
	case err != nil:
		return err
	case encoded == nil:
		return link.ReadMessage(input, message)
	}
	batches, otherFields := splitField(encoded, coreBatchField)
	if len(batches) != 1 {
		return proto.Unmarshal(encoded, message)
	}
	rooms, otherBatchFields := splitField(batches[0], roomsField)
	batch, updates := &pb.CoreBatch{}, make([]*pb.RoomUpdate, len(rooms))
	var group errgroup.Group
	group.Go(func() error {
		return cmp.Or(proto.Unmarshal(otherFields, message), proto.Unmarshal(otherBatchFields, batch))
	})
	group.Go(func() error {
		return runInParts(len(rooms), runtime.GOMAXPROCS(0), func(_, start, end int) (err error) {
			for index := start; index < end && err == nil; index++ {
				updates[index] = &pb.RoomUpdate{}
				err = proto.Unmarshal(rooms[index], updates[index])
			}
			return err
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	batch.Rooms, message.Body = updates, &pb.EdgeLinkMessage_CoreBatch{CoreBatch: batch}
	return nil
}

// splitField returns the values of a field of messages, and a copy of the other fields. That includes all from a malformed one on.
func splitField(encoded []byte, selected protowire.Number) (values [][]byte, otherFields []byte) {
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return values, append(otherFields, encoded...)
		}
		if number == selected && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagSize:])
			values = append(values, value)
		} else {
			otherFields = append(otherFields, encoded[:size]...)
		}
		encoded = encoded[size:]
	}
	return values, otherFields
}

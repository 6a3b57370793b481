package mirror

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxFieldCount fits the largest inventory. It bounds the memory to decode a message, since an
// empty element takes 2 bytes on the wire and 100 in memory.
const maxFieldCount = 4*maxSegmentCount + 2

func decodeMessage(payload []byte) (*pb.MirrorMessage, error) {
	message := new(pb.MirrorMessage)
	if fieldCount := countFields(payload, message.ProtoReflect().Descriptor()); fieldCount > maxFieldCount {
		return nil, fmt.Errorf("it has %d fields, and the limit is %d", fieldCount, maxFieldCount)
	}
	return message, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(payload, message)
}

// countFields counts nested fields too. It stops at a syntax error, which Unmarshal then reports.
func countFields(encoded []byte, descriptor protoreflect.MessageDescriptor) (fieldCount int) {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		fieldCount++
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			fieldCount += countFields(nested, field.Message())
		}
		encoded = encoded[size:]
	}
	return fieldCount
}

func decodeIncarnation(encoded []byte) (event.Incarnation, error) {
	if len(encoded) != len(event.Incarnation{}) {
		return event.Incarnation{}, fmt.Errorf("incarnation has %d bytes, expected %d", len(encoded), len(event.Incarnation{}))
	}
	return event.Incarnation(encoded), nil
}

// Package wire handles the protobuf messages for which the generated code is unsafe or too slow.
//
// Decode bounds the memory that decoding a peer's message takes. An empty element has 2 bytes on
// the wire and about 100 in memory, so a limit on bytes alone is 50 times too weak.
//
// Fields and the Append functions read and write the most frequent messages with no allocation.
// A caller of Fields must fall back to proto.Unmarshal if any input stays unread.
package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// minFieldSize is a tag and a length or a value.
const minFieldSize = 2

// Decode unmarshals encoded without its unknown fields, unless it has more than maxFieldCount
// fields, nested ones included. The schema of message must not be recursive.
func Decode(encoded []byte, message proto.Message, maxFieldCount int) error {
	if len(encoded) > minFieldSize*maxFieldCount {
		if fieldCount, err := countFields(encoded, message.ProtoReflect().Descriptor()); err != nil {
			return err
		} else if fieldCount > maxFieldCount {
			return fmt.Errorf("it has %d fields, and the limit is %d", fieldCount, maxFieldCount)
		}
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

func countFields(encoded []byte, descriptor protoreflect.MessageDescriptor) (fieldCount int, err error) {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0, protowire.ParseError(size)
		}
		fieldCount++
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			nestedCount, err := countFields(nested, field.Message())
			if err != nil {
				return 0, err
			}
			fieldCount += nestedCount
		}
		encoded = encoded[size:]
	}
	return fieldCount, nil
}

// Encode encodes a message whose strings are valid UTF-8, which cannot fail.
func Encode(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	return checkEncoding(message, encoded, err)
}

// Append is Encode at the end of buffer.
func Append(buffer []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	return checkEncoding(message, encoded, err)
}

func checkEncoding(message proto.Message, encoded []byte, err error) []byte {
	if err != nil {
		panic("wire: encode " + string(proto.MessageName(message)) + ": " + err.Error())
	}
	return encoded
}

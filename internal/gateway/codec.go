package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/gobwas/ws"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The subprotocols of the device WebSocket.
const (
	binarySubprotocol = "rollcall.v1.proto"
	jsonSubprotocol   = "rollcall.v1.json"
)

// maxNestingDepth bounds the decoders' recursion. The schema nests three messages deep.
const maxNestingDepth = 16

// codec is the encoding of one subprotocol.
type codec interface {
	// getOpCode returns the type of the WebSocket messages that carry frames.
	getOpCode() ws.OpCode
	// decodeFrame returns a frame that is valid until the next use of input. Its errors are for the device.
	decodeFrame(input *inboundFrame) (*pb.ClientFrame, error)
	// writeFrame writes frame as one WebSocket message, and returns its size.
	writeFrame(output *bytes.Buffer, frame outboundFrame) (int, error)
}

var codecs = map[string]codec{binarySubprotocol: binaryCodec{}, jsonSubprotocol: jsonCodec{}}

var errTooManyMessages = newTooLargeError("the frame has more than %d messages", maxFrameMessageCount)

// outboundFrame is a stamped Frame, or a heartbeat if sentAt is zero.
type outboundFrame struct {
	Frame
	sentAt, notBefore int64
	heartbeatInterval time.Duration
	isUnsolicited     bool
}

// listParts returns the binary form in pieces, some of which are in scratch. The fields are in ascending order,
// which the SDKs decode fastest.
func (f outboundFrame) listParts(scratch []byte) [5][]byte {
	stamp := scratch
	if f.sentAt != 0 {
		stamp = wire.AppendStamp(scratch, f.sentAt, f.notBefore)
	}
	keysHeader := stamp[len(stamp):]
	if len(f.Keys) > 0 {
		keysHeader = wire.AppendHeader(keysHeader, wire.KeysField, len(f.Keys))
	}
	flags := keysHeader[len(keysHeader):]
	if f.NeedsAcknowledgement {
		flags = wire.AppendVarint(flags, wire.AcknowledgeKeysField, 1)
	}
	flags = wire.AppendVarint(flags, wire.PaceField, uint64(f.Pace.Milliseconds()))
	flags = wire.AppendVarint(flags, wire.RedialIntervalField, uint64(f.RedialInterval.Milliseconds()))
	if f.HasShortRecords {
		flags = wire.AppendVarint(flags, wire.ShortRecordsField, 1)
	}
	flags = wire.AppendVarint(flags, wire.HeartbeatIntervalField, uint64(f.heartbeatInterval.Milliseconds()))
	if f.isUnsolicited {
		flags = wire.AppendVarint(flags, wire.UnsolicitedField, 1)
	}
	return [...][]byte{stamp, f.Messages, keysHeader, f.Keys, flags}
}

func checkFrameSize(size int) error {
	if size > limits.MaxServerFrameSize {
		return fmt.Errorf("a server frame of %d bytes exceeds the limit of %d", size, limits.MaxServerFrameSize)
	}
	return nil
}

// encodeMessage returns the Frame.Messages of one message.
func encodeMessage(message *pb.ServerMessage) []byte {
	return wire.Encode(&pb.ServerFrame{Messages: []*pb.ServerMessage{message}})
}

type binaryCodec struct{}

func (binaryCodec) getOpCode() ws.OpCode { return ws.OpBinary }

func (binaryCodec) decodeFrame(input *inboundFrame) (*pb.ClientFrame, error) {
	if frame := input.decodeInPlace(); frame != nil {
		return frame, nil
	}
	return unmarshalFrame(input.Bytes())
}

// unmarshalFrame decodes any binary frame, and keeps no reference to encoded.
func unmarshalFrame(encoded []byte) (*pb.ClientFrame, error) {
	for rest, count := encoded, 0; len(rest) > 0; {
		field, wireType, size := protowire.ConsumeTag(rest)
		if size > 0 && wireType != protowire.StartGroupType {
			rest = rest[size:]
			size = protowire.ConsumeFieldValue(field, wireType, rest)
		} else {
			size = -1
		}
		if size < 0 {
			return nil, newInvalidError("the frame is not a ClientFrame: invalid protobuf wire format")
		}
		rest = rest[size:]
		if field == wire.MessagesField {
			count++
			if count > maxFrameMessageCount {
				return nil, errTooManyMessages
			}
		}
	}
	frame := new(pb.ClientFrame)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxNestingDepth}).Unmarshal(encoded, frame); err != nil {
		return nil, newInvalidError("the frame is not a ClientFrame: %.200s", err.Error())
	}
	return frame, nil
}

func (binaryCodec) writeFrame(output *bytes.Buffer, frame outboundFrame) (int, error) {
	var scratch [48]byte
	parts, size := frame.listParts(scratch[:0]), 0
	for _, part := range parts {
		size += len(part)
	}
	if err := checkFrameSize(size); err != nil {
		return 0, err
	}
	writeHeader(output, ws.OpBinary, size)
	for _, part := range parts {
		output.Write(part)
	}
	return size, nil
}

type jsonCodec struct{}

func (jsonCodec) getOpCode() ws.OpCode { return ws.OpText }

func (jsonCodec) decodeFrame(input *inboundFrame) (*pb.ClientFrame, error) {
	encoded := input.Bytes()
	// A message is two objects, so this bounds what decoding allocates, with room for braces in strings.
	if bytes.Count(encoded, []byte("{")) > 4*maxFrameMessageCount {
		return nil, errTooManyMessages
	}
	frame := new(pb.ClientFrame)
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxNestingDepth}).Unmarshal(encoded, frame); err != nil {
		return nil, newInvalidError("the frame is not a ClientFrame in JSON: %.200s", err.Error())
	}
	if len(frame.GetMessages()) > maxFrameMessageCount {
		return nil, errTooManyMessages
	}
	return frame, nil
}

func (jsonCodec) writeFrame(output *bytes.Buffer, frame outboundFrame) (int, error) {
	parts := frame.listParts(nil)
	var decoded pb.ServerFrame
	if err := proto.Unmarshal(slices.Concat(parts[:]...), &decoded); err != nil {
		return 0, fmt.Errorf("transcode a server frame: %w", err)
	}
	encoded, err := protojson.Marshal(&decoded)
	if err != nil {
		return 0, fmt.Errorf("transcode a server frame: %w", err)
	}
	if err := checkFrameSize(len(encoded)); err != nil {
		return 0, err
	}
	writeMessage(output, ws.OpText, encoded)
	return len(encoded), nil
}

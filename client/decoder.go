package client

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// frameDecoder decodes the two most frequent server frames, confirmations and keys, without reflection
// or allocation. It leaves every other frame to proto.Unmarshal.
type frameDecoder struct {
	input bytes.Buffer

	frame         pb.ServerFrame
	stamp         pb.Stamp
	messages      [1]*pb.ServerMessage
	delta         pb.RosterDelta
	confirmations [64]pb.Confirmation
}

// frameDecoders keeps decoders out of idle connections.
var frameDecoders = sync.Pool{New: func() any { return newFrameDecoder() }}

func newFrameDecoder() *frameDecoder {
	d := new(frameDecoder)
	d.messages[0] = &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: &d.delta}}
	return d
}

// decodeFrame decodes d.input. The result is valid until the next use of d.
func (d *frameDecoder) decodeFrame() (*pb.ServerFrame, error) {
	if d.decodeInPlace() {
		return &d.frame, nil
	}
	frame := new(pb.ServerFrame)
	return frame, proto.Unmarshal(d.input.Bytes(), frame)
}

// decodeInPlace reports whether d.input has only these fields, in this order: a stamp, at most one
// delta of confirmations alone, keys and acknowledge_keys.
func (d *frameDecoder) decodeInPlace() bool {
	frame := fieldReader(d.input.Bytes())
	stamp, message := frame.readBytes(1), frame.readBytes(2)
	d.frame = pb.ServerFrame{Stamp: &d.stamp, Keys: frame.readBytes(3), AcknowledgeKeys: frame.readVarint(4) != 0}
	d.stamp.SentAtUs, d.stamp.NotBeforeUs = int64(stamp.readVarint(1)), int64(stamp.readVarint(2))
	if stamp == nil || len(stamp) > 0 || len(frame) > 0 {
		return false
	}
	if message == nil {
		return true
	}
	delta := message.readBytes(4)
	d.frame.Messages, d.delta.Confirmations = d.messages[:], d.delta.Confirmations[:0]
	for index := range d.confirmations {
		fields, decoded := delta.readBytes(3), &d.confirmations[index]
		if fields == nil {
			break
		}
		decoded.Origin, decoded.ConfirmedAtUs, decoded.LinkEpoch = uint32(fields.readVarint(1)), int64(fields.readVarint(2)), uint32(fields.readVarint(3))
		if len(fields) > 0 {
			return false
		}
		d.delta.Confirmations = append(d.delta.Confirmations, decoded)
	}
	return delta != nil && len(delta) == 0 && len(message) == 0
}

// fieldReader is the unread part of a protobuf message. A read consumes the next field only if it is
// well-formed and has the given number, which must be below 16. Otherwise it returns zero or nil.
type fieldReader []byte

func (r *fieldReader) hasTag(number protowire.Number, wireType protowire.Type) bool {
	return len(*r) > 0 && uint64((*r)[0]) == protowire.EncodeTag(number, wireType)
}

func (r *fieldReader) readVarint(number protowire.Number) uint64 {
	if r.hasTag(number, protowire.VarintType) {
		if value, size := protowire.ConsumeVarint((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return 0
}

func (r *fieldReader) readBytes(number protowire.Number) fieldReader {
	if r.hasTag(number, protowire.BytesType) {
		if value, size := protowire.ConsumeBytes((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return nil
}

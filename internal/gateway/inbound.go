package gateway

import (
	"bytes"
	"sync"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// inboundFrames keeps frame storage out of idle connections.
var inboundFrames = sync.Pool{New: func() any { return new(inboundFrame) }}

// keepAliveMessage is shared, since it has nothing to change.
var keepAliveMessage = &pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}

// inboundFrame is the bytes of one frame, and storage for the messages that nearly all frames consist of:
// key bundles, key acknowledgements and keep-alives.
type inboundFrame struct {
	bytes.Buffer
	decoded pb.ClientFrame
	stamp   pb.Stamp
	slots   []*messageSlot
}

type messageSlot struct {
	message             pb.ClientMessage
	bundleBody          pb.ClientMessage_KeyBundle
	bundle              pb.KeyBundle
	acknowledgementBody pb.ClientMessage_KeyAcknowledgement
	acknowledgement     pb.KeyAcknowledgement
}

// maxSlotCount bounds the storage that an inboundFrame retains.
const maxSlotCount = 8

// decodeInPlace returns nil if the binary frame has any other message or field. The result is valid until
// the next use of f.
func (f *inboundFrame) decodeInPlace() *pb.ClientFrame {
	fields := wire.Fields(f.Bytes())
	if !fields.ReadStamp(&f.stamp) {
		return nil
	}
	f.decoded.Stamp, f.decoded.Messages, f.slots = &f.stamp, f.decoded.Messages[:0], f.slots[:0]
	for len(fields) > 0 && len(f.slots) < maxSlotCount {
		message := wire.ExtendList(&f.slots).decodeMessage(fields.ReadBytes(wire.MessagesField))
		if message == nil {
			return nil
		}
		f.decoded.Messages = append(f.decoded.Messages, message)
	}
	if len(fields) > 0 {
		return nil
	}
	return &f.decoded
}

func (s *messageSlot) decodeMessage(fields wire.Fields) *pb.ClientMessage {
	message, body := &s.message, fields.ReadBytes(wire.KeepAliveField)
	if body != nil {
		message = keepAliveMessage
	} else if body = fields.ReadBytes(wire.KeyAcknowledgementField); body != nil {
		s.acknowledgement.KeyCount = body.ReadVarint(1)
		s.acknowledgementBody.KeyAcknowledgement, message.Body = &s.acknowledgement, &s.acknowledgementBody
	} else if body = fields.ReadBytes(wire.KeyBundleField); body != nil && decodeBundle(&body, &s.bundle) {
		s.bundleBody.KeyBundle, message.Body = &s.bundle, &s.bundleBody
	} else {
		return nil
	}
	if len(body) > 0 || len(fields) > 0 {
		return nil
	}
	return message
}

func decodeBundle(fields *wire.Fields, bundle *pb.KeyBundle) (isDecoded bool) {
	bundle.KeyIndex = fields.ReadVarint(1)
	if bundle.Recipients, isDecoded = fields.ReadPacked(2, bundle.Recipients[:0], limits.MaxCallSize); !isDecoded {
		return false
	}
	bundle.Ciphertexts, bundle.ReportId, bundle.CanDeferReport = fields.ReadBytes(3), uint32(fields.ReadVarint(4)), fields.ReadVarint(5) != 0
	bundle.BucketSizes, isDecoded = fields.ReadPacked(6, bundle.BucketSizes[:0], limits.MaxCallSize)
	bundle.EnrolmentCount, bundle.SlackMs = uint32(fields.ReadVarint(7)), uint32(fields.ReadVarint(8))
	return isDecoded
}

package keyroute

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// targetPayloadSize is the size at which another payload starts. A link of 64 kbit/s carries one in 3 s.
const targetPayloadSize = 24 << 10

// payloadBuffers lets a payload grow without garbage, so that it is allocated once.
var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// payloadBuilder packs messages into payloads. The zero value is empty.
type payloadBuilder struct {
	payloads [][]byte
	// openPayload follows payloads, and is nil while empty.
	openPayload *[]byte
	replies     replySet
}

// measureMessage returns an upper bound of what message adds to a payload, without its length prefix.
func measureMessage(message *pb.KeyRouteMessage) int {
	if IsAbbreviated(message) {
		return maxReplySize
	}
	return proto.Size(message)
}

// addMessage copies message.
func (b *payloadBuilder) addMessage(message *pb.KeyRouteMessage) {
	b.addMeasuredMessage(message, measureMessage(message))
}

// addMeasuredMessage copies message. size must be the result of measureMessage.
func (b *payloadBuilder) addMeasuredMessage(message *pb.KeyRouteMessage, size int) {
	if IsAbbreviated(message) {
		b.replies.addReply(message)
		return
	}
	if b.openPayload != nil && len(*b.openPayload)+protowire.SizeBytes(size) > targetPayloadSize {
		b.closePayload()
	}
	if b.openPayload == nil {
		b.openPayload = payloadBuffers.Get().(*[]byte)
	}
	// Only an invalid string can fail, and room IDs are valid.
	*b.openPayload, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(protowire.AppendVarint(*b.openPayload, uint64(size)), message)
}

func (b *payloadBuilder) closePayload() {
	if buffer := b.openPayload; buffer != nil {
		b.payloads = append(b.payloads, bytes.Clone(*buffer))
		*buffer, b.openPayload = (*buffer)[:0], nil
		payloadBuffers.Put(buffer)
	}
}

// takePayloads empties b.
func (b *payloadBuilder) takePayloads() (payloads [][]byte) {
	for _, merged := range b.replies.takeMessages() {
		b.addMessage(merged)
	}
	b.closePayload()
	payloads, b.payloads = b.payloads, nil
	return payloads
}

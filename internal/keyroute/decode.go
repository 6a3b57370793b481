package keyroute

import (
	"encoding/binary"
	"fmt"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxPeerMessageSize fits a bundle for every member of the largest call.
const maxPeerMessageSize = limits.MaxCallSize*(8+limits.KeyCiphertextSize) + 1024

// decodedMessages keeps the storage of targets from one payload to the next.
var decodedMessages = sync.Pool{New: func() any { return new(pb.KeyRouteMessage) }}

// DecodePayload passes each message of payload to handle, which must not retain it. An error means that the writer
// broke the protocol; the messages before the bad one have been handled.
func DecodePayload(payload []byte, handle func(*pb.KeyRouteMessage) error) error {
	message := decodedMessages.Get().(*pb.KeyRouteMessage)
	defer func() {
		message.MembershipId, message.Ciphertexts = nil, nil
		decodedMessages.Put(message)
	}()
	for len(payload) > 0 {
		encoded, size := protowire.ConsumeBytes(payload)
		if size < 0 {
			return protowire.ParseError(size)
		}
		payload = payload[size:]
		err := decodePeerMessage(encoded, message)
		if err == nil && message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_REPLIES {
			err = splitReplies(message, handle)
		} else if err == nil {
			err = handle(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ValidateTargetCount checks the members that one message lists.
func ValidateTargetCount(targetCount int) error {
	if targetCount > limits.MaxCallSize {
		return apierror.New(pb.ErrorCode_ERROR_CODE_TOO_LARGE, "the message lists %d members, and the limit is %d", targetCount, limits.MaxCallSize)
	}
	return nil
}

// decodePeerMessage reuses the storage of message, which then refers to encoded.
func decodePeerMessage(encoded []byte, message *pb.KeyRouteMessage) error {
	if len(encoded) > maxPeerMessageSize {
		return fmt.Errorf("it has %d bytes, and the limit is %d", len(encoded), maxPeerMessageSize)
	}
	if err := decodeFields(encoded, message); err != nil || message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_REPLIES {
		return err
	}
	if size := len(message.GetMembershipId()); size != len(event.MembershipID{}) {
		return fmt.Errorf("membership_id has %d bytes, expected %d", size, len(event.MembershipID{}))
	}
	switch message.GetKind() {
	case pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE:
		return ValidateBundle(message, len(message.GetTargets()))
	case pb.KeyRouteKind_KEY_ROUTE_KIND_REQUEST, pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT:
		return ValidateTargetCount(len(message.GetTargets()))
	case pb.KeyRouteKind_KEY_ROUTE_KIND_SEALED, pb.KeyRouteKind_KEY_ROUTE_KIND_RECEIPTS:
		return ValidateSealed(message)
	default:
		return fmt.Errorf("kind %d is unknown", message.GetKind())
	}
}

// decodeFields expects known fields in ascending order, and leaves all else to proto.Unmarshal.
func decodeFields(encoded []byte, message *pb.KeyRouteMessage) error {
	fields := wire.Fields(encoded)
	message.Kind = pb.KeyRouteKind(fields.ReadVarint(1))
	if roomID := fields.ReadBytes(2); string(roomID) != message.RoomId {
		message.RoomId = string(roomID)
	}
	message.MembershipId = fields.ReadBytes(3)
	targets := fields.ReadBytes(4)
	for message.Targets = message.Targets[:0]; len(targets) >= 8; targets = targets[8:] {
		message.Targets = append(message.Targets, binary.LittleEndian.Uint64(targets))
	}
	message.KeyIndex, message.Ciphertexts, message.ReportId = fields.ReadVarint(5), fields.ReadBytes(6), uint32(fields.ReadVarint(7))
	message.CanDeferReport, message.IsConditional = fields.ReadVarint(8) != 0, fields.ReadVarint(9) != 0
	var areSizesDecoded bool
	message.BucketSizes, areSizesDecoded = fields.ReadPacked(10, message.BucketSizes[:0], limits.MaxCallSize)
	message.EnrolmentCount, message.SenderPrefixes, message.KeyIndexes = uint32(fields.ReadVarint(11)), nil, nil
	message.IsForModerators = fields.ReadVarint(14) != 0
	if len(fields) == 0 && len(targets) == 0 && areSizesDecoded && utf8.ValidString(message.RoomId) {
		return nil
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

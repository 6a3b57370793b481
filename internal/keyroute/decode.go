package keyroute

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// decodePeerMessage reuses the storage of message, which then refers to encoded.
func decodePeerMessage(encoded []byte, message *pb.KeyRouteMessage) error {
	if len(encoded) > maxPeerMessageSize {
		return fmt.Errorf("it has %d bytes, and the limit is %d", len(encoded), maxPeerMessageSize)
	}
	if err := decodeFields(encoded, message); err != nil {
		return err
	}
	if size := len(message.GetMembershipId()); size != len(event.MembershipID{}) {
		return fmt.Errorf("membership_id has %d bytes, expected %d", size, len(event.MembershipID{}))
	}
	switch message.GetKind() {
	case pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE:
		return validateBundleSize(len(message.GetTargets()), len(message.GetCiphertexts()))
	case pb.KeyRouteKind_KEY_ROUTE_KIND_REQUEST, pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT:
		return validateTargetCount(len(message.GetTargets()))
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
	if len(fields) == 0 && len(targets) == 0 && utf8.ValidString(message.RoomId) {
		return nil
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

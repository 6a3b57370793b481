package keyroute

import (
	"encoding/binary"
	"fmt"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Every sender of a large call answers a join with its keys, each in a bundle of its own, most of which is a header.
// Such a reply needs only the prefix of its sender's ID. A Queue merges those for one recipient into a message of the kind
// REPLIES, and DecodePayload splits that again, so that no other code sees the kind. See journal/decisions/keys/key-replies.md.

const (
	prefixSize = 8
	// maxReplySize is a prefix, a key index and a ciphertext.
	maxReplySize = prefixSize + binary.MaxVarintLen64 + limits.KeyCiphertextSize
	// maxReplyCount keeps a message well below targetPayloadSize.
	maxReplyCount = 256
	// maxRoomIDSize is "!", a hash, ":" and a server name.
	maxRoomIDSize = 1 + 43 + 1 + limits.MaxServerNameSize
)

// canBeReply reports whether REPLIES has a field for all of message but its membership_id.
func canBeReply(message *pb.KeyRouteMessage) bool {
	return message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE && len(message.Targets) == 1 && message.ReportId == 0 && GetLayout(message).IsPlain()
}

// AbbreviateReply zeroes all but the prefix in a copy of the membership_id of message, if message can then be merged. buffer
// receives that copy. The destination must have protocol version 1.
func AbbreviateReply(message *pb.KeyRouteMessage, buffer *event.MembershipID) {
	if canBeReply(message) {
		*buffer = event.MembershipID{}
		copy(buffer[:prefixSize], message.MembershipId)
		message.MembershipId = buffer[:]
	}
}

// IsAbbreviated reports whether the membership_id of message has only its prefix.
func IsAbbreviated(message *pb.KeyRouteMessage) bool {
	type suffix = [len(event.MembershipID{}) - prefixSize]byte
	return canBeReply(message) && suffix(message.MembershipId[prefixSize:]) == suffix{}
}

type replyTarget struct {
	roomID string
	prefix uint64
}

// replySet has the REPLIES that a Queue is still extending. The zero value is empty.
type replySet struct {
	byTarget map[replyTarget]*pb.KeyRouteMessage
	// messages has the full ones too, oldest first.
	messages []*pb.KeyRouteMessage
}

// addReply copies an abbreviated bundle.
func (s *replySet) addReply(reply *pb.KeyRouteMessage) {
	target := replyTarget{reply.RoomId, reply.Targets[0]}
	merged := s.byTarget[target]
	if merged == nil || len(merged.SenderPrefixes) == maxReplyCount {
		if s.byTarget == nil {
			s.byTarget = map[replyTarget]*pb.KeyRouteMessage{}
		}
		merged = &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPLIES, RoomId: target.roomID, Targets: []uint64{target.prefix}}
		s.byTarget[target], s.messages = merged, append(s.messages, merged)
	}
	merged.SenderPrefixes, merged.KeyIndexes = append(merged.SenderPrefixes, binary.BigEndian.Uint64(reply.MembershipId)), append(merged.KeyIndexes, reply.KeyIndex)
	merged.Ciphertexts = append(merged.Ciphertexts, reply.Ciphertexts...)
}

// takeMessages empties s.
func (s *replySet) takeMessages() (messages []*pb.KeyRouteMessage) {
	messages, *s = s.messages, replySet{}
	return messages
}

// splitReplies passes each abbreviated bundle of merged to handle.
func splitReplies(merged *pb.KeyRouteMessage, handle func(*pb.KeyRouteMessage) error) error {
	count := len(merged.SenderPrefixes)
	if len(merged.Targets) != 1 || len(merged.KeyIndexes) != count || len(merged.Ciphertexts) != count*limits.KeyCiphertextSize {
		return fmt.Errorf("the replies of %d senders have %d targets, %d key indexes and %d bytes of ciphertexts, expected 1, %d and %d",
			count, len(merged.Targets), len(merged.KeyIndexes), len(merged.Ciphertexts), count, count*limits.KeyCiphertextSize)
	}
	// Each reply looks the room up, so a long ID would multiply the cost of the message.
	if len(merged.RoomId) > maxRoomIDSize {
		return fmt.Errorf("the replies have a room_id of %d bytes, and the limit is %d", len(merged.RoomId), maxRoomIDSize)
	}
	reply := &pb.KeyRouteMessage{
		Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: merged.RoomId, MembershipId: make([]byte, len(event.MembershipID{})), Targets: merged.Targets, CanDeferReport: true,
	}
	for index, prefix := range merged.SenderPrefixes {
		binary.BigEndian.PutUint64(reply.MembershipId, prefix)
		reply.KeyIndex, reply.Ciphertexts = merged.KeyIndexes[index], merged.Ciphertexts[index*limits.KeyCiphertextSize:][:limits.KeyCiphertextSize]
		if err := handle(reply); err != nil {
			return err
		}
	}
	return nil
}

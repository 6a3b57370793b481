package keyroute

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The members' sealed messages and their receipts take the routes of keys, and share no queue or bound of a link with them. They have
// a lane of lower priority, and are never held, retained or retransmitted: their senders repeat them. See journal/decisions/keys/sealed-messages.md.

// IsSealed reports whether message is a sealed message or has receipts.
func IsSealed(message *pb.KeyRouteMessage) bool {
	return message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_SEALED || message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_RECEIPTS
}

// ValidateSealed checks the sizes of a message for which IsSealed is true.
func ValidateSealed(message *pb.KeyRouteMessage) error {
	count, maxSize, sequenceCount := len(message.Targets), limits.MessageTagSize+limits.MaxMessageSize, 0
	if message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_RECEIPTS {
		maxSize, sequenceCount = limits.MessageTagSize, count
	}
	switch size := len(message.Ciphertexts); {
	case count == 0 || count > limits.MaxMessageRecipientCount:
		return fmt.Errorf("the message has %d recipients, expected 1 to %d", count, limits.MaxMessageRecipientCount)
	case size%count != 0 || size/count < limits.MessageTagSize || size/count > maxSize:
		return fmt.Errorf("ciphertexts has %d bytes, expected %d to %d for each of %d recipients", size, limits.MessageTagSize, maxSize, count)
	case len(message.KeyIndexes) != sequenceCount:
		return fmt.Errorf("key_indexes has %d elements, expected %d", len(message.KeyIndexes), sequenceCount)
	}
	return nil
}

// GetSealedTarget returns the sequence number and the ciphertext for the target at index of a valid message.
func GetSealedTarget(message *pb.KeyRouteMessage, index int) (sequence uint64, ciphertext []byte) {
	sequence, size := message.KeyIndex, len(message.Ciphertexts)/len(message.Targets)
	if len(message.KeyIndexes) > 0 {
		sequence = message.KeyIndexes[index]
	}
	return sequence, message.Ciphertexts[index*size:][:size]
}

// SelectSealedTargets returns a copy of whole for the targets at indexes. It shares only the membership ID.
func SelectSealedTargets(whole *pb.KeyRouteMessage, indexes []int) *pb.KeyRouteMessage {
	part := &pb.KeyRouteMessage{Kind: whole.Kind, RoomId: whole.RoomId, MembershipId: whole.MembershipId, KeyIndex: whole.KeyIndex, IsForModerators: whole.IsForModerators}
	for _, index := range indexes {
		sequence, ciphertext := GetSealedTarget(whole, index)
		part.Targets, part.Ciphertexts = append(part.Targets, whole.Targets[index]), append(part.Ciphertexts, ciphertext...)
		if len(whole.KeyIndexes) > 0 {
			part.KeyIndexes = append(part.KeyIndexes, sequence)
		}
	}
	return part
}

// routeSealed gives each part of whole to the node that has its recipients' connections. It needs the mutex.
func (s *shard) routeSealed(routing *pass, source *peer, whole *pb.KeyRouteMessage) {
	s.groups = s.groups[:0]
	for index, prefix := range whole.Targets {
		if best := selectClaim(s.claims[whole.RoomId][prefix]); best.isConnected() {
			s.groups = addToGroup(s.groups, destination{node: best.node}, index)
		}
	}
	for _, group := range s.groups {
		routing.addMessage(group.node, source, SelectSealedTargets(whole, group.indexes), nil)
	}
}

// SendSealed is SendPayload for a payload of sealed messages.
func (r *Router) SendSealed(serverName string, payload []byte) {
	destination := r.ensurePeer(serverName)
	if serverName == r.options.ServerName {
		_ = r.receivePayload(destination, payload, r.options.Clock.Now(), nil) // The edge has encoded it.
	} else if hasLink := destination.sendSealed(payload); !hasLink {
		if leader := r.findLeaderOutlet(); leader != nil {
			leader.send(&pb.KeyEnvelope{DestinationName: serverName, Payload: payload, IsSealed: true})
		}
	}
}

func (p *peer) sendSealed(payload []byte) (hasLink bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range [...]*PeerLink{p.dialed, p.core} {
		if link != nil {
			link.sendSealed(payload)
			return true
		}
	}
	return false
}

// HandleSealed routes a message of the lane of sealed messages. An error means that the peer broke the protocol.
func (l *PeerLink) HandleSealed(payload []byte, writtenAt clock.Time) error {
	return l.peer.router.receivePayload(l.peer, payload, writtenAt, nil)
}

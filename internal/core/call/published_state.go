package call

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PublishedState is what the edges are told of a room's resolved state.
type PublishedState struct {
	moderators  *pb.Moderators
	description *pb.RoomDescription
	digest      uint64
}

// NewPublishedState takes the results of Graph.ListModerators and Graph.DescribeRoom.
func NewPublishedState(roomID string, moderatorIDs []string, description *pb.RoomDescription) *PublishedState {
	state := &PublishedState{moderators: &pb.Moderators{UserIds: moderatorIDs}, description: description}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(&pb.RoomUpdate{RoomId: roomID, Moderators: state.moderators, Description: description})
	if hash := sha256.Sum256(encoded); err == nil { // Zero matches no edge.
		state.digest = binary.BigEndian.Uint64(hash[:])
	}
	return state
}

func (s *PublishedState) copyTo(update *pb.RoomUpdate) {
	update.Moderators, update.Description, update.StateDigest = s.moderators, s.description, s.digest
}

// SetState gives a room that has not been published its present state.
func (r *Room) SetState(state *PublishedState) { r.publishedState, r.HasPublishedState = state, true }

func (r *Room) describeState() *PublishedState {
	if r.HasPublishedState {
		return r.publishedState
	}
	return NewPublishedState(r.ID, r.state.GetGraph().ListModerators(), r.state.GetGraph().DescribeRoom())
}

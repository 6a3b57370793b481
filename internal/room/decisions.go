package room

import (
	"encoding/binary"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MemberEvent is the event that gives a user a membership in the resolved state.
type MemberEvent struct {
	ID             event.ID
	Membership     pb.RoomMembership
	Sender, Reason string
}

// GetMemberEvent returns the event that sets the membership of userID, or the zero value if there is none.
func (g *Graph) GetMemberEvent(userID string) MemberEvent {
	index := g.findCurrent(userID)
	if index == noNode {
		return MemberEvent{}
	}
	current := *g.nodes.At(index)
	return MemberEvent{ID: current.id, Membership: current.getMembership(), Sender: g.copyKeyName(current.sender), Reason: g.readText(index)}
}

// GetCallEndDigest returns a value that changes whenever a moderator ends the call for everyone. It depends
// only on the resolved state.
func (g *Graph) GetCallEndDigest() uint64 { return g.callEndDigest }

// toggleCallEnd updates callEndDigest when an event of kindCallRemoval enters or leaves the resolved state.
func (g *Graph) toggleCallEnd(index nodeIndex) {
	if g.readRemovedUser(index) == "" {
		g.callEndDigest ^= binary.BigEndian.Uint64(g.nodes.At(index).id[:])
	}
}

// ListRemovedPrefixes returns the membership prefixes of the removal of userID by sender that the resolved state has, in the
// order of its event.
func (g *Graph) ListRemovedPrefixes(sender, userID string) []uint64 {
	return g.readRemovedPrefixes(g.findCurrent(formatRemovalKey(sender, userID)))
}

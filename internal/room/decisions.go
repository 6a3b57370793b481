package room

import (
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
	return g.describeMemberEvent(g.findCurrent(userID))
}

// GetRemovalEvent is GetMemberEvent, but returns the ban in place of an unban, which removes nobody.
func (g *Graph) GetRemovalEvent(userID string) MemberEvent {
	index := g.findCurrent(userID)
	if current := *g.nodes.At(index); g.isUnban(&current) {
		index = current.auth[authTarget]
	}
	return g.describeMemberEvent(index)
}

func (g *Graph) describeMemberEvent(index nodeIndex) MemberEvent {
	if index == noNode {
		return MemberEvent{}
	}
	current := *g.nodes.At(index)
	return MemberEvent{ID: current.id, Membership: current.getMembership(), Sender: g.copyKeyName(current.sender), Reason: g.readText(index)}
}

// getRemovalKey returns the state key of the removals of userID by sender, which has no event if there are none.
func (g *Graph) getRemovalKey(sender keyIndex, userID string) stateKey {
	return *g.keys.At(g.findKey(formatRemovalKey(g.copyKeyName(sender), userID)))
}

// ListRemovedPrefixes returns the membership prefixes of the removal of userID by sender that the resolved state has, in the
// order of its event.
func (g *Graph) ListRemovedPrefixes(sender, userID string) []uint64 {
	return g.readRemovedPrefixes(g.findCurrent(formatRemovalKey(sender, userID)))
}

// ListRevokedPrefixes returns the membership prefixes of each sender's latest removal of userID, if the resolved state lacks it.
func (g *Graph) ListRevokedPrefixes(userID string) (prefixes []uint64) {
	for _, sender := range g.removalSenders {
		if key := g.getRemovalKey(sender, userID); key.latest != key.current {
			prefixes = append(prefixes, g.readRemovedPrefixes(key.latest)...)
		}
	}
	return prefixes
}

package room

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// HasTakenEffect reports whether the resolved state has the event id, or a member event that was written to replace
// it, directly or through others. A kick or ban also counts if it has lost, as long as its sender may ban its target: it
// can lose together with the invite or unban that replaced it. A removal from the call counts unless it is revoked.
func (g *Graph) HasTakenEffect(id event.ID) bool {
	index, isPresent := g.findNode(id)
	return isPresent && (g.hasTakenEffect(index) || g.isAuthorizedExclusion(index) || g.nodes.At(index).kind == kindCallRemoval && g.isKeptRemoval(index))
}

func (g *Graph) isAuthorizedExclusion(index nodeIndex) bool {
	source := *g.nodes.At(index)
	return source.kind == kindMember && g.canRevoke(index) &&
		g.Authorize(event.NewMemberBody(g.copyKeyName(source.sender), g.copyKeyName(source.key), pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")) == nil
}

func (g *Graph) hasTakenEffect(index nodeIndex) bool {
	source := *g.nodes.At(index)
	current := g.keys.At(source.key).current
	for source.kind == kindMember && current > index {
		current = g.nodes.At(current).auth[authTarget]
	}
	return current == index
}

// HasDroppedJoin reports whether the last event of userID is a join that has lost, and no ban or kick has replaced it.
func (g *Graph) HasDroppedJoin(userID string) bool {
	key := *g.keys.At(g.findKey(userID))
	current := g.nodes.At(key.current)
	return current.getMembership() != membershipJoin && !g.canRevoke(key.current) && g.nodes.At(key.latest).getMembership() == membershipJoin
}

// FindLastJoin returns the last join of userID, or the zero ID. For a joined user it ignores those after the present one.
func (g *Graph) FindLastJoin(userID string) event.ID {
	key := *g.keys.At(g.findKey(userID))
	index := key.latest
	if g.nodes.At(key.current).getMembership() == membershipJoin {
		index = key.current
	}
	for index != noNode && g.nodes.At(index).getMembership() != membershipJoin {
		g.countStep()
		index = g.nodes.At(index).previousOfKey
	}
	if index == noNode {
		return event.ID{}
	}
	return g.nodes.At(index).id
}

package room

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// FindEndedInvite returns the invite that the present member event of userID has replaced, if that event is no invite itself.
func FindEndedInvite(g *Graph, userID string) (invite MemberEvent, isFound bool) {
	index := g.findCurrent(userID)
	if index == noNode || g.nodes.At(index).getMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
		return MemberEvent{}, false
	}
	invite = g.describeMemberEvent(g.nodes.At(index).auth[authTarget])
	return invite, invite.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
}

// isLocalInvite reports whether the event at index, which may be noNode, is an invite by a user of the local server.
func isLocalInvite(g *Graph, index nodeIndex) bool {
	invite := *g.nodes.At(index)
	return invite.getMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE && event.GetServerName(g.copyKeyName(invite.sender)) == g.LocalServer
}

package room

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// FindEndedInvite returns the invite that the present member event of userID has replaced, if that event is no invite itself.
func FindEndedInvite(g *Graph, userID string) (invite MemberEvent, isFound bool) {
	index := g.findCurrent(userID)
	if index == noNode || g.nodes.At(index).getMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
		return MemberEvent{}, false
	}
	invite = g.describeMemberEvent(g.nodes.At(index).auth[authTarget])
	return invite, invite.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
}

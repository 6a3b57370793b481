package room

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MaxInviteSearchLength bounds the member events of one user that FindEndedInvites reads.
const MaxInviteSearchLength = 32

// FindEndedInvites returns the latest invite of userID that this user has accepted or declined, which is zero if there is none. It also
// returns, latest first, those by other servers that are neither answered nor current: they were withdrawn, replaced or revoked.
func FindEndedInvites(g *Graph, userID string) (answered MemberEvent, withdrawn []MemberEvent) {
	userKey := g.findKey(userID)
	key := *g.keys.At(userKey)
	var answeredIndexes []nodeIndex
	for index, count := key.latest, 0; index != noNode && count < MaxInviteSearchLength; index, count = g.nodes.At(index).previousOfKey, count+1 {
		switch member := *g.nodes.At(index); {
		case member.sender == userKey:
			answeredIndexes = append(answeredIndexes, member.auth[authTarget])
		case member.getMembership() != membershipInvite || index == key.current:
		case slices.Contains(answeredIndexes, index):
			answered = cmp.Or(answered, g.describeMemberEvent(index))
		case !isLocalInvite(g, index):
			withdrawn = append(withdrawn, g.describeMemberEvent(index))
		}
	}
	return answered, withdrawn
}

// FindRevokedInvitee returns the target of the event id if that is an accepted invite outside the resolved state, and otherwise "".
func FindRevokedInvitee(g *Graph, id event.ID) string {
	index, isFound := g.findNode(id)
	if !isFound {
		return ""
	}
	if invite := *g.nodes.At(index); invite.getMembership() == membershipInvite && g.keys.At(invite.key).current != index {
		return g.copyKeyName(invite.key)
	}
	return ""
}

// isLocalInvite reports whether the event at index, which may be noNode, is an invite by a user of the local server.
func isLocalInvite(g *Graph, index nodeIndex) bool {
	invite := *g.nodes.At(index)
	return invite.getMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE && event.GetServerName(g.copyKeyName(invite.sender)) == g.LocalServer
}

package room

import (
	"cmp"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PendingState overlays the resolved state with authorised events that are not in the graph yet. Its zero
// value is empty. It shares memory with those events.
type PendingState struct {
	powerLevels *pb.PowerLevels
	joinRule    pb.JoinRule
	memberships map[string]pb.RoomMembership
}

// AuthorizePending reports whether the resolved state permits body, by itself or under pending. Only in the
// second case is body added to pending, or an invite could replace a pending join.
func (g *Graph) AuthorizePending(pending *PendingState, body *pb.Event) bool {
	checked := describeBody(body)
	if g.nodes.Len() == 0 || checked.kind == kindCreate {
		return false
	}
	resolved := authState{
		powerLevels: g.selectPowerLevels(g.keys.At(powerLevelsKey).current, &checked), joinRule: g.GetJoinRule(),
		senderMembership: g.GetMembership(checked.sender), targetMembership: g.GetMembership(checked.keyName),
	}
	overlaid := authState{
		powerLevels:      powerLevels{creator: g.creator, content: cmp.Or(pending.powerLevels, resolved.content)},
		joinRule:         cmp.Or(pending.joinRule, resolved.joinRule),
		senderMembership: cmp.Or(pending.memberships[checked.sender], resolved.senderMembership),
		targetMembership: cmp.Or(pending.memberships[checked.keyName], resolved.targetMembership),
	}
	// The sender's join may not be in memory. Assuming it grants nothing, since its origin could sign one.
	if sender := checked.sender; sender != checked.keyName && overlaid.checkJoin(&action{sender: sender, keyName: sender}) == nil {
		overlaid.senderMembership = membershipJoin
	}
	if overlaid.checkAction(&checked) != nil {
		return overlaid != resolved && resolved.checkAction(&checked) == nil
	}
	switch checked.kind {
	case kindPowerLevels:
		pending.powerLevels = checked.content.(*pb.PowerLevels)
	case kindJoinRules:
		pending.joinRule = checked.content.(pb.JoinRule)
	case kindMember:
		if pending.memberships == nil {
			pending.memberships = make(map[string]pb.RoomMembership)
		}
		pending.memberships[checked.keyName] = checked.membership
	}
	return true
}

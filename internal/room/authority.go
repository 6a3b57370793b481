package room

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// AuthRoleCount is the number of an event's auth events: the power levels, the join rules, and the
	// memberships of its sender and of its target, in that order.
	AuthRoleCount = len(authEvents{})
	// ExclusionRoleCount omits the target, whose membership PermitsExclusion does not read.
	ExclusionRoleCount = authTarget
)

// Authority has, by role, the events that replace those of the resolved state. An element may be nil.
type Authority [AuthRoleCount]*pb.Event

// ListAuthEvents returns the IDs of the auth events of listed by role, and nil for a role that its rules do not
// read. If the graph lacks listed, they are those of the resolved state.
func (g *Graph) ListAuthEvents(listed *event.Event) [][]byte {
	described := describeBody(listed.Body)
	var auth authEvents
	if index, isPresent := g.findNode(listed.ID); isPresent {
		auth = g.nodes.At(index).auth
	} else {
		auth, _ = g.authorizeAt(&described, nil, g.current)
	}
	if described.sender == g.creator || described.sender == described.keyName {
		auth[authPowerLevels] = noNode
	}
	ids := make([][]byte, AuthRoleCount)
	for role, index := range auth {
		if id := g.nodes.At(index).id; index != noNode {
			ids[role] = id[:]
		}
	}
	return ids
}

// PermitsEvent reports whether the auth rules permit body in the resolved state, as changed by authority. It
// ignores an element of authority that has another state key than its role.
func (g *Graph) PermitsEvent(body *pb.Event, authority Authority) bool {
	checked := describeBody(body)
	return g.nodes.Len() > 0 && checked.kind != kindCreate && g.overlayState(&checked, authority).checkAction(&checked) == nil
}

// PermitsExclusion is PermitsEvent for the effect of a ban, kick or removal on the call. An unban counts as a kick.
func (g *Graph) PermitsExclusion(body *pb.Event, authority Authority) bool {
	if g.nodes.Len() == 0 {
		return false
	}
	checked := describeBody(body)
	state := g.overlayState(&checked, authority)
	state.targetMembership = membershipNone
	return state.checkAction(&checked) == nil
}

func (g *Graph) overlayState(checked *action, authority Authority) *authState {
	state := &authState{
		powerLevels: g.selectPowerLevels(g.keys.At(powerLevelsKey).current, checked), joinRule: g.GetJoinRule(),
		senderMembership: g.GetMembership(checked.sender), targetMembership: g.GetMembership(checked.keyName),
	}
	if levels := authority[authPowerLevels].GetPowerLevels(); levels != nil {
		state.content = levels
	}
	if rules := authority[authJoinRules].GetJoinRules(); rules != nil {
		state.joinRule = rules.JoinRule
	}
	if member := authority[authSender].GetMember(); member != nil && member.UserId == checked.sender {
		state.senderMembership = member.Membership
	}
	if member := authority[authTarget].GetMember(); member != nil && member.UserId == checked.keyName {
		state.targetMembership = member.Membership
	}
	return state
}

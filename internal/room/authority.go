package room

import (
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An event is unattached while it waits to be added to the graph, for example because a parent is missing. These
// are the roles in which other events can authorise it.
const (
	// RolePromotion raises the level of the event's sender.
	RolePromotion = iota
	RoleJoinRules
	RoleSenderMembership
	// RoleTargetMembership is the membership of the event's target. PermitsExclusion does not read it.
	RoleTargetMembership
	// RoleDemotion lowers the level of the event's target.
	RoleDemotion
	AuthRoleCount
)

// Authority lists, by role, unattached events that are applied on top of the resolved state to authorise another
// unattached event, such as the join and the promotion of a ban's sender. An element may be nil.
//
// Each has only the effect that its signed intent states. Power levels raise or lower the level of the one user
// that their intent names, and a LEAVE ends a ban only with INTENT_UNBAN.
//
// An element can grant a permission but never remove one. Otherwise servers could disagree: the replay of a proof
// stops at the first subset of the elements that permits an event, and that subset depends on what the server has
// replayed before.
type Authority [AuthRoleCount]*pb.Event

// ListAuthEvents returns, by role, the IDs of the events that authorise listed, with nil for a role that it does
// not need. If the graph lacks listed, they come from the resolved state. It may evict pages from the cache.
func (g *Graph) ListAuthEvents(listed *event.Event) [][]byte {
	described := describeBody(listed.Body)
	var auth authEvents
	var isVersion3 bool
	if index, isPresent := g.findNode(listed.ID); isPresent {
		auth, isVersion3 = g.nodes.At(index).auth, index != noNode && g.followsVersion3(g.appendNodeParents(nil, index))
	} else {
		auth, isVersion3 = g.findAuthEvents(&described, g.current), g.isVersion3(g.current)
	}
	named := [AuthRoleCount]nodeIndex{RoleSenderMembership: auth[authSender], RoleTargetMembership: auth[authTarget]}
	if described.membership == membershipJoin && (g.readJoinRule(auth[authJoinRules]) == pb.JoinRule_JOIN_RULE_PUBLIC || Attendance{g}.isKeptBy(auth[authJoinRules], described.sender)) {
		named[RoleJoinRules] = auth[authJoinRules]
	}
	if sender, levels := described.sender, auth[authPowerLevels]; sender != described.keyName {
		named[RolePromotion] = g.findPromotion(levels, sender)
		if target := described.getSubject(); target != sender && needsRank(listed.Body) {
			named[RoleDemotion] = g.findDemotion(described.selectTargetLevels(auth, isVersion3), target, g.readUserLevel(levels, sender))
		}
	}
	ids := make([][]byte, AuthRoleCount)
	for role, index := range named {
		if id := g.nodes.At(index).id; index != noNode {
			ids[role] = id[:]
		}
	}
	return ids
}

// needsRank reports whether body is permitted only if its sender has a higher power level than its target.
func needsRank(body *pb.Event) bool {
	return body.GetMember().GetMembership() >= membershipLeave || body.GetCallRemoval().GetUserId() != "" || body.Intent == pb.Intent_INTENT_DEMOTE
}

// PermitsEvent reports whether the auth rules permit the stated effect of body in the resolved state, as changed
// by authority. It ignores an element of authority that does not state the effect of its role.
func (g *Graph) PermitsEvent(body *pb.Event, authority Authority) bool {
	checked := describeBody(body)
	if g.nodes.Len() == 0 || checked.kind == kindCreate || g.CheckVersion() != nil || checked.lacksLeaveIntent() || (Retirements{g}).checkSigningKey(&checked, g.current) != nil {
		return false
	}
	state := g.overlayState(&checked, authority)
	if checked.membership == membershipLeave && state.targetMembership == membershipBan && body.Intent != pb.Intent_INTENT_UNBAN {
		return false
	}
	if checked.kind == kindPowerLevels {
		next := powerLevels{content: proto.CloneOf(state.content)}
		next.setUserLevel(checked.intentUserID, getIntendedLevel(body))
		checked.content = next.content
	}
	return state.checkAction(&checked) == nil
}

// PermitsExclusion is like PermitsEvent for a ban, kick or removal, but checks only whether it may exclude its
// target from the call.
func (g *Graph) PermitsExclusion(body *pb.Event, authority Authority) bool {
	checked := describeBody(body)
	if g.nodes.Len() == 0 || g.CheckVersion() != nil || checked.lacksLeaveIntent() || (Retirements{g}).checkSigningKey(&checked, g.current) != nil {
		return false
	}
	state := g.overlayState(&checked, authority)
	state.targetMembership = membershipNone
	return state.checkAction(&checked) == nil
}

// readCurrentLevels returns the part of the resolved power levels that the auth rules read for checked.
func (g *Graph) readCurrentLevels(checked *action) powerLevels {
	sender, subject := checked.sender, checked.getSubject()
	if g.isVersion3(g.current) {
		return g.combineLevels(g.findLevelEvent(g.current, sender), sender, g.findLevelEvent(g.current, subject), subject)
	}
	return powerLevels{creator: g.creator, content: g.readPartialLevels(g.keys.At(powerLevelsKey).current, sender, subject)}
}

func (g *Graph) overlayState(checked *action, authority Authority) *authState {
	for role, granted := range authority {
		if granted != nil && (Retirements{g}).IsRetired(event.GetServerName(granted.Sender), granted.KeyId) {
			authority[role] = nil
		}
	}
	sender, subject := checked.sender, checked.getSubject()
	state := &authState{
		powerLevels: g.readCurrentLevels(checked),
		joinRule:    g.GetJoinRule(), senderMembership: g.GetMembership(sender), targetMembership: g.GetMembership(checked.keyName),
	}
	if promotion := authority[RolePromotion]; hasLevelIntent(promotion, pb.Intent_INTENT_PROMOTE, sender) && getIntendedLevel(promotion) > state.getUserLevel(sender) {
		state.setUserLevel(sender, getIntendedLevel(promotion))
	}
	if demotion := authority[RoleDemotion]; subject != sender && hasLevelIntent(demotion, pb.Intent_INTENT_DEMOTE, subject) &&
		getIntendedLevel(demotion) < min(state.getUserLevel(subject), state.getUserLevel(sender)) {
		state.setUserLevel(subject, getIntendedLevel(demotion))
	}
	if rules := authority[RoleJoinRules].GetJoinRules(); rules.GetJoinRule() == pb.JoinRule_JOIN_RULE_PUBLIC {
		state.joinRule = rules.JoinRule
	} else if checked.membership == membershipJoin {
		state.isKeptByLock = listsAttendee(rules, sender) || Attendance{g}.isKeptBy(g.keys.At(joinRulesKey).current, sender)
	}
	if member := authority[RoleSenderMembership].GetMember(); member != nil && member.UserId == sender {
		state.senderMembership = selectMembership(senderMembershipRanks, state.senderMembership, member.Membership)
	}
	if member := authority[RoleTargetMembership].GetMember(); member != nil && member.UserId == checked.keyName {
		state.targetMembership = selectMembership(targetMembershipRanks, state.targetMembership, member.Membership)
	}
	return state
}

// These ranks order memberships by what they permit: a membership permits every event that one of a lower rank
// permits. A user without a membership has rank 0.
var (
	senderMembershipRanks = map[pb.RoomMembership]int{membershipBan: -1, membershipInvite: 1, membershipJoin: 2}
	targetMembershipRanks = map[pb.RoomMembership]int{membershipBan: -2, membershipJoin: -1}
)

// selectMembership returns the membership with the higher rank.
func selectMembership(ranks map[pb.RoomMembership]int, resolved, unattached pb.RoomMembership) pb.RoomMembership {
	if ranks[unattached] > ranks[resolved] {
		return unattached
	}
	return resolved
}

// hasLevelIntent reports whether body is a power levels event with intent for userID. body may be nil.
func hasLevelIntent(body *pb.Event, intent pb.Intent, userID string) bool {
	return body.GetPowerLevels() != nil && body.Intent == intent && string(body.IntentUserId) == userID
}

// getIntendedLevel returns the level that the power levels in body give to the user of its intent.
func getIntendedLevel(body *pb.Event) int64 {
	return powerLevels{content: body.GetPowerLevels()}.getStatedLevel(string(body.IntentUserId))
}

package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Endings finds the events that end a membership, floor, admission or link which was issued at the control parents ParentIDs.
//
// Invariant: an ending event counts unless it precedes ParentIDs, whatever has replaced it in the resolved state. So no promotion, unban
// or change of a setting restores a right. Only FindBindingRemoval accepts a room below version 4.
type Endings struct {
	Graph     *Graph
	ParentIDs [][]byte
	// WasApplied is nil, or reports whether a revoked event has ended the right on this server before its revocation.
	WasApplied func(event.ID) bool
}

// IsAppliedEnding reports whether the event id is in effect, and is of a kind that can end an admission.
func IsAppliedEnding(g *Graph, id event.ID) bool {
	index, isFound := g.findNode(id)
	if !isFound {
		return false
	}
	source := *g.nodes.At(index)
	if source.kind == kindMember && (Endings{Graph: g}).isExit(index) {
		userID := g.copyKeyName(source.key)
		return (event.IsServerUserID(userID) || g.WasModerator(userID)) && g.hasTakenEffect(index)
	}
	return (source.kind == kindSetting || source.kind == kindPowerLevels) && g.hasTakenEffect(index)
}

// GetPowerEventCount returns the number of accepted events that can end a right or a membership. One that is revoked on arrival causes
// no Change.
func GetPowerEventCount(g *Graph) int { return g.powerEventCount }

// hasEvent reports whether isMatch holds for an accepted event of keyName that does not precede ParentIDs.
func (e Endings) hasEvent(keyName string, isMatch func(nodeIndex) bool) bool {
	g := e.Graph
	index := g.keys.At(g.findKey(keyName)).latest
	if index == noNode {
		return false
	}
	for parents := g.findNodes(e.ParentIDs); index != noNode; index = g.lineages.At(index).previousOfKey {
		g.countStep()
		if !slices.ContainsFunc(parents, func(parent nodeIndex) bool { return g.descendsFrom(parent, index) }) && isMatch(index) {
			return true
		}
	}
	return false
}

// hasKeptEvent omits the revoked events that were never applied, so that a demoted moderator who is cut off ends no admission and no link.
func (e Endings) hasKeptEvent(keyName string, isMatch func(nodeIndex) bool) bool {
	return e.hasEvent(keyName, func(index nodeIndex) bool {
		return isMatch(index) && (!e.Graph.isDroppedAtHeads(index) || e.WasApplied != nil && e.WasApplied(e.Graph.nodes.At(index).id))
	})
}

// HasExit reports whether userID has left the room, or was kicked or banned.
func (e Endings) HasExit(userID string) bool { return e.hasKeptEvent(userID, e.isExit) }

// HasLostAuthority reports whether the moderator userID has an exit or a demotion below ModeratorLevel.
func (e Endings) HasLostAuthority(userID string) bool {
	return e.hasAuthorityLoss(userID, func(nodeIndex) bool { return true })
}

// HasLostAuthorityBehindLock is HasLostAuthority for the events at which the room is not public.
func (e Endings) HasLostAuthorityBehindLock(userID string) bool {
	g := e.Graph
	return e.hasAuthorityLoss(userID, func(index nodeIndex) bool {
		return g.readJoinRule(g.lookup(g.nodes.At(index).state, joinRulesKey)) != pb.JoinRule_JOIN_RULE_PUBLIC
	})
}

func (e Endings) hasAuthorityLoss(userID string, isRelevant func(nodeIndex) bool) bool {
	g := e.Graph
	return e.hasKeptEvent(userID, func(index nodeIndex) bool { return e.isExit(index) && isRelevant(index) }) ||
		e.hasKeptEvent(formatLevelKey(userID), func(index nodeIndex) bool {
			return g.readUserLevel(index, userID) < ModeratorLevel && isRelevant(index)
		})
}

// HasGuestRefusal reports whether guest_rule was set to refused.
func (e Endings) HasGuestRefusal() bool {
	return e.hasKeptEvent(formatSettingKey(GuestRule.Name), func(index nodeIndex) bool {
		return GuestRule.getNumber(Settings{e.Graph}.readSetting(index)) == GuestsAreRefused
	})
}

// HasClosing reports whether a change of join_call_level, or of the level of userID, has closed the call to userID.
func (e Endings) HasClosing(userID string) bool {
	isClosing := func(index nodeIndex) bool { return e.isClosedAt(index, userID) }
	return e.hasKeptEvent(formatSettingKey(JoinCallLevel.Name), isClosing) || e.hasKeptEvent(formatLevelKey(userID), isClosing)
}

// HasLostGrants reports whether the moderator userID has a ban or a demotion below ModeratorLevel. A revoked one counts too, unless it is
// backdated, since other servers have ended the floor by it.
func (e Endings) HasLostGrants(userID string) bool {
	g := e.Graph
	isInEffect := func(index nodeIndex) bool { return !e.isBackdated(index) || !g.isDroppedAtHeads(index) }
	return e.hasEvent(userID, func(index nodeIndex) bool {
		return g.nodes.At(index).getMembership() == membershipBan && isInEffect(index)
	}) ||
		e.hasEvent(formatLevelKey(userID), func(index nodeIndex) bool {
			// A later promotion shows a loss of the level that had no event of its own: the earlier promotion was revoked.
			change, isChange := g.findOwnLevelChange(index)
			return isChange && (change.nextLevel < ModeratorLevel || change.previousLevel < ModeratorLevel && e.followsParents(index)) && isInEffect(index)
		})
}

// isBackdated reports whether the sender of the event at index has a lower level, an exit or a retired key at a parent that the event
// does not follow.
func (e Endings) isBackdated(index nodeIndex) bool {
	g := e.Graph
	source := *g.nodes.At(index)
	senderID := g.copyKeyName(source.sender)
	return slices.ContainsFunc(g.findNodes(e.ParentIDs), func(parent nodeIndex) bool {
		if g.descendsFrom(index, parent) {
			return false
		}
		state := g.nodes.At(parent).state
		return g.readUserLevel(g.findLevelEvent(state, senderID), senderID) < g.readSenderLevel(&source) || e.isExit(g.lookup(state, source.sender)) ||
			slices.ContainsFunc(g.retirements, func(retirement nodeIndex) bool {
				return g.descendsFrom(parent, retirement) && !g.descendsFrom(index, retirement)
			})
	})
}

func (e Endings) isExit(index nodeIndex) bool {
	return e.Graph.nodes.At(index).getMembership() >= membershipLeave
}

// isClosedAt reports whether the level of userID is below join_call_level in the state after the event at index.
func (e Endings) isClosedAt(index nodeIndex, userID string) bool {
	g := e.Graph
	state := g.nodes.At(index).state
	setting := g.lookup(state, g.findKey(formatSettingKey(JoinCallLevel.Name)))
	return setting != noNode && g.readUserLevel(g.findLevelEvent(state, userID), userID) < JoinCallLevel.getNumber(Settings{g}.readSetting(setting))
}

// followsParents reports whether the event at index descends from each of ParentIDs. It is false if the graph lacks one.
func (e Endings) followsParents(index nodeIndex) bool {
	g := e.Graph
	found := g.findNodes(e.ParentIDs)
	return len(found) == len(e.ParentIDs) && !slices.ContainsFunc(found, func(ancestor nodeIndex) bool { return ancestor != noNode && !g.descendsFrom(index, ancestor) })
}

// BindingRemoval is the result of FindBindingRemoval.
type BindingRemoval struct {
	// Reason is UNSPECIFIED if there is none.
	Reason pb.LeaveReason
	graph  *Graph
	// indexes has the removals that bind the membership.
	indexes []nodeIndex
}

// IsRevoked reports whether the resolution drops each removal that binds the membership.
func (b BindingRemoval) IsRevoked() bool {
	return !slices.ContainsFunc(b.indexes, func(index nodeIndex) bool { return !b.graph.isDroppedAtHeads(index) })
}

// FindBindingRemoval returns the accepted removals, revoked or not, that name the membership id of userID and descend from ParentIDs,
// which are those of its join. Their target is userID, its server user or everyone.
//
// Invariant: the result depends only on a removal and its ancestors, so no further event undoes it. A backdated removal cannot descend
// from the parents of a join that follows its sender's demotion.
func (e Endings) FindBindingRemoval(userID string, id event.MembershipID) (found BindingRemoval) {
	g := e.Graph
	if g.GetVersion() < event.RoomVersion3 {
		return found
	}
	for _, value := range g.acceptedRemovals.listUsers(id.GetPrefix()) {
		index, reason := nodeIndex(value), pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
		switch targetID := g.readRemovedUser(index); {
		case targetID != "" && targetID != userID && targetID != GetServerUserID(userID), !e.followsParents(index):
			continue
		case targetID == userID:
			reason = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
		case targetID == "" || e.isClosedAt(index, userID):
			reason = pb.LeaveReason_LEAVE_REASON_CALL_ENDED
		}
		found = BindingRemoval{Reason: reason, graph: g, indexes: append(found.indexes, index)}
	}
	return found
}

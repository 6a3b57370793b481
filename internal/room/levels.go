package room

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// In version 3, power levels set only the level of the user that their intent names, and a state has the last such
// event of each user. The other entries of their content only repeat the levels at their parents.

// findLevelEvent returns the event that sets the level of userID in a state of version 3, or noNode.
func (g *Graph) findLevelEvent(state stateSet, userID string) nodeIndex {
	if userID == "" {
		return noNode
	}
	return g.findKeyEvent(state, g.findKey(formatLevelKey(userID)))
}

// collectPowerLevels returns the level of every user in a state of version 3.
func (g *Graph) collectPowerLevels(state stateSet) *pb.PowerLevels {
	levels := powerLevels{content: &pb.PowerLevels{}}
	for _, key := range g.levelKeys {
		if index := g.findKeyEvent(state, key); index != noNode {
			g.copyLevel(&levels, index, strings.TrimPrefix(g.copyKeyName(key), formatLevelKey("")))
		}
	}
	return levels.content
}

// combineLevels returns power levels with only the levels of sender and target, read from the given events.
func (g *Graph) combineLevels(senderEvent nodeIndex, sender string, targetEvent nodeIndex, target string) powerLevels {
	levels := powerLevels{creator: g.creator, content: &pb.PowerLevels{}}
	g.copyLevel(&levels, senderEvent, sender)
	g.copyLevel(&levels, targetEvent, target)
	return levels
}

// copyLevel lists in levels the level that the event at index states for userID, unless that is 0. It always lists the creator.
func (g *Graph) copyLevel(levels *powerLevels, index nodeIndex, userID string) {
	if level := g.readUserLevel(index, userID); level != 0 || userID == g.creator {
		levels.setUserLevel(userID, level)
	}
}

// selectLevelUser returns the user whose level accepted power levels set, or "". Repeating the present level counts,
// so that it defeats a concurrent promotion, but only if the sender could have changed that level.
func (g *Graph) selectLevelUser(added *action, auth authEvents, isVersion3 bool) string {
	userID := added.intentUserID
	isPermitted := added.intent != pb.Intent_INTENT_UNSPECIFIED || userID == added.sender ||
		g.readUserLevel(auth[authPowerLevels], added.sender) > g.readUserLevel(added.selectTargetLevels(auth, isVersion3), userID)
	repeatsCreatorLevel := userID == g.creator && added.intent == pb.Intent_INTENT_UNSPECIFIED && auth[authTargetLevel] == noNode
	if !isPermitted || repeatsCreatorLevel || event.ValidateUserID(userID) != nil {
		return ""
	}
	return userID
}

// readLevelUser returns the result of selectLevelUser for the event at index.
func (g *Graph) readLevelUser(index nodeIndex) string {
	if change, isChange := g.findOwnLevelChange(index); isChange {
		return g.copyKeyName(change.user)
	}
	return ""
}

func (g *Graph) findOwnLevelChange(index nodeIndex) (change *levelChange, isChange bool) {
	if last := g.nodes.At(index).lastLevelChange; last != 0 {
		change = g.levelChanges.At(last - 1)
	}
	return change, change != nil && change.event == index
}

// findLastLevelChange returns the event that last set the level of userID, up to the power levels at index.
func (g *Graph) findLastLevelChange(index nodeIndex, userID string) nodeIndex {
	if g.nodes.At(index).lastLevelChange == 0 {
		return noNode
	}
	isNoPromotion := func(previousLevel, nextLevel int64) bool { return previousLevel >= nextLevel }
	return max(g.findPromotion(index, userID), g.findLevelChange(index, userID, false, isNoPromotion))
}

// selectTargetLevels returns the auth event from which the level of the action's subject is read, or noNode.
func (a *action) selectTargetLevels(auth authEvents, isVersion3 bool) nodeIndex {
	switch {
	case !a.hasRankedTarget():
		return noNode
	case isVersion3:
		return auth[authTargetLevel]
	}
	return auth[authPowerLevels]
}

// hasRankedTarget reports whether the auth rules read the level of the action's subject.
func (a *action) hasRankedTarget() bool {
	return a.kind == kindPowerLevels || a.kind == kindCallRemoval || a.membership == membershipBan || a.isKickOrUnban()
}

// checkRepeatedLevels is checkLevelIntent for a state of version 3. The content may omit other users, because
// concurrent promotions can give more users a level than one event can list.
func (g *Graph) checkRepeatedLevels(checked *action, state stateSet) error {
	previous := powerLevels{content: &pb.PowerLevels{}}
	for userID, level := range checked.content.(*pb.PowerLevels).Users {
		if g.readUserLevel(g.findLevelEvent(state, userID), userID) == level {
			previous.setUserLevel(userID, level)
		}
	}
	g.copyLevel(&previous, g.findLevelEvent(state, checked.intentUserID), checked.intentUserID)
	return checkLevelIntent(checked, previous.content)
}

// checkVersion3Rules applies the auth rules to checked, whose levels are those of its sender and its subject.
func (s *authState) checkVersion3Rules(checked action) error {
	switch checked.kind {
	case kindUpgrade:
		return newForbiddenError("the room has version 3 already")
	case kindPowerLevels:
		next := powerLevels{content: proto.CloneOf(s.content)}
		delete(next.content.Users, checked.intentUserID)
		if level := checked.content.(*pb.PowerLevels).Users[checked.intentUserID]; level != 0 || checked.intentUserID == s.creator {
			next.setUserLevel(checked.intentUserID, level)
		}
		checked.content = next.content
	}
	return s.checkAction(&checked)
}

package room

import (
	"maps"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An intent is a signed summary of the change that an event makes, such as "promote this user". An event is
// accepted only if that is its whole effect at its parents, so a ban's proof can apply the change without having
// those parents.
//
// State resolution does not check intents. Under concurrent power levels each event would differ from its intent,
// and a backdated event would then drop every later demotion.

// BuildLevelChange returns the content and the intent of power levels that give userID level in the resolved state.
func (g *Graph) BuildLevelChange(userID string, level int64) *pb.Event {
	if userID == g.creator {
		return Ownership{g}.buildLevelChange(userID, level)
	}
	content := g.GetPowerLevels()
	if previousLevel, isListed := content.Users[userID]; isListed && len(content.Users) > limits.MaxPowerLevelCount {
		content.Users = map[string]int64{userID: previousLevel} // See checkRepeatedLevels.
	}
	return buildLevelChange(content, userID, level)
}

// buildLevelChange sets the level of userID in content, and returns it as an event with the matching intent. It
// takes ownership of content, which must not be nil.
func buildLevelChange(content *pb.PowerLevels, userID string, level int64) *pb.Event {
	levels := powerLevels{content: content}
	intent := getLevelIntent(levels.getStatedLevel(userID), level)
	levels.setUserLevel(userID, level)
	if level == content.GetUsersDefault() {
		delete(content.Users, userID)
	}
	return &pb.Event{Content: &pb.Event_PowerLevels{PowerLevels: content}, Intent: intent, IntentUserId: []byte(userID)}
}

func getLevelIntent(previousLevel, nextLevel int64) pb.Intent {
	switch {
	case nextLevel > previousLevel:
		return pb.Intent_INTENT_PROMOTE
	case nextLevel < previousLevel:
		return pb.Intent_INTENT_DEMOTE
	default:
		return pb.Intent_INTENT_UNSPECIFIED
	}
}

// checkIntent compares the intent of checked with the change that it makes to auth, its auth events in state.
func (g *Graph) checkIntent(checked *action, auth authEvents, state stateSet) error {
	var expected pb.Intent
	switch {
	case g.skipsIntents:
		return nil
	case checked.kind == kindPowerLevels && g.isVersion3(state):
		return g.checkRepeatedLevels(checked, state)
	case checked.kind == kindPowerLevels:
		return checkLevelIntent(checked, g.readPowerLevels(auth[authPowerLevels]))
	case !checked.isKickOrUnban():
		return nil
	case g.nodes.At(auth[authTarget]).getMembership() == membershipBan:
		expected = pb.Intent_INTENT_UNBAN
	default:
		expected = pb.Intent_INTENT_KICK
	}
	return checked.requireIntent(expected)
}

// checkLevelIntent accepts new power levels only if they differ from previous in one user's level, in the
// direction that their intent states.
func checkLevelIntent(checked *action, previous *pb.PowerLevels) error {
	next, userID := checked.content.(*pb.PowerLevels), checked.intentUserID
	if !maps.Equal(listNamedLevels(previous), listNamedLevels(next)) || !maps.Equal(previous.GetEvents(), next.Events) {
		return newForbiddenError("power levels must not change a default or required level")
	}
	for _, changedID := range listChangedNames(previous.GetUsers(), next.Users) {
		if changedID != userID {
			return newForbiddenError("power levels change the entry of %s, but intent_user_id is %.255q", changedID, userID)
		}
	}
	return checked.requireIntent(getLevelIntent(powerLevels{content: previous}.getStatedLevel(userID), powerLevels{content: next}.getStatedLevel(userID)))
}

func (a *action) requireIntent(expected pb.Intent) error {
	if a.intent != expected {
		return newForbiddenError("the intent for %.255q is %v, expected %v", a.getSubject(), a.intent, expected)
	}
	return nil
}

func (a *action) isKickOrUnban() bool {
	return a.membership == membershipLeave && a.keyName != a.sender
}

// lacksLeaveIntent reports whether the action is a kick or an unban that checkIntent refuses at any parents.
func (a *action) lacksLeaveIntent() bool {
	return a.isKickOrUnban() && a.intent != pb.Intent_INTENT_KICK && a.intent != pb.Intent_INTENT_UNBAN
}

package room

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// defaultModeratorLevel is the default of state_default, kick and ban.
	defaultModeratorLevel = 50
	// maxLevel is the greatest magnitude of a level, as in Matrix's canonical JSON.
	maxLevel = 1<<53 - 1
	// creatorLevel is the creator's until a later owner changes it. Only a transfer gives a higher one; see ownership.go.
	creatorLevel = maxLevel + 1
)

// powerLevels reads a power levels event with its defaults.
type powerLevels struct {
	creator string
	// content is nil when the state has no such event.
	content *pb.PowerLevels
}

// selectPowerLevels returns the part of the power levels at index that the auth rules read for checked.
func (g *Graph) selectPowerLevels(index nodeIndex, checked *action) powerLevels {
	selected := powerLevels{creator: g.creator}
	if checked.kind == kindPowerLevels {
		selected.content = g.readPowerLevels(index)
	} else if checked.membership != membershipJoin {
		selected.content = g.readPartialLevels(index, checked.sender, checked.getSubject())
	}
	return selected
}

// getSubject returns the user ID or the event type whose level is compared with the sender's.
func (a *action) getSubject() string {
	switch a.kind {
	case kindCallRemoval:
		return a.content.(*callRemoval).userID
	case kindPowerLevels:
		return a.intentUserID
	default:
		return a.keyName
	}
}

// readSenderLevel returns the level of an event's sender under the event's own auth events.
func (g *Graph) readSenderLevel(source *node) int64 {
	return g.readUserLevel(source.auth[authPowerLevels], g.getKeyName(source.sender))
}

func (p powerLevels) getUserLevel(userID string) int64 {
	if _, isListed := p.content.GetUsers()[userID]; userID == p.creator && !isListed {
		return creatorLevel
	}
	return p.getStatedLevel(userID)
}

// getStatedLevel is getUserLevel without the rule for the creator.
func (p powerLevels) getStatedLevel(userID string) int64 {
	if level, isSet := p.content.GetUsers()[userID]; isSet {
		return level
	}
	return p.content.GetUsersDefault()
}

// setUserLevel modifies p.content, which the caller must own.
func (p *powerLevels) setUserLevel(userID string, level int64) {
	p.content = p.getContent()
	if p.content.Users == nil {
		p.content.Users = make(map[string]int64)
	}
	p.content.Users[userID] = level
}

func (p powerLevels) getEventLevel(eventType string) int64 {
	if level, isSet := p.content.GetEvents()[eventType]; isSet {
		return level
	}
	return getModeratorLevel(p.getContent().StateDefault)
}

func (p powerLevels) getKickLevel() int64 { return getModeratorLevel(p.getContent().Kick) }
func (p powerLevels) getBanLevel() int64  { return getModeratorLevel(p.getContent().Ban) }

func (p powerLevels) getContent() *pb.PowerLevels { return cmp.Or(p.content, &pb.PowerLevels{}) }

// getModeratorLevel applies the default to a level that may be unset.
func getModeratorLevel(level *int64) int64 { return *cmp.Or(level, new(int64(defaultModeratorLevel))) }

func (p powerLevels) checkLevel(sender, operation string, required int64) error {
	if level := p.getUserLevel(sender); level < required {
		return newForbiddenError("%s has power level %d and needs %d to %s", sender, level, required, operation)
	}
	return nil
}

func (p powerLevels) checkRank(sender, target string) error {
	switch senderLevel, targetLevel := p.getUserLevel(sender), p.getUserLevel(target); {
	case senderLevel > targetLevel:
		return nil
	case targetLevel > maxLevel:
		return newForbiddenError("%s created the room or was given it, so only a later owner outranks them", target)
	default:
		return newForbiddenError("%s has power level %d, which is not above the level %d of %s", sender, senderLevel, targetLevel, target)
	}
}

// checkReplacement checks the changes that sender makes by replacing p with next.
func (p powerLevels) checkReplacement(sender string, next *pb.PowerLevels) error {
	// Only combineLevels lists the creator, so version 2 refuses that and has no transfer.
	_, wasCreatorListed := p.content.GetUsers()[p.creator]
	if _, isListed := next.Users[p.creator]; isListed && !wasCreatorListed {
		return newForbiddenError("power levels must not list the room's creator %s", p.creator)
	}
	changedIDs := listChangedNames(p.content.GetUsers(), next.Users)
	if len(changedIDs) == 1 {
		if isDecided, err := p.checkOwnerChange(sender, changedIDs[0], next.Users[changedIDs[0]]); isDecided {
			return err
		}
	}
	senderLevel := p.getUserLevel(sender)
	if p.content == nil {
		senderLevel = creatorLevel // The first power levels event may state any level.
	}
	if err := cmp.Or(
		checkChangedLevels(senderLevel, listNamedLevels(p.content), listNamedLevels(next)),
		checkChangedLevels(senderLevel, p.content.GetEvents(), next.Events),
		checkChangedLevels(senderLevel, p.content.GetUsers(), next.Users),
	); err != nil {
		return err
	}
	for _, userID := range changedIDs {
		if _, wasListed := p.content.GetUsers()[userID]; wasListed && userID != sender {
			if err := p.checkRank(sender, userID); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkChangedLevels refuses to add, change or remove a level above senderLevel.
func checkChangedLevels(senderLevel int64, previous, next map[string]int64) error {
	for _, name := range listChangedNames(previous, next) {
		if level := next[name]; level < -maxLevel || level > maxLevel {
			return newForbiddenError("power level %d of %.255q is outside %d to %d", level, name, int64(-maxLevel), int64(maxLevel))
		}
		for _, levels := range [...]map[string]int64{previous, next} {
			if level, isSet := levels[name]; isSet && level > senderLevel {
				return newForbiddenError("the sender's power level %d is too low to change %.255q from or to %d", senderLevel, name, level)
			}
		}
	}
	return nil
}

// listChangedNames returns, sorted, the names that were added, changed or removed.
func listChangedNames(previous, next map[string]int64) []string {
	changed := map[string]int64{}
	maps.Copy(changed, previous)
	for name, level := range next {
		if previousLevel, wasSet := previous[name]; wasSet && previousLevel == level {
			delete(changed, name)
		} else {
			changed[name] = level
		}
	}
	return slices.Sorted(maps.Keys(changed))
}

// listNamedLevels returns the scalar fields of content that are set.
func listNamedLevels(content *pb.PowerLevels) map[string]int64 {
	levels := map[string]int64{}
	if content == nil {
		return levels
	}
	for name, level := range map[string]*int64{
		"users_default": content.UsersDefault, "state_default": content.StateDefault,
		"invite": content.Invite, "kick": content.Kick, "ban": content.Ban,
	} {
		if level != nil {
			levels[name] = *level
		}
	}
	return levels
}

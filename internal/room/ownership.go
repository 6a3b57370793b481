package room

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A room's owner is the user with the highest level, which is at first the creator with creatorLevel. From version 4 on, a user with
// a level above maxLevel can promote another one to transferStep above its own, and cannot change its own. Such a transfer is an
// ordinary promotion for state resolution and for proofs, and so is the new owner's demotion of the former one.
//
// A transfer to a joined user also pins that join: no other event of that key among its ancestors counts. A backdated
// lock, or a ban whose revocation is undone, could otherwise exclude an owner whom nobody may unban. A pin changes no event's status.
//
// Invariant: some user has a level above maxLevel, and no event of a user below that drops a transfer or excludes its target.
// See journal/decisions/roster/room-transfer.md.

// transferStep keeps every level exact in a float64.
const transferStep = 2

// Ownership has the rules and queries of transfers.
type Ownership struct{ Graph *Graph }

// GetOwner returns the user with the highest level. Concurrent transfers give several the same one, and it then returns the least ID.
func (o Ownership) GetOwner() string {
	g := o.Graph
	owner, ownerLevel := g.creator, Settings{g}.GetUserLevel(g.creator)
	for key := range g.version4.transfers {
		g.countStep()
		userID := g.copyKeyName(key)
		if level := (Settings{g}).GetUserLevel(userID); level > ownerLevel || level == ownerLevel && userID < owner {
			owner, ownerLevel = userID, level
		}
	}
	return owner
}

// BuildTransfer returns the unsigned event by which sender makes target the owner, or nil if a former owner repeats its transfer.
// The graph also accepts one by a former owner, whose server could backdate it anyway, so that is refused here.
func (o Ownership) BuildTransfer(sender, target string) (*pb.Event, error) {
	g, owner := o.Graph, o.GetOwner()
	level := Settings{g}.GetUserLevel(sender)
	switch {
	case !g.isVersion4(g.current):
		return nil, newForbiddenError("a transfer needs room version 4; upgrade room %s first", g.roomID)
	case target == owner && level > maxLevel && (sender == target || level < Settings{g}.GetUserLevel(owner)):
		return nil, nil
	case level < Settings{g}.GetUserLevel(owner):
		return nil, newForbiddenError("only the owner %s can transfer room %s", owner, g.roomID)
	case target == sender || event.IsServerUserID(target) || g.GetMembership(target) != membershipJoin:
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s is no other member of room %s; the new owner must join the room first, and attending its call does not do that", target, g.roomID)
	}
	return o.buildLevelChange(target, level+transferStep), nil
}

// CheckLevelChange gives the reasons that concern owners for which sender cannot give target level.
func (o Ownership) CheckLevelChange(sender, target string, level int64) error {
	settings := Settings(o)
	if targetLevel := settings.GetUserLevel(target); targetLevel > maxLevel && settings.GetUserLevel(sender) <= targetLevel {
		return newForbiddenError("%s owns the room or has owned it, so their power level cannot be changed except by a later owner", target)
	}
	if level > maxLevel {
		return newForbiddenError("power level %d is outside %d to %d", level, int64(-maxLevel), int64(maxLevel))
	}
	return nil
}

// buildLevelChange lists only userID, also with level 0, so that no number of other levels can prevent the event.
func (o Ownership) buildLevelChange(userID string, level int64) *pb.Event {
	content := &pb.PowerLevels{Users: map[string]int64{userID: level}}
	return &pb.Event{Content: &pb.Event_PowerLevels{PowerLevels: content}, Intent: getLevelIntent(Settings(o).GetUserLevel(userID), level), IntentUserId: []byte(userID)}
}

// checkOwnerChange returns the verdict on a change of the level of userID, if the rules for a sender above maxLevel decide it.
func (p powerLevels) checkOwnerChange(sender, userID string, level int64) (isDecided bool, _ error) {
	switch senderLevel := p.content.GetUsers()[sender]; {
	case senderLevel <= maxLevel:
		return false, nil
	case userID == sender:
		return true, newForbiddenError("%s owns the room or has owned it, and cannot change their own power level", sender)
	default:
		return level > creatorLevel && level <= senderLevel+transferStep && p.getUserLevel(userID) <= senderLevel, nil
	}
}

// adaptLevelChange returns the action that the auth rules must check for checked in state. Version 3 has no transfer, and accepts
// exactly what release 0.3 does, in which the creator's level is math.MaxInt64 and cannot change.
func (o Ownership) adaptLevelChange(checked *action, state stateSet) (*action, error) {
	g := o.Graph
	if checked.kind != kindPowerLevels || !g.isVersion3(state) {
		return checked, nil
	}
	content, isAboutCreator := checked.content.(*pb.PowerLevels), checked.intentUserID == g.creator
	statedLevel, isListed := content.Users[g.creator]
	switch isVersion4 := g.isVersion4(state); {
	case isVersion4 && (isListed || !isAboutCreator):
		return checked, nil
	case isVersion4:
		return nil, newForbiddenError("power levels for the room's creator %s must list it", g.creator)
	case isAboutCreator && statedLevel != 0, !isAboutCreator && isListed && statedLevel != math.MaxInt64:
		return nil, newForbiddenError("power levels must not list the room's creator %s", g.creator)
	case content.Users[checked.intentUserID] > maxLevel:
		return nil, newForbiddenError("power level %d of %.255q is outside %d to %d", content.Users[checked.intentUserID], checked.intentUserID, int64(-maxLevel), int64(maxLevel))
	case !isAboutCreator && !isListed:
		return checked, nil
	}
	adapted, levels := *checked, powerLevels{content: proto.CloneOf(content)}
	levels.setUserLevel(g.creator, creatorLevel)
	adapted.content = levels.content
	return &adapted, nil
}

func (x *version4Index) addTransfer(target keyIndex, index nodeIndex) {
	if x.transfers == nil {
		x.transfers = make(map[keyIndex][]nodeIndex)
	}
	x.transfers[target] = append(x.transfers[target], index)
}

// hasTransferBeyond reports whether the resolution has a transfer that is no ancestor of base.
func (r *resolution) hasTransferBeyond(base nodeIndex) bool {
	for _, transfers := range r.version4.transfers {
		for _, index := range transfers {
			if r.countStep(); r.sets.contains(r.ancestors, index) && !r.descendsFrom(base, index) {
				return true
			}
		}
	}
	return false
}

// listPins returns the last transfers in set that pin key. Their statuses could depend on the pin, so only a retirement revokes one.
func (r *resolution) listPins(key keyIndex, set stateSet) (pins []nodeIndex) {
	for _, index := range slices.Backward(r.version4.transfers[key]) {
		isReplaced := func(later nodeIndex) bool {
			r.countStep()
			return r.descendsFrom(later, index)
		}
		if r.countStep(); r.sets.contains(set, index) && !slices.ContainsFunc(pins, isReplaced) && !r.retired.isRevoked(index) &&
			r.nodes.At(r.lookup(r.nodes.At(index).state, key)).getMembership() == membershipJoin {
			pins = append(pins, index)
		}
	}
	return pins
}

// selectPinnedWinner is selectWinner with the pins in set.
func (r *resolution) selectPinnedWinner(key keyIndex, set stateSet, isKept func(nodeIndex) bool) nodeIndex {
	pins := r.listPins(key, set)
	return r.selectWinner(key, set, func(index nodeIndex) bool {
		isCovered := false
		for _, pin := range pins {
			if r.countStep(); r.sets.contains(r.nodes.At(pin).state, index) {
				return true
			}
			isCovered = isCovered || r.descendsFrom(pin, index)
		}
		return !isCovered && isKept(index)
	})
}

package room

import (
	"github.com/rollcall/rollcall/internal/event"
)

// Version 4 has the state resolution of version 3. It adds settings (settings.go), attendees (attendance.go) and transfers (ownership.go). Its upgrade is
// never dropped and changes no value, so its parents do not matter.

// version4Index has the keys that version 4 adds. Each is noKey until an event of it is accepted.
type version4Index struct {
	upgradeKey, inviteLevelKey keyIndex
	settingKeys                []keyIndex
	// transfers has the accepted transfers in ascending order, by the member key of their target.
	transfers map[keyIndex][]nodeIndex
	// unsupportedKeys has the settings of the resolved state that are critical, and that this release cannot apply.
	unsupportedKeys map[keyIndex]bool
}

// addEvent follows the linking of an accepted event.
func (x *version4Index) addEvent(accepted *node, added *action) {
	switch {
	case accepted.kind == kindVersion4:
		x.upgradeKey = accepted.key
	case accepted.kind == kindSetting && accepted.previousOfKey == noNode:
		x.settingKeys = append(x.settingKeys, accepted.key)
		if added.keyName == formatSettingKey(InviteLevel.Name) {
			x.inviteLevelKey = accepted.key
		}
	}
}

// isVersion4 reports whether the rules of version 4 apply to state.
func (g *Graph) isVersion4(state stateSet) bool {
	return g.roomVersion == event.RoomVersion4 || g.lookup(state, g.version4.upgradeKey) != noNode
}

// checkVersion4 applies the auth rules that depend on whether state has version 4. auth has the auth events of checked in state.
func checkVersion4(g *Graph, checked *action, auth authEvents, state stateSet) error {
	switch isVersion4 := g.isVersion4(state); {
	case checked.kind == kindVersion4 && (isVersion4 || !g.isVersion3(state)):
		return newForbiddenError("only a room of version 3 can be upgraded to version 4")
	case !isVersion4 && checked.kind != kindVersion4 && checked.roomVersion == event.RoomVersion4:
		return newForbiddenError("%s needs room version 4; upgrade room %s first", checked.keyName, g.roomID)
	case !isVersion4:
	case event.IsServerUserID(checked.sender) && checked.keyName != checked.sender:
		return newForbiddenError("%s stands for the attendees of its server, and can only join and leave", checked.sender)
	case checked.membership == membershipInvite:
		levels := g.combineLevels(auth[authPowerLevels], checked.sender, noNode, "")
		return levels.checkLevel(checked.sender, "invite", Settings{g}.readInviteLevel(g.lookup(state, g.version4.inviteLevelKey), state))
	}
	return nil
}

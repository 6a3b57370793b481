package room

import "slices"

// ListModerators returns, in ascending order, the users whose own level allows a kick or a ban.
func (g *Graph) ListModerators() (userIDs []string) {
	levels := readAllLevels(g)
	for userID, level := range levels.content.Users {
		if level >= min(levels.getKickLevel(), levels.getBanLevel()) {
			userIDs = append(userIDs, userID)
		}
	}
	slices.Sort(userIDs)
	return userIDs
}

// readAllLevels is GetPowerLevels, and always lists the creator.
func readAllLevels(g *Graph) powerLevels {
	levels := powerLevels{creator: g.creator, content: g.GetPowerLevels()}
	levels.setUserLevel(g.creator, levels.getUserLevel(g.creator))
	return levels
}

package room

import "slices"

// ListModerators returns, in ascending order, the creator and the users whose own level allows a kick or a ban.
func (g *Graph) ListModerators() []string {
	levels := powerLevels{content: g.GetPowerLevels()}
	userIDs := []string{g.creator}
	for userID, level := range levels.content.Users {
		if level >= min(levels.getKickLevel(), levels.getBanLevel()) && userID != g.creator {
			userIDs = append(userIDs, userID)
		}
	}
	slices.Sort(userIDs)
	return userIDs
}

package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// Moderators has the queries of a server's moderators.
type Moderators struct{ Graph *Graph }

// HasUnbanned reports whether a user of serverName has the level of a moderator and is not banned.
func (m Moderators) HasUnbanned(serverName string) bool {
	return slices.ContainsFunc(m.Graph.ListModerators(), func(userID string) bool {
		return event.GetServerName(userID) == serverName && m.Graph.GetMembership(userID) != membershipBan
	})
}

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

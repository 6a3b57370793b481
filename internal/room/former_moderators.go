package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// A graph that lacks events can have a demotion which one of those revokes, so a former moderator may still be one. That does not hold
// for a demotion by the owner, whom nobody outranks. It also revokes each promotion by its target that it does not descend from, so
// that target's server gains no moderator at old parents. See journal/decisions/roster/unproved-bans.md.

// serverLevels summarises the first changeCount level changes for the users of one server. Only a query creates one, since a
// promotion can name any server.
type serverLevels struct {
	changeCount  levelChangeIndex
	hadModerator bool
	// foreignChanges has those that other servers have signed. The server itself cannot lengthen it.
	foreignChanges []levelChangeIndex
	// isDemoted is the result of areAllDemoted for demotedBy and foreignChanges, unless demotedBy is "".
	isDemoted bool
	demotedBy string
}

func (m Moderators) readServerLevels(serverName string) *serverLevels {
	g := m.Graph
	if g.serverLevels == nil {
		g.serverLevels = make(map[string]*serverLevels)
	}
	levels := g.serverLevels[serverName]
	if levels == nil {
		levels = &serverLevels{}
		g.serverLevels[serverName] = levels
	}
	for ; levels.changeCount < g.levelChanges.Len(); levels.changeCount++ {
		g.countStep()
		if change := *g.levelChanges.At(levels.changeCount); event.GetServerName(g.getKeyName(change.user)) == serverName {
			levels.hadModerator = levels.hadModerator || change.nextLevel >= defaultModeratorLevel
			if g.getOrigin(change.event) != serverName {
				levels.foreignChanges, levels.demotedBy = append(levels.foreignChanges, levels.changeCount), ""
			}
		}
	}
	return levels
}

// HadModerator reports whether Graph.WasModerator holds for a user of serverName.
func (m Moderators) HadModerator(serverName string) bool {
	return event.GetServerName(m.Graph.creator) == serverName || m.readServerLevels(serverName).hadModerator
}

// IsFinallyDemoted reports whether the owner has demoted every moderator that serverName had. Only an event of the owner's server, or
// a promotion by another server, can then give it one.
func (m Moderators) IsFinallyDemoted(serverName string) bool {
	g := m.Graph
	if !m.HadModerator(serverName) || g.lineages.Len() < g.nodes.Len() || !g.isVersion3(g.current) {
		return false
	}
	levels, owner := m.readServerLevels(serverName), Ownership(m).GetOwner()
	if levels.demotedBy != owner {
		levels.isDemoted, levels.demotedBy = m.areAllDemoted(serverName, owner, levels.foreignChanges), owner
	}
	// A key's retirement can have dropped a demotion.
	return levels.isDemoted && !slices.ContainsFunc(levels.foreignChanges, func(index levelChangeIndex) bool {
		g.countStep()
		return Settings(m).GetUserLevel(g.copyKeyName(g.levelChanges.At(index).user)) >= defaultModeratorLevel
	})
}

// areAllDemoted reports whether a demotion by owner follows each promotion on serverName, apart from those that this server has signed
// itself and that precede none of these demotions.
func (m Moderators) areAllDemoted(serverName, owner string, foreignChanges []levelChangeIndex) bool {
	g, lastDemotions := m.Graph, make(map[keyIndex]nodeIndex)
	// tips has demotions from which all others are ancestors, and normally one.
	var tips []nodeIndex
	for _, index := range foreignChanges {
		g.countStep()
		if change := *g.levelChanges.At(index); change.nextLevel < defaultModeratorLevel && g.getKeyName(g.nodes.At(change.event).sender) == owner {
			lastDemotions[change.user] = change.event
			tips = append(slices.DeleteFunc(tips, func(tip nodeIndex) bool { return g.descendsFrom(change.event, tip) }), change.event)
		}
	}
	if len(tips) == 0 || event.GetServerName(g.creator) == serverName && lastDemotions[g.findKey(g.creator)] == noNode {
		return false
	}
	for index := range g.levelChanges.Len() {
		g.countStep()
		change := *g.levelChanges.At(index)
		if change.nextLevel < defaultModeratorLevel || event.GetServerName(g.getKeyName(change.user)) != serverName || g.descendsFrom(lastDemotions[change.user], change.event) {
			continue
		}
		if g.getOrigin(change.event) != serverName || slices.ContainsFunc(tips, func(tip nodeIndex) bool { return g.descendsFrom(tip, change.event) }) {
			return false
		}
	}
	return true
}

package room

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxChangeCount is the number of changes that Result.Changes lists individually.
const maxChangeCount = 1 << 12

// GetRoomID returns the argument of NewGraph.
func (g *Graph) GetRoomID() string { return g.roomID }

// GetCreator returns the sender of the create event, or "" for an empty graph.
func (g *Graph) GetCreator() string { return g.creator }

// GetName returns the room's name, or "".
func (g *Graph) GetName() string { return g.readText(g.findCurrent(TypeName)) }

// GetJoinRule returns the join rule. A room without a join rules event is invite-only.
func (g *Graph) GetJoinRule() pb.JoinRule {
	return cmp.Or(g.readJoinRule(g.keys.At(joinRulesKey).current), pb.JoinRule_JOIN_RULE_INVITE)
}

// GetJoinRulesEventID returns the ID of the event that sets the join rule, or the zero value if there is none.
func (g *Graph) GetJoinRulesEventID() event.ID {
	if index := g.findCurrent(TypeJoinRules); index != noNode {
		return g.nodes.At(index).id
	}
	return event.ID{}
}

// GetPowerLevels returns a copy of the power levels, which is empty when the room has none.
func (g *Graph) GetPowerLevels() *pb.PowerLevels {
	if g.isVersion3(g.current) {
		return g.collectPowerLevels(g.current)
	}
	return cmp.Or(g.readPowerLevels(g.keys.At(powerLevelsKey).current), &pb.PowerLevels{})
}

// GetMembership returns the membership of userID, or UNSPECIFIED.
func (g *Graph) GetMembership(userID string) pb.RoomMembership {
	if index := g.findCurrent(userID); index != noNode {
		return g.nodes.At(index).getMembership()
	}
	return membershipNone
}

// CountJoinedUsers returns the number of joined users of a server.
func (g *Graph) CountJoinedUsers(serverName string) int { return g.joinedCounts[serverName] }

// HasServer reports whether a user of the server is joined.
func (g *Graph) HasServer(name string) bool { return g.joinedCounts[name] > 0 }

// HasModerator reports whether a user of the server, joined or not, has the level to kick, to ban, or to
// change the join rule or the power levels.
func (g *Graph) HasModerator(name string) bool { return g.NewModeratorFilter()(name) }

// NewModeratorFilter returns HasModerator for the present state. It reads the power levels once.
func (g *Graph) NewModeratorFilter() func(serverName string) bool {
	levels := readAllLevels(g)
	required := min(levels.getKickLevel(), levels.getBanLevel(), levels.getEventLevel(TypeJoinRules), levels.getEventLevel(TypePowerLevels))
	return func(serverName string) bool {
		for userID, level := range levels.content.Users {
			if level >= required && event.GetServerName(userID) == serverName {
				return true
			}
		}
		return levels.content.GetUsersDefault() >= required
	}
}

// WasAdmitted reports whether a user of the server ever joined or declined an invite, by an event that its parents authorise.
func (g *Graph) WasAdmitted(name string) bool { return slices.Contains(g.admittedServers, name) }

// ListServers returns the servers that have a joined user, sorted.
func (g *Graph) ListServers() []string { return slices.Sorted(maps.Keys(g.joinedCounts)) }

// GetRemovalReason returns why a CallRemoval in the resolved state, or an end of the call that it replaced, ends the
// membership id of userID, or UNSPECIFIED when none covers it.
func (g *Graph) GetRemovalReason(userID string, id event.MembershipID) pb.LeaveReason {
	switch prefix := id.GetPrefix(); {
	case g.removals.contains(noKey, prefix):
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case len(g.removals.runs) > 0 && g.removals.contains(g.findKey(userID), prefix):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	default:
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
}

func (g *Graph) internRemovedUser(userID string) keyIndex {
	if userID == "" {
		return noKey
	}
	return g.internKey(userID)
}

func (g *Graph) findCurrent(keyName string) nodeIndex { return g.keys.At(g.findKey(keyName)).current }

// replaceCurrent takes ownership of state as the resolved state, and returns the changes.
func (g *Graph) replaceCurrent(state stateSet) []Change {
	changes := changeList{localServer: g.LocalServer}
	g.sets.visitDifference(g.current, state, 0, func(index nodeIndex) {
		g.countStep()
		keyIndex := g.nodes.At(index).key
		current := g.lookup(state, keyIndex)
		key := g.keys.At(keyIndex)
		previous := key.current
		if previous == current {
			return // The other event of this key was visited first.
		}
		key.current = current
		g.countEvent(previous, -1)
		g.countEvent(current, +1)
		change := Change{Type: g.copyKeyName(keyIndex), Previous: g.nodes.At(previous).getMembership(), Current: g.nodes.At(current).getMembership()}
		switch g.nodes.At(index).kind {
		case kindMember:
			change.Type, change.UserID = TypeMember, change.Type
		case kindCallRemoval:
			change.Type, change.UserID = TypeCallRemoval, g.readRemovedUser(index)
			g.countRemovals(change.UserID, previous, current)
		case kindSetting:
			change.Type = TypeSetting
			Settings{g}.observeChange(keyIndex, current)
		}
		changes.addChange(change, len(changes.elements) >= maxChangeCount && (isLocalInvite(g, previous) || isLocalInvite(g, current)))
	})
	g.sets.release(g.current)
	g.current, g.droppedAtHeads = state, nil
	return changes.elements
}

// countRemovals updates g.removals when one sender's removal of userID changes from previous to current. An end of the call
// includes its sender's earlier ones, since it omits the memberships whose leaves only its own server may have.
func (g *Graph) countRemovals(userID string, previous, current nodeIndex) {
	countPrefixes := func(index nodeIndex, delta int32) {
		g.removals.addCounts(g.internRemovedUser(userID), g.readRemovedPrefixes(index), delta)
	}
	if userID != "" {
		countPrefixes(previous, -1)
		countPrefixes(current, +1)
		g.compactRemovals()
		return
	}
	for previous != current {
		if current > previous {
			countPrefixes(current, +1)
			current = g.findReplacedCallEnd(current)
		} else {
			countPrefixes(previous, -1)
			previous = g.findReplacedCallEnd(previous)
		}
		g.compactRemovals()
	}
}

// findReplacedCallEnd returns the latest event of the same key that the state at a parent of index has, or noNode.
func (g *Graph) findReplacedCallEnd(index nodeIndex) (replaced nodeIndex) {
	for _, parent := range g.appendNodeParents(nil, index) {
		candidate := g.nodes.At(index).previousOfKey
		for candidate != noNode && !g.sets.contains(g.nodes.At(parent).state, candidate) {
			g.countStep()
			candidate = g.nodes.At(candidate).previousOfKey
		}
		if candidate != noNode && (replaced == noNode || g.compareTimes(candidate, replaced) > 0) {
			replaced = candidate
		}
	}
	return replaced
}

// compactRemovals merges the runs of g.removals after a removal was counted. Counting one can take long, so it
// yields first.
func (g *Graph) compactRemovals() {
	g.yieldToOwner()
	g.removals.compactRuns(math.MaxUint32, g.countStep)
}

// changeList builds Result.Changes.
type changeList struct {
	localServer string
	elements    []Change
	// isListed has the summaries of the changes beyond maxChangeCount, in which a server name replaces UserID.
	isListed map[Change]bool
}

func (l *changeList) addChange(change Change, isRequired bool) {
	if len(l.elements) >= maxChangeCount && !isRequired {
		class := change
		class.UserID = event.GetServerName(change.UserID)
		isLocalJoin := class.UserID == l.localServer && (change.Previous == membershipJoin) != (change.Current == membershipJoin)
		if change.Previous != membershipJoin && change.Current != membershipJoin {
			class.UserID = "" // The target of an invite or a ban can have an invented server.
		}
		if l.isListed[class] && !isLocalJoin {
			return
		}
		if l.isListed == nil {
			l.isListed = make(map[Change]bool)
		}
		l.isListed[class] = true
	}
	l.elements = append(l.elements, change)
}

// countEvent updates the derived counts for an event that enters (+1) or leaves (-1) the state. It
// invalidates pointers into pages.
func (g *Graph) countEvent(index nodeIndex, delta int) {
	if counted := g.nodes.At(index); counted.getMembership() == membershipJoin {
		serverName := event.GetServerName(g.copyKeyName(counted.key))
		g.joinedCounts[serverName] += delta
		if g.joinedCounts[serverName] == 0 {
			delete(g.joinedCounts, serverName)
		}
	}
}

package room

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// GetCreator returns the sender of the create event, or "" for an empty graph.
func (g *Graph) GetCreator() string { return g.creator }

// GetName returns the room's name, or "".
func (g *Graph) GetName() string { return g.readText(g.findCurrent(TypeName)) }

// GetJoinRule returns the join rule. A room without a join rules event is invite-only.
func (g *Graph) GetJoinRule() pb.JoinRule {
	return cmp.Or(g.readJoinRule(g.keys.At(joinRulesKey).current), pb.JoinRule_JOIN_RULE_INVITE)
}

// GetPowerLevels returns a copy of the power levels, which is empty when the room has none.
func (g *Graph) GetPowerLevels() *pb.PowerLevels {
	return cmp.Or(g.readPowerLevels(g.keys.At(powerLevelsKey).current), &pb.PowerLevels{})
}

// GetMembership returns the membership of userID, or UNSPECIFIED.
func (g *Graph) GetMembership(userID string) pb.RoomMembership {
	if index := g.findCurrent(userID); index != noNode {
		return g.nodes.At(index).getMembership()
	}
	return membershipNone
}

// ListMembers returns every user who has a membership of any value, sorted by user ID.
func (g *Graph) ListMembers() []*pb.RoomMember {
	var members []*pb.RoomMember
	for index := range g.keys.Len() {
		if key := g.keys.At(index); key.current != noNode && g.nodes.At(key.current).kind == kindMember {
			members = append(members, &pb.RoomMember{
				UserId: g.copyKeyName(index), Membership: g.nodes.At(key.current).getMembership(), Reason: g.readText(key.current),
			})
		}
	}
	slices.SortFunc(members, func(a, b *pb.RoomMember) int { return strings.Compare(a.UserId, b.UserId) })
	return members
}

// HasServer reports whether a user of the server is joined.
func (g *Graph) HasServer(name string) bool { return g.joinedCounts[name] > 0 }

// WasAdmitted reports whether a user of the server ever joined, by an event that its parents authorise.
func (g *Graph) WasAdmitted(name string) bool { return slices.Contains(g.admittedServers, name) }

// ListServers returns the servers that have a joined user, sorted.
func (g *Graph) ListServers() []string { return slices.Sorted(maps.Keys(g.joinedCounts)) }

// GetRemovalReason returns why a CallRemoval that is pending or in the resolved state ends the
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

// CountPendingRemoval makes GetRemovalReason start (delta +1) or stop (-1) to apply a removal that is
// not in the graph yet.
func (g *Graph) CountPendingRemoval(removal *pb.CallRemoval, delta int) {
	g.removals.addCounts(g.internRemovedUser(removal.UserId), slices.Clone(removal.MembershipPrefixes), int32(delta))
}

func (g *Graph) internRemovedUser(userID string) keyIndex {
	if userID == "" {
		return noKey
	}
	return g.internKey(userID)
}

// GetRemovedPrefixes returns a copy of the prefixes of the CallRemoval that the next one by sender
// for userID would replace.
func (g *Graph) GetRemovedPrefixes(sender, userID string) []uint64 {
	return g.readRemovedPrefixes(g.findCurrent(formatRemovalKey(sender, userID)))
}

func (g *Graph) findCurrent(keyName string) nodeIndex { return g.keys.At(g.findKey(keyName)).current }

// replaceCurrent takes ownership of state as the resolved state, and returns the changes.
func (g *Graph) replaceCurrent(state stateSet) []Change {
	var changes []Change
	g.sets.visitDifference(g.current, state, 0, func(index nodeIndex) {
		keyIndex := g.nodes.At(index).key
		key := g.keys.At(keyIndex)
		previous, current := key.current, g.lookup(state, keyIndex)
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
		}
		changes = append(changes, change)
	})
	g.sets.release(g.current)
	g.current = state
	return changes
}

// countEvent updates the derived counts for an event that enters (+1) or leaves (-1) the state. It
// invalidates pointers into pages.
func (g *Graph) countEvent(index nodeIndex, delta int) {
	switch counted := g.nodes.At(index); {
	case counted.getMembership() == membershipJoin:
		addCount(g.joinedCounts, event.GetServerName(g.copyKeyName(counted.key)), delta)
	case counted.kind == kindCallRemoval:
		g.removals.addCounts(g.internRemovedUser(g.readRemovedUser(index)), g.readRemovedPrefixes(index), int32(delta))
	}
}

func addCount(counts map[string]int, key string, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

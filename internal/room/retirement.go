package room

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// No clock says when an event was signed, so every key that a server ever had verifies events. A key retirement, which
// the server signs with a later key, says which of them count: its ancestors. A descendant under the retired key is
// rejected, and a concurrent event is dropped.
//
// A server that has lost its retirement with a disk writes another, perhaps at older parents. So an event counts if any
// retirement of its key descends from it.

// KeyOrder is the order in which servers had their signing keys.
type KeyOrder interface {
	IsEarlierKey(serverName string, earlierID, laterID uint32) bool
}

// formatRetirementKey returns the name of the state key for the retirement of a signing key.
func formatRetirementKey(serverName string, keyID uint32) string {
	return fmt.Sprintf("%s %s %08x", TypeKeyRetirement, serverName, keyID)
}

// BuildKeyRetirement returns the unsigned retirement of a key of serverName, or nil if no user of it has a membership.
func (g *Graph) BuildKeyRetirement(serverName string, keyID uint32) *pb.Event {
	sender := cmp.Or(g.FindJoinedUser(serverName), g.findUser(serverName, func(membership pb.RoomMembership) bool { return membership != membershipNone }))
	if sender == "" {
		return nil
	}
	return &pb.Event{Sender: sender, Content: &pb.Event_KeyRetirement{KeyRetirement: &pb.KeyRetirement{KeyId: keyID}}}
}

// IsKeyRetired reports whether the resolved state has a retirement of the key.
func (g *Graph) IsKeyRetired(serverName string, keyID uint32) bool {
	return len(g.retirements) > 0 && g.findCurrent(formatRetirementKey(serverName, keyID)) != noNode
}

func (g *Graph) hasRetirement(state stateSet, serverName string, keyID uint32) bool {
	if state == g.current {
		return g.IsKeyRetired(serverName, keyID)
	}
	return len(g.retirements) > 0 && g.lookup(state, g.findKey(formatRetirementKey(serverName, keyID))) != noNode
}

// checkSigningKey fails if state retires the key that signed checked.
func (g *Graph) checkSigningKey(checked *action, state stateSet) error {
	if origin := event.GetServerName(checked.sender); g.hasRetirement(state, origin, checked.signingKeyID) {
		return newForbiddenError("server %s has retired its signing key %08x in the room", origin, checked.signingKeyID)
	}
	return nil
}

// checkRetirement is the auth rule of a key retirement. Any membership suffices, since the thief of the key could act
// as a user who has left.
func (g *Graph) checkRetirement(checked *action, auth authEvents, state stateSet) error {
	origin, keyID := event.GetServerName(checked.sender), checked.content.(uint32)
	switch {
	case !g.isVersion3(state):
		return newForbiddenError("a key retirement needs room version %d", event.LatestRoomVersion)
	case auth[authSender] == noNode:
		return newForbiddenError("%s has no membership in the room", checked.sender)
	case g.KeyOrder == nil || !g.KeyOrder.IsEarlierKey(origin, keyID, checked.signingKeyID):
		return newForbiddenError("the directory does not list key %08x of server %s before key %08x", keyID, origin, checked.signingKeyID)
	case g.hasRetirement(state, origin, keyID):
		return newForbiddenError("key %08x of server %s is retired already", keyID, origin)
	}
	return nil
}

type signingKey struct {
	serverName string
	id         uint32
}

// retiredKey is the retirements of one key among the events of a resolution.
type retiredKey struct {
	retirements []nodeIndex
	isDecided   bool
	// ancestors is the events from which a kept one of them descends, or 0 if none is kept.
	ancestors stateSet
}

// collectRetirements sets retiredKeys, and returns its events. releaseRetirements must follow.
func (r *resolution) collectRetirements() (collected []nodeIndex) {
	for _, index := range r.retirements {
		r.totalCost++
		r.countStep()
		if !r.sets.contains(r.ancestors, index) {
			continue
		}
		offset, _ := r.findContent(index)
		key := signingKey{strings.Clone(r.getOrigin(index)), uint32(r.readInteger(offset, 0))}
		if r.retiredKeys == nil {
			r.retiredKeys = make(map[signingKey]*retiredKey)
		}
		retired := cmp.Or(r.retiredKeys[key], &retiredKey{})
		retired.retirements = append(retired.retirements, index)
		r.retiredKeys[key], collected = retired, append(collected, index)
	}
	return collected
}

func (r *resolution) releaseRetirements() {
	for _, retired := range r.retiredKeys {
		r.sets.release(retired.ancestors)
	}
}

// isRetired reports whether the key that signed the event at index has kept retirements, of which none descends from
// it. The recursion ends, because a retirement is signed by a later key than the one that it retires.
func (r *resolution) isRetired(index nodeIndex) bool {
	if r.retiredKeys == nil {
		return false
	}
	r.countStep()
	retired := r.retiredKeys[signingKey{r.getOrigin(index), r.nodes.At(index).signingKeyID}]
	if retired == nil {
		return false
	}
	if !retired.isDecided {
		retired.isDecided = true
		if kept := slices.DeleteFunc(retired.retirements, r.isRetired); len(kept) > 0 {
			retired.ancestors = r.mergeAncestors(kept)
		}
	}
	return retired.ancestors != 0 && !r.sets.contains(retired.ancestors, index)
}

// selectDistinctRetirements returns, for each pair of a retired key and a signing key, the retirement with the lowest ID.
func (g *Graph) selectDistinctRetirements() []nodeIndex {
	type keyPair struct {
		retired      keyIndex
		signingKeyID uint32
	}
	selected := make(map[keyPair]nodeIndex)
	for _, index := range g.retirements {
		g.countStep()
		pair := keyPair{g.nodes.At(index).key, g.nodes.At(index).signingKeyID}
		if previous := selected[pair]; previous == noNode || g.compareIDs(index, previous) < 0 {
			selected[pair] = index
		}
	}
	return slices.SortedFunc(maps.Values(selected), g.compareIDs)
}

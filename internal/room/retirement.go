package room

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// No clock says when an event was signed, so every key that a server ever had verifies events. A retirement names a stolen key and
// is signed with a later one. It says which events under the stolen key and earlier ones count: its ancestors. A descendant under
// such a key is rejected, and a concurrent event is dropped. A server that has lost its retirement with a disk writes another, perhaps
// at older parents. So an event counts if any retirement of the same key descends from it.
//
// The graph does not know which thefts were reported. The receiver of a retirement must call Directory.CheckTheftReport before it
// stores the event. See journal/decisions/roster/key-retirement.md.

// KeyOrder is the order in which servers had their signing keys. It must be a strict partial order.
type KeyOrder interface {
	IsEarlierKey(serverName string, earlierID, laterID uint32) bool
}

// Retirements has the rules and queries of key retirements.
type Retirements struct{ Graph *Graph }

func formatRetirementKey(serverName string) string { return TypeKeyRetirement + " " + serverName }

func (r Retirements) isEarlierKey(serverName string, earlierID, laterID uint32) bool {
	return r.Graph.KeyOrder != nil && r.Graph.KeyOrder.IsEarlierKey(serverName, earlierID, laterID)
}

// findRetirement returns the retirement of serverName in state, or noNode. It has the latest stolen key, since it drops those of earlier ones.
func (r Retirements) findRetirement(state stateSet, serverName string) nodeIndex {
	if g := r.Graph; len(g.retirements) > 0 {
		return g.lookup(state, g.findKey(formatRetirementKey(serverName)))
	}
	return noNode
}

func (r Retirements) isRetiredIn(state stateSet, serverName string, keyID uint32) bool {
	retirement := r.findRetirement(state, serverName)
	if retirement == noNode {
		return false
	}
	stolenKeyID := r.Graph.nodes.At(retirement).keyID
	return keyID == stolenKeyID || r.isEarlierKey(serverName, keyID, stolenKeyID)
}

// IsRetired reports whether the resolved state retires the key keyID of serverName.
func (r Retirements) IsRetired(serverName string, keyID uint32) bool {
	return r.isRetiredIn(r.Graph.current, serverName, keyID)
}

// BuildRetirement returns the unsigned retirement of the key stolenKeyID of serverName, or nil if none of its users has a membership.
func (r Retirements) BuildRetirement(serverName string, stolenKeyID uint32) *pb.Event {
	g := r.Graph
	for key := range g.keys.Len() {
		g.countStep()
		if g.nodes.At(g.keys.At(key).current).getMembership() != membershipNone && event.GetServerName(g.getKeyName(key)) == serverName {
			return &pb.Event{Sender: g.copyKeyName(key), Content: &pb.Event_KeyRetirement{KeyRetirement: &pb.KeyRetirement{StolenKeyId: stolenKeyID}}}
		}
	}
	return nil
}

// checkSigningKey fails if state retires the key that signed checked.
func (r Retirements) checkSigningKey(checked *action, state stateSet) error {
	if len(r.Graph.retirements) == 0 {
		return nil
	}
	if origin := event.GetServerName(checked.sender); r.isRetiredIn(state, origin, checked.signingKeyID) {
		return newForbiddenError("server %s has retired its signing key %08x in the room", origin, checked.signingKeyID)
	}
	return nil
}

// checkRetirement is the auth rule of a retirement. Any membership suffices, since the thief could ban or remove its sender. A second
// retirement of one key would descend from the events that the first has dropped, and restore them.
func (r Retirements) checkRetirement(checked *action, auth authEvents, state stateSet) error {
	g := r.Graph
	switch origin := event.GetServerName(checked.sender); {
	case !g.isVersion3(state):
		return newForbiddenError("a key retirement needs room version %d or later", event.RoomVersion3)
	case auth[authSender] == noNode:
		return newForbiddenError("%s has no membership in the room", checked.sender)
	case !r.isEarlierKey(origin, checked.stolenKeyID, checked.signingKeyID):
		return newForbiddenError("stolen_key_id %08x does not precede the signing key %08x of server %s", checked.stolenKeyID, checked.signingKeyID, origin)
	case r.isRetiredIn(state, origin, checked.stolenKeyID):
		return newForbiddenError("the keys up to %08x are retired already", checked.stolenKeyID)
	}
	return nil
}

// selectDistinctRetirements returns, for each origin and stolen key, the retirement with the lowest ID.
func (r Retirements) selectDistinctRetirements() []nodeIndex {
	type retiredKey struct {
		key         keyIndex
		stolenKeyID uint32
	}
	g, selected := r.Graph, make(map[retiredKey]nodeIndex)
	for _, index := range g.retirements {
		g.countStep()
		by := retiredKey{g.nodes.At(index).key, g.nodes.At(index).keyID}
		if previous := selected[by]; previous == noNode || g.compareIDs(index, previous) < 0 {
			selected[by] = index
		}
	}
	return slices.SortedFunc(maps.Values(selected), g.compareIDs)
}

// retirementSet is the retirements among the events of one resolution.
type retirementSet struct {
	Retirements
	events []nodeIndex
	// groups has them by origin and stolen key.
	groups map[string][]*retirementGroup
}

type retirementGroup struct {
	stolenKeyID uint32
	events      []nodeIndex
	isDecided   bool
	// ancestors is the events from which a kept one of them descends, or 0 if none is kept.
	ancestors stateSet
}

// newRetirementSet returns the retirements in set. The caller must call release.
func newRetirementSet(g *Graph, set stateSet) retirementSet {
	s := retirementSet{Retirements: Retirements{g}}
	for _, index := range g.retirements {
		g.totalCost++
		g.countStep()
		if !g.sets.contains(set, index) {
			continue
		}
		if s.groups == nil {
			s.groups = make(map[string][]*retirementGroup)
		}
		origin, keyID := strings.Clone(g.getOrigin(index)), g.nodes.At(index).keyID
		groupIndex := slices.IndexFunc(s.groups[origin], func(group *retirementGroup) bool { return group.stolenKeyID == keyID })
		if groupIndex < 0 {
			groupIndex, s.groups[origin] = len(s.groups[origin]), append(s.groups[origin], &retirementGroup{stolenKeyID: keyID})
		}
		group := s.groups[origin][groupIndex]
		group.events, s.events = append(group.events, index), append(s.events, index)
	}
	return s
}

func (s retirementSet) release() {
	for _, groups := range s.groups {
		for _, group := range groups {
			s.Graph.sets.release(group.ancestors)
		}
	}
}

// isRevoked reports whether the event's signing key, or a later one, has kept retirements, of which none descends from it. For a
// retirement, only those of a later stolen key count, which include all that cover its signing key. So the recursion ends.
func (s retirementSet) isRevoked(index nodeIndex) bool {
	if s.groups == nil {
		return false
	}
	g := s.Graph
	g.countStep()
	origin, keyID := strings.Clone(g.getOrigin(index)), g.nodes.At(index).keyID
	isRetirement := g.nodes.At(index).kind == kindKeyRetirement
	return slices.ContainsFunc(s.groups[origin], func(group *retirementGroup) bool {
		if isCovered := keyID == group.stolenKeyID && !isRetirement || s.isEarlierKey(origin, keyID, group.stolenKeyID); !isCovered {
			return false
		}
		if !group.isDecided {
			group.isDecided = true
			if kept := slices.DeleteFunc(group.events, s.isRevoked); len(kept) > 0 {
				group.ancestors = g.mergeAncestors(kept)
			}
		}
		return group.ancestors != 0 && !g.sets.contains(group.ancestors, index)
	})
}

// authorizeByKey returns the verdict on checked that its signing key decides, and whether the other auth rules apply too.
func (r Retirements) authorizeByKey(checked *action, auth authEvents, state stateSet) (hasOtherRules bool, err error) {
	if err = r.checkSigningKey(checked, state); checked.kind == kindKeyRetirement {
		return false, cmp.Or(err, r.checkRetirement(checked, auth, state))
	}
	return err == nil, err
}

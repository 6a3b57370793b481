package room

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// No clock says when an event was signed, so every key that a server ever had verifies events. A retirement, which the server signs
// with a later key, says which of them count: its ancestors. A descendant under an earlier key is rejected, and a concurrent event
// is dropped. A server that has lost its retirement with a disk writes another, perhaps at older parents. So an event counts if any
// retirement under the same key descends from it. See journal/key-retirement.md.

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

// findRetirement returns the retirement of serverName in state, or noNode. It has the latest key, since it drops those under earlier ones.
func (r Retirements) findRetirement(state stateSet, serverName string) nodeIndex {
	if g := r.Graph; len(g.retirements) > 0 {
		return g.lookup(state, g.findKey(formatRetirementKey(serverName)))
	}
	return noNode
}

func (r Retirements) isRetiredIn(state stateSet, serverName string, keyID uint32) bool {
	retirement := r.findRetirement(state, serverName)
	return retirement != noNode && r.isEarlierKey(serverName, keyID, r.Graph.nodes.At(retirement).signingKeyID)
}

// IsRetired reports whether the resolved state retires the key keyID of serverName.
func (r Retirements) IsRetired(serverName string, keyID uint32) bool {
	return r.isRetiredIn(r.Graph.current, serverName, keyID)
}

// BuildRetirement returns the unsigned retirement of serverName, or nil if none of its users has a membership.
func (r Retirements) BuildRetirement(serverName string) *pb.Event {
	g := r.Graph
	for key := range g.keys.Len() {
		g.countStep()
		if g.nodes.At(g.keys.At(key).current).getMembership() != membershipNone && event.GetServerName(g.getKeyName(key)) == serverName {
			return &pb.Event{Sender: g.copyKeyName(key), Content: &pb.Event_KeyRetirement{KeyRetirement: &pb.KeyRetirement{}}}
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
// retirement under one key would descend from the events that the first has dropped, and restore them.
func (r Retirements) checkRetirement(checked *action, auth authEvents, state stateSet) error {
	g := r.Graph
	switch previous := r.findRetirement(state, event.GetServerName(checked.sender)); {
	case !g.isVersion3(state):
		return newForbiddenError("a key retirement needs room version %d or later", event.RoomVersion3)
	case auth[authSender] == noNode:
		return newForbiddenError("%s has no membership in the room", checked.sender)
	case previous != noNode && g.nodes.At(previous).signingKeyID == checked.signingKeyID:
		return newForbiddenError("the keys before %08x are retired already", checked.signingKeyID)
	}
	return nil
}

// selectDistinctRetirements returns, for each origin and signing key, the retirement with the lowest ID.
func (r Retirements) selectDistinctRetirements() []nodeIndex {
	type signer struct {
		key          keyIndex
		signingKeyID uint32
	}
	g, selected := r.Graph, make(map[signer]nodeIndex)
	for _, index := range g.retirements {
		g.countStep()
		by := signer{g.nodes.At(index).key, g.nodes.At(index).signingKeyID}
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
	// groups has them by origin and signing key.
	groups map[string][]*retirementGroup
}

type retirementGroup struct {
	signingKeyID uint32
	events       []nodeIndex
	isDecided    bool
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
		origin, keyID := strings.Clone(g.getOrigin(index)), g.nodes.At(index).signingKeyID
		groupIndex := slices.IndexFunc(s.groups[origin], func(group *retirementGroup) bool { return group.signingKeyID == keyID })
		if groupIndex < 0 {
			groupIndex, s.groups[origin] = len(s.groups[origin]), append(s.groups[origin], &retirementGroup{signingKeyID: keyID})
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

// isRevoked reports whether a later key of the event's origin has kept retirements, of which none descends from it. The recursion
// ends, because each step goes to a later key.
func (s retirementSet) isRevoked(index nodeIndex) bool {
	if s.groups == nil {
		return false
	}
	g := s.Graph
	g.countStep()
	origin, keyID := strings.Clone(g.getOrigin(index)), g.nodes.At(index).signingKeyID
	return slices.ContainsFunc(s.groups[origin], func(group *retirementGroup) bool {
		if !s.isEarlierKey(origin, keyID, group.signingKeyID) {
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

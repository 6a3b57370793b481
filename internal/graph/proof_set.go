package graph

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/wire"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// proofIndex is an index into proofSet.nodes, or 0 for none.
type proofIndex uint32

// proofSet has the exclusions that one server has to prove in a room, and the auth events that it has named. Its
// own exclusions and those that it relays are separate sets, so that no other origin can delay the former. A set is
// paged, and a pointer to a node is valid until the cache is next trimmed. Only authorised nodes are stored.
type proofSet struct {
	table  *exclusionTable
	source store.ProofSource
	nodes  paged.Array[proofIndex, proofNode]
	byID   paged.IndexTable
	// events has the encoded SignedEvent of each node that is not in the room's log.
	events     paged.Bytes
	unitCounts map[proofQuotaKey]int
	// nonMemberUnitCount is the set's part of Pool.nonMemberUnitCounts.
	nonMemberUnitCount         int
	review                     proofReview
	fetch                      proofFetch
	search                     proofSearch
	suspects                   suspectIndex
	isReleased, hasStoredLinks bool
}

// proofNode is an exclusion, or an auth event of another node. An event that is both has two nodes.
type proofNode struct {
	id event.ID
	// offset and size locate the event in proofSet.events. size is 0 if the room's log has it.
	offset int64
	size   uint32
	// auth is by role, and is valid if hasAuth is set.
	auth [room.AuthRoleCount]proofIndex
	// visitEpoch is a value of proofReview.epoch. caller is the node below this one on the review's stack.
	visitEpoch uint32
	caller     proofIndex
	// isAuthorized and isPlausible are the result of the last check. At most one is set for an exclusion.
	isExclusion, hasEvent, hasAuth, isAuthorized, isPlausible, isOnStack, isStored, isDisputed bool
}

func newProofSet(table *exclusionTable, source store.ProofSource) *proofSet {
	s := &proofSet{table: table, source: source, byID: paged.NewIndexTable(), unitCounts: make(map[proofQuotaKey]int)}
	s.nodes.Grow(1)
	s.nodes.Attach(table.graph.pages)
	s.byID.Attach(table.graph.pages)
	s.events.Attach(table.graph.pages)
	return s
}

func (s *proofSet) releasePages() {
	s.isReleased = true
	s.addNonMemberUnits(-s.nonMemberUnitCount)
	s.nodes.Release()
	s.byID.Release()
	s.events.Release()
	if s.suspects.targets != nil {
		s.suspects.targets.ReleasePages()
	}
}

func (s *proofSet) findNode(id event.ID, isExclusion bool) proofIndex {
	index, _ := s.byID.Find(hashEventID(id), func(index uint32) bool {
		candidate := s.nodes.At(proofIndex(index))
		return candidate.id == id && candidate.isExclusion == isExclusion
	})
	return proofIndex(index)
}

func (s *proofSet) ensureNode(id event.ID, isExclusion bool) proofIndex {
	index := s.findNode(id, isExclusion)
	if index == 0 {
		index = s.nodes.Append(proofNode{id: id, isExclusion: isExclusion})
		s.byID.Insert(hashEventID(id), uint32(index))
	}
	return index
}

// addEvent gives the node of added its event and, unless authIDs is empty, its auth events. It ignores what
// exceeds a quota, and trims the cache.
func (s *proofSet) addEvent(added *event.Event, isExclusion bool, authIDs [][]byte) {
	s.table.graph.pages.Trim()
	if isExclusion && len(authIDs) > 0 {
		authIDs = slices.Clone(authIDs)
		authIDs[room.RoleTargetMembership] = nil
	}
	previous := s.nodes.At(s.findNode(added.ID, isExclusion))
	isNew, setsAuth := !previous.hasEvent, len(authIDs) > 0 && (!previous.hasAuth || previous.isDisputed)
	// No node is deleted, so a replaced proof that adds nodes is charged again.
	needsNode := func(id []byte) bool { return len(id) > 0 && s.findNode(event.ID(id), false) == 0 }
	needsCharge := isNew || (previous.isDisputed && slices.ContainsFunc(authIDs, needsNode))
	isOverQuota := needsCharge && !s.chargeEvent(added, isExclusion)
	if isOverQuota {
		return
	}
	index := s.ensureNode(added.ID, isExclusion)
	node := *s.nodes.At(index)
	node.hasEvent = true
	if isNew && !s.table.graph.current.isKnown(added.ID) {
		encoded := wire.Encode(added.GetPublicForm()) // It omits the unknown fields, which no quota counts.
		node.offset, node.size = s.events.Len(), uint32(len(encoded))
		s.events.Append(encoded)
	}
	if setsAuth {
		clear(node.auth[:])
		node.hasAuth, node.isStored, node.isDisputed = true, false, false
		for role, id := range authIDs {
			if len(id) > 0 {
				node.auth[role] = s.ensureNode(event.ID(id), false)
			}
		}
	}
	if node == *s.nodes.At(index) {
		return
	}
	*s.nodes.At(index) = node
	s.observePromotion(index, added)
	s.scheduleReview()
	if isNew && node.isExclusion && !s.table.isRestoring {
		// Most exclusions need no proof, and so no review.
		s.setAuthorized(index, added, s.permitsNode(index, added, room.Authority{}))
	}
}

// readEvent needs hasEvent. If the store has failed, the result is an empty event, which nothing authorises.
func (s *proofSet) readEvent(index proofIndex) *event.Event {
	node, signed := s.nodes.At(index), &pb.SignedEvent{}
	if node.size == 0 {
		return cmp.Or(s.table.graph.findStored(node.id), &event.Event{ID: node.id, Body: &pb.Event{}, Signed: signed})
	}
	encoded := make([]byte, node.size)
	s.events.CopyTo(encoded, node.offset)
	// Neither call can fail: addEvent encoded a valid event, and pages have checksums.
	_ = proto.Unmarshal(encoded, signed)
	decoded, _ := event.Decode(signed)
	return decoded
}

// listAuthIDs returns the authIDs of addEvent.
func (s *proofSet) listAuthIDs(index proofIndex) (authIDs [][]byte) {
	if node := s.nodes.At(index); node.hasAuth {
		authIDs = make([][]byte, len(node.auth))
		for role, authIndex := range node.auth {
			if id := s.nodes.At(authIndex).id; authIndex != 0 {
				authIDs[role] = id[:]
			}
		}
	}
	return authIDs
}

// isEligible is false if no proof can authorise a node.
func (s *proofSet) isEligible(index proofIndex, checked *event.Event) bool {
	return !s.table.isAttached(checked.ID) && (!s.nodes.At(index).isExclusion || s.table.isWithinQuota(checked))
}

// permitsNode checks a node's event against the resolved state, as changed by authority.
func (s *proofSet) permitsNode(index proofIndex, checked *event.Event, authority room.Authority) bool {
	switch {
	case !s.isEligible(index, checked):
		return false
	case s.nodes.At(index).isExclusion:
		return s.table.graph.current.PermitsExclusion(checked.Body, authority)
	default:
		return s.table.graph.current.PermitsEvent(checked.Body, authority)
	}
}

// setAuthorized records the result of a check, and starts or ends an exclusion. It trims the cache.
func (s *proofSet) setAuthorized(index proofIndex, checked *event.Event, isAuthorized bool) {
	s.setPlausible(index, checked, (!isAuthorized || !s.nodes.At(index).isExclusion) && s.isPlausible(index, checked))
	t, node := s.table, s.nodes.At(index)
	if isAuthorized && !node.isStored {
		node.isStored, s.hasStoredLinks = true, true
		link := &pb.ProofLink{Event: checked.GetPublicForm(), AuthEventIds: s.listAuthIDs(index), IsExclusion: node.isExclusion}
		t.graph.addWrite(func(writes *store.Batch) { writes.PutProofLink(t.graph.hash, s.source, checked.ID, link) })
	}
	wasAuthorized := node.isAuthorized
	switch node.isAuthorized = isAuthorized; {
	case !node.isExclusion || isAuthorized == wasAuthorized:
	case isAuthorized:
		t.setProofCount(checked, t.getProofCount(checked.ID)+1)
	default:
		t.setProofCount(checked, max(t.getProofCount(checked.ID)-1, 0)) // It is 0 after observeAttached.
	}
}

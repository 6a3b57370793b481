package engine

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An exclusion is a ban, kick or removal. P4: it applies before it is attached, because other servers can delay
// that. Its proof is its auth events and theirs, down to those that are attached, as one server names them.
//
// Invariant: an unattached exclusion applies if and only if replaying one server's proof on the resolved state
// authorises it. Parents, positions in streams, budgets and the messages of other servers are no input.
// Each event of a proof has only the effect that its signer stated. docs/threat-model.md has the argument.

func isExcludingKind(body *pb.Event) bool {
	member := body.GetMember()
	return body.GetCallRemoval() != nil || (member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && member.UserId != body.Sender && !isUnban(body))
}

func isUnban(body *pb.Event) bool {
	return body.Intent == pb.Intent_INTENT_UNBAN && body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
}

// isOwnRemoval reports whether body removes its sender's devices. Peers need no proof, as its origin writes their leaves.
func isOwnRemoval(body *pb.Event) bool { return body.GetCallRemoval().GetUserId() == body.Sender }

// exclusionTable has a room's unattached exclusions. It exists from the start of a load, and outlives a rebuild.
type exclusionTable struct {
	engine *Engine
	roomID string
	hash   store.RoomHash
	// graph is nil until the load has built it. Nothing is authorised before isRestored is set.
	graph      *controlGraph
	isRestored bool
	sets       []*proofSet
	// applied is nil while no exclusion applies.
	applied *appliedExclusions
}

type appliedExclusions struct {
	targets *roomgraph.ExclusionIndex
	// proofCounts counts the sets that authorise each exclusion.
	proofCounts map[event.ID]int32
	// unitCounts is by origin.
	unitCounts map[string]int
	relay      *relayLog
}

func (e *Engine) newExclusionTable(roomID string) *exclusionTable {
	return &exclusionTable{engine: e, roomID: roomID, hash: store.HashRoomID(roomID)}
}

// findExclusionTable returns nil unless the room is loaded or is being loaded.
func (e *Engine) findExclusionTable(roomID string) *exclusionTable {
	if load := e.loads[roomID]; load != nil {
		return load.exclusions
	}
	if r := e.rooms[roomID]; r != nil && r.isCreated() {
		return r.control.exclusions
	}
	return nil
}

// isAttached reports whether the resolved state accounts for an event.
func (t *exclusionTable) isAttached(id event.ID) bool {
	return t.graph != nil && t.graph.Has(id) && t.graph.waiting.findEvent(id) == 0
}

// observeEvent follows the arrival of any event, stored or not. The origin of an exclusion owes its proof.
func (t *exclusionTable) observeEvent(observed *event.Event) {
	t.addExclusion(store.ProofSource{ServerName: observed.Stream.Origin}, observed)
}

// addExclusion ignores an event that is attached or is no exclusion.
func (t *exclusionTable) addExclusion(source store.ProofSource, added *event.Event) {
	body := added.Body
	if isExcludingKind(body) && (!isOwnRemoval(body) || body.Origin == t.engine.self.Name) && !t.isAttached(added.ID) {
		t.ensureSet(source).addEvent(added, true, nil)
	}
}

// observeAttached leaves an event to the resolved state. The table may be nil.
func (t *exclusionTable) observeAttached(attached *event.Event) {
	if t != nil {
		t.setProofCount(attached, 0)
		t.scheduleReviews()
	}
}

func (t *exclusionTable) scheduleReviews() {
	for _, set := range t.sets {
		set.scheduleReview()
	}
}

func (t *exclusionTable) findSet(source store.ProofSource) *proofSet {
	if index := slices.IndexFunc(t.sets, func(set *proofSet) bool { return set.source == source }); index >= 0 {
		return t.sets[index]
	}
	return nil
}

func (t *exclusionTable) ensureSet(source store.ProofSource) *proofSet {
	set := t.findSet(source)
	if set == nil {
		set = newProofSet(t, source)
		t.sets = append(t.sets, set)
	}
	return set
}

func (t *exclusionTable) deleteSet(deleted *proofSet) {
	if deleted.releasePages(); deleted.hasStoredLinks {
		t.engine.getWrites().DeleteProofLinks(t.hash, deleted.source)
	}
	t.sets = slices.DeleteFunc(t.sets, func(set *proofSet) bool { return set == deleted })
}

func (t *exclusionTable) getProofCount(id event.ID) int32 {
	if t.applied == nil {
		return 0
	}
	return t.applied.proofCounts[id]
}

// isWithinQuota is false only for an origin that has signed more than its control quota.
func (t *exclusionTable) isWithinQuota(exclusion *event.Event) bool {
	return !t.graph.usage.isRefused(exclusion.Stream) &&
		(t.applied == nil || t.getProofCount(exclusion.ID) > 0 || t.applied.unitCounts[exclusion.Stream.Origin] < int(originControlQuota))
}

// setProofCount appends a change of TypeCallRemoval to the graph if the exclusion starts or ends. It trims the cache.
func (t *exclusionTable) setProofCount(exclusion *event.Event, count int32) {
	delta := int(min(count, 1) - min(t.getProofCount(exclusion.ID), 1))
	if count == 0 && delta == 0 {
		return
	}
	if t.applied == nil {
		t.applied = &appliedExclusions{targets: roomgraph.NewExclusionIndex(t.engine.graphPages), proofCounts: make(map[event.ID]int32), unitCounts: make(map[string]int), relay: &relayLog{}}
		t.applied.relay.ids.Attach(t.engine.graphPages)
	}
	if t.applied.proofCounts[exclusion.ID] = count; delta == 0 {
		return
	}
	t.applied.unitCounts[exclusion.Stream.Origin] += delta * countControlUnits(exclusion)
	t.applied.targets.CountEvent(exclusion.Body, delta)
	t.graph.changes = append(t.graph.changes, roomgraph.Change{Type: roomgraph.TypeCallRemoval})
	if count > 0 {
		t.applied.relay.ids.Append(exclusion.ID)
	} else if delete(t.applied.proofCounts, exclusion.ID); len(t.applied.proofCounts) == 0 {
		t.releaseApplied()
	}
}

func (t *exclusionTable) releaseApplied() {
	if t.applied != nil {
		t.applied.targets.ReleasePages()
		t.applied.relay.ids.Release()
		t.applied = nil
	}
}

func (t *exclusionTable) releasePages() {
	for _, set := range t.sets {
		set.releasePages()
	}
	t.releaseApplied()
}

// publishChanges updates the roster, unless the room is still being loaded.
func (t *exclusionTable) publishChanges() {
	if t.graph == nil || len(t.graph.changes) == 0 {
		return
	}
	if r := t.engine.rooms[t.roomID]; r != nil {
		t.engine.applyStateChanges(r, r.control.takeChanges())
		t.engine.markDirty(r)
	}
}

// getReason accepts a nil table.
func (t *exclusionTable) getReason(userID string, id event.MembershipID) pb.LeaveReason {
	if t == nil || t.applied == nil {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return t.applied.targets.GetReason(userID, id)
}

func (g *controlGraph) hasWaitingExclusion(userID string) bool {
	return g.exclusions.getReason(userID, event.MembershipID{}) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
}

// getExclusion returns why a moderator's event ends a membership of a joined user, or UNSPECIFIED.
func (g *controlGraph) getExclusion(userID string, id event.MembershipID) pb.LeaveReason {
	if g.usage.isSuspended(event.GetServerName(userID)) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return cmp.Or(g.exclusions.getReason(userID, id), g.GetRemovalReason(userID, id))
}

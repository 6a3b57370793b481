package graph

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An exclusion is a ban, kick or removal. P4: it applies before it is attached, because other servers can delay
// that. Its proof is its auth events and theirs, down to those that are attached, as one server names them.
//
// Invariant: an unattached exclusion applies if and only if replaying one server's proof on the resolved state
// authorises it. Parents, positions in streams, budgets and the messages of other servers are no input.
// Each event of a proof has only the effect that its signer stated. README.md has the argument.

func isExcludingKind(body *pb.Event) bool {
	member := body.GetMember()
	return body.GetCallRemoval() != nil || (member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && member.UserId != body.Sender && !isUnban(body))
}

func isUnban(body *pb.Event) bool {
	return body.Intent == pb.Intent_INTENT_UNBAN && body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
}

// isOwnRemoval reports whether body removes its sender's devices. Peers need no proof, as its origin writes their leaves.
func isOwnRemoval(body *pb.Event) bool { return body.GetCallRemoval().GetUserId() == body.Sender }

// exclusionTable has a room's unattached exclusions. It outlives a rebuild.
type exclusionTable struct {
	graph *Graph
	sets  []*proofSet
	// applied is nil while no exclusion applies.
	applied *appliedExclusions
	// isReviewDue is set while a set may have a step to review.
	isReviewDue bool
	// isRestoring is set while a load adds the stored proofs, which need not be stored again.
	isRestoring bool
}

type appliedExclusions struct {
	targets *room.ExclusionIndex
	// proofCounts counts the sets that authorise each exclusion.
	proofCounts map[event.ID]int32
	// unitCounts is by origin.
	unitCounts map[string]int
	relay      *relayLog
}

// isAttached reports whether the resolved state accounts for an event.
func (t *exclusionTable) isAttached(id event.ID) bool {
	return t.graph.current.Has(id) && t.graph.current.waiting.findEvent(id) == 0
}

// ObserveEvent follows the arrival of a control event that is not passed to Add.
func (g *Graph) ObserveEvent(observed *event.Event) {
	if isExcludingKind(observed.Body) {
		g.acquire()
		g.exclusions.observeEvent(observed)
	}
}

// observeEvent follows the arrival of any event, stored or not. The origin of an exclusion must send its proof.
func (t *exclusionTable) observeEvent(observed *event.Event) {
	t.addExclusion(store.ProofSource{ServerName: observed.Stream.Origin}, observed)
}

// addExclusion ignores an event that is attached or is no exclusion.
func (t *exclusionTable) addExclusion(source store.ProofSource, added *event.Event) {
	body := added.Body
	if isExcludingKind(body) && (!isOwnRemoval(body) || body.Origin == t.graph.current.LocalServer) && !t.isAttached(added.ID) {
		t.ensureSet(source).addEvent(added, true, nil)
	}
}

// observeAttached leaves an event to the resolved state.
func (t *exclusionTable) observeAttached(attached *event.Event) {
	t.setProofCount(attached, 0)
	t.clearSuspects(attached)
	t.scheduleReviews()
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
	deleted.releasePages()
	if deleted.hasStoredLinks {
		t.graph.addWrite(func(writes *store.Batch) { writes.DeleteProofLinks(t.graph.hash, deleted.source) })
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
	return !t.graph.Usage.IsRefused(exclusion.Stream) &&
		(t.applied == nil || t.getProofCount(exclusion.ID) > 0 || t.applied.unitCounts[exclusion.Stream.Origin] < int(t.graph.Usage.quota))
}

// setProofCount adds a change to the Update if the exclusion starts or ends. It trims the cache.
func (t *exclusionTable) setProofCount(exclusion *event.Event, count int32) {
	delta := int(min(count, 1) - min(t.getProofCount(exclusion.ID), 1))
	if count == 0 && delta == 0 {
		return
	}
	if t.applied == nil {
		t.applied = &appliedExclusions{targets: room.NewExclusionIndex(t.graph.pages), proofCounts: make(map[event.ID]int32), unitCounts: make(map[string]int), relay: &relayLog{cursors: make(map[string]*relayCursor)}}
		t.applied.relay.ids.Attach(t.graph.pages)
	}
	t.applied.proofCounts[exclusion.ID] = count
	if delta == 0 {
		return
	}
	t.applied.unitCounts[exclusion.Stream.Origin] += delta * CountUnits(exclusion)
	t.applied.targets.CountEvent(exclusion.Body, delta)
	t.graph.addExclusionChange()
	if count > 0 {
		t.applied.relay.ids.Append(exclusion.ID)
		return
	}
	delete(t.applied.proofCounts, exclusion.ID)
	if len(t.applied.proofCounts) == 0 {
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

func (t *exclusionTable) getReason(userID string, id event.MembershipID) pb.LeaveReason {
	if t.applied == nil {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	return t.applied.targets.GetReason(userID, id)
}

func (g *Graph) addExclusionChange() {
	change, changes := room.Change{Type: room.TypeCallRemoval}, g.update.Changes
	if len(changes) == 0 || changes[len(changes)-1] != change {
		g.update.Changes = append(g.update.Changes, change)
	}
}

func (t *exclusionTable) runTimers() {
	for _, set := range t.sets {
		set.requestProofs()
	}
	hasAdvanced := t.applied != nil && t.applied.relay.advance(t.graph.pool.options.Clock.Now())
	if hasAdvanced {
		t.graph.update.IsRelayDue = true
	}
}

// restoreStoredProofs is part of a load.
func (t *exclusionTable) restoreStoredProofs() {
	g := t.graph
	t.isRestoring = true
	for token := []byte{}; token != nil && g.isUsable(); {
		rows, nextToken, err := g.pool.options.Store.ListProofLinks(g.hash, token, scanPageSize)
		g.recordFailure(err)
		for _, row := range rows {
			restored, err := event.Decode(row.Link.GetEvent())
			g.recordFailure(err)
			if err == nil {
				set := t.ensureSet(row.Source)
				set.addEvent(restored, row.Link.IsExclusion, row.Link.AuthEventIds)
				set.nodes.At(set.findNode(restored.ID, row.Link.IsExclusion)).isStored, set.hasStoredLinks = true, true
			}
		}
		token = nextToken
	}
	t.isRestoring = false
}

// restoreWaitingEvents ends a load. It reviews every proof, so that the room's first roster has no excluded member.
func (t *exclusionTable) restoreWaitingEvents() {
	g, d := t.graph, t.graph.current
	for index := waitingIndex(1); d.waiting != nil && index < d.waiting.events.Len(); index++ {
		g.pages.Trim()
		if waiting := d.waiting.events.At(index); waiting.isExclusion && !waiting.isAttached {
			if found := d.findStored(waiting.id); found != nil {
				t.observeEvent(found)
			}
		}
	}
	for t.isReviewDue && g.isUsable() {
		t.runReviews(func() {})
	}
}

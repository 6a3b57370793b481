package room

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/event"
)

// A repetition is no new decision. In the search for reverted events it has the causal position of its original, so an
// event that replaces the original supersedes the repetition too, even if it is concurrent with it or precedes it.

// findOriginal returns getOriginal of the event repeatedID, or noNode unless the graph has that event with key.
func (g *Graph) findOriginal(key keyIndex, repeatedID []byte) nodeIndex {
	if len(repeatedID) != len(event.ID{}) {
		return noNode
	}
	repeated, isPresent := g.findNode(event.ID(repeatedID))
	if !isPresent || g.nodes.At(repeated).key != key {
		return noNode
	}
	return g.getOriginal(repeated)
}

// linkRepetition records that the accepted event at index repeats repeatedID, if that is an earlier event of the same key.
func (g *Graph) linkRepetition(index nodeIndex, repeatedID []byte) {
	original := g.findOriginal(g.nodes.At(index).key, repeatedID)
	if original == noNode {
		return
	}
	if g.reverted.originals == nil {
		g.reverted.originals = make(map[nodeIndex]nodeIndex)
	}
	g.reverted.originals[index] = original
}

// getOriginal returns the requested event that the event at index repeats, or index if that is no repetition.
func (g *Graph) getOriginal(index nodeIndex) nodeIndex {
	return cmp.Or(g.reverted.originals[index], index)
}

func (g *Graph) isRepetition(index nodeIndex) bool { return g.getOriginal(index) != index }

// GetRepetitionDelay returns the time from the requested event that id repeats to the event id, by their timestamps. It is 0
// unless the graph has id as a repetition.
func (g *Graph) GetRepetitionDelay(id event.ID) time.Duration {
	index, isPresent := g.findNode(id)
	if !isPresent {
		return 0
	}
	return max(time.UnixMilli(g.nodes.At(index).createdAtMs).Sub(time.UnixMilli(g.nodes.At(g.getOriginal(index)).createdAtMs)), 0)
}

// isSuperseded reports whether index is a repetition whose original a kept event replaces, other than a descendant of
// index. It adds the undecided candidates to awaited.
func (r *resolution) isSuperseded(index nodeIndex, awaited *dependencies) bool {
	original := r.getOriginal(index)
	if original == index || !r.descendsFrom(index, original) {
		return false
	}
	for _, other := range r.listKeyEvents(r.lineages.At(index).key, r.ancestors) {
		decision := r.getOriginal(other)
		if decision == original || !r.descendsFrom(decision, original) || r.descendsFrom(other, index) {
			continue
		}
		switch r.getStatus(other) {
		case statusKept:
			return true
		case statusUndecided:
			awaited.concurrent = append(awaited.concurrent, other)
		case statusDropped:
		}
	}
	return false
}

// listPrerequisites returns the events to repeat ahead of the reverted event at index, if the resolved state has a
// ban of its target that was lifted: the last unban, and for a join the invite that it accepted. If it has a join that
// was ended ahead of an invite, that is the kick, unban or leave.
func (r *resolution) listPrerequisites(index nodeIndex) []nodeIndex {
	source := *r.nodes.At(index)
	current := r.keys.At(source.key).current
	if r.isInviteOfMember(index) {
		departure := source.auth[authTarget]
		for r.nodes.At(departure).getMembership() == membershipInvite {
			r.countStep()
			departure = r.nodes.At(departure).auth[authTarget]
		}
		if r.nodes.At(departure).getMembership() == membershipLeave && r.getStatus(r.getOriginal(departure)) == statusKept && r.descendsFrom(departure, current) {
			return []nodeIndex{departure}
		}
	}
	if r.nodes.At(current).getMembership() != membershipBan {
		return nil
	}
	unban := index
	for unban != noNode && !r.isUnban(r.nodes.At(unban)) {
		r.countStep()
		unban = r.nodes.At(unban).auth[authTarget]
	}
	if unban == noNode || unban == index || source.getMembership() == membershipBan || r.getStatus(unban) != statusKept || !r.descendsFrom(unban, r.getOriginal(current)) {
		return nil
	}
	if previous := source.auth[authTarget]; source.getMembership() == membershipJoin && r.nodes.At(previous).getMembership() == membershipInvite {
		return []nodeIndex{unban, previous}
	}
	return []nodeIndex{unban}
}

// isInviteOfMember reports whether the event at index invites a user who is joined in the resolved state.
func (g *Graph) isInviteOfMember(index nodeIndex) bool {
	source := *g.nodes.At(index)
	return source.getMembership() == membershipInvite && g.nodes.At(g.keys.At(source.key).current).getMembership() == membershipJoin
}

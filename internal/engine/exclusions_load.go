package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// restorePageSize is how many bytes of stored proofs one step of a restore reads.
const restorePageSize = 64 << 10

// exclusionRestore is the last part of a load. It adds the stored proofs and the waiting exclusions to those that
// arrived meanwhile, and reviews them all, so that the room's first roster has no excluded member.
type exclusionRestore struct {
	table *exclusionTable
	// pageToken is nil once the stored proofs are read.
	pageToken    []byte
	waitingIndex waitingIndex
	unreviewed   []*proofSet
}

// newExclusionRestore needs the mutex, and so does every later use of graph.
func newExclusionRestore(table *exclusionTable, stored store.Room, graph *controlGraph) *exclusionRestore {
	table.setGraph(graph)
	restore := &exclusionRestore{table: table}
	if stored.HasProofLinks {
		restore.pageToken = []byte{}
	}
	return restore
}

// advanceRestore needs the mutex. It makes progress even without time, and reports whether work remains.
func (x *exclusionRestore) advanceRestore(hasTime func() bool) bool {
	for isFirstStep := true; isFirstStep || hasTime(); isFirstStep = false {
		switch {
		case x.pageToken != nil:
			x.restoreProofPage()
		case x.table.graph.waiting != nil && x.waitingIndex < x.table.graph.waiting.events.Len():
			x.restoreWaitingEvent()
		case !x.table.isRestored:
			x.table.isRestored, x.unreviewed = true, slices.Clone(x.table.sets)
			x.table.scheduleReviews()
		case len(x.unreviewed) == 0:
			return false
		case x.unreviewed[0].review.isInitialized || !x.unreviewed[0].advanceReview():
			x.unreviewed = x.unreviewed[1:]
		}
	}
	return true
}

func (x *exclusionRestore) restoreProofPage() {
	e := x.table.engine
	rows, pageToken, err := e.getStore().ListProofLinks(x.table.hash, x.pageToken, restorePageSize)
	if e.checkStore(err); err != nil {
		rows, pageToken = nil, nil
	}
	x.pageToken = pageToken
	for _, row := range rows {
		restored, err := event.Decode(row.Link.Event)
		if e.checkStore(err); err == nil {
			set := x.table.ensureSet(row.Source)
			isNew := !set.nodes.At(set.findNode(restored.ID, row.Link.IsExclusion)).hasEvent
			set.addEvent(restored, row.Link.IsExclusion, row.Link.AuthEventIds)
			set.nodes.At(set.findNode(restored.ID, row.Link.IsExclusion)).isStored, set.hasStoredLinks = isNew, true
		}
	}
}

func (x *exclusionRestore) restoreWaitingEvent() {
	x.table.graph.cache.Trim()
	waiting := x.table.graph.waiting.events.At(x.waitingIndex)
	if x.waitingIndex++; waiting.isExclusion && !waiting.isAttached {
		if found := x.table.graph.findStored(waiting.id); found != nil {
			x.table.observeEvent(found)
		}
	}
}

// setGraph follows a load or a rebuild.
func (t *exclusionTable) setGraph(graph *controlGraph) {
	t.graph, graph.exclusions = graph, t
	t.scheduleReviews()
}

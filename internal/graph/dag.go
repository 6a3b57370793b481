package graph

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
)

// dag is the attached events of a Graph, and the stored ones that wait. A rebuild makes a second one.
type dag struct {
	*room.Graph
	owner *Graph
	// waiting and cached are nil while every event is attached.
	waiting *waitingSet
	cached  map[waitingIndex]*event.Event
	// isActive is unset while the dag is being built. Its events then cause no Update and no charge.
	isActive bool
	// suspendedCount is that of the owner's Usage when the dag was built.
	suspendedCount int
	// hasTime reports whether the running resolution may start on a further event.
	hasTime func() bool
	// findStored is the owner's, or that of a load.
	findStored func(event.ID) *event.Event
}

func newDAG(owner *Graph) *dag {
	d := &dag{Graph: room.NewGraph(owner.roomID), owner: owner, suspendedCount: owner.Usage.suspendedCount, hasTime: hasUnlimitedTime}
	d.LocalServer, d.KeyOrder, d.findStored = owner.pool.options.ServerName, owner.pool.options.KeyOrder, owner.findStored
	return d
}

// activate follows the build.
func (d *dag) activate() {
	d.isActive, d.findStored = true, d.owner.findStored
	if d.waiting != nil {
		d.owner.pool.chargeOrigins(d.waiting.origins, 1)
	}
}

func (d *dag) releasePages() {
	d.ReleasePages()
	if d.waiting != nil {
		d.waiting.releasePages()
	}
	for index := range d.cached {
		d.evictEvent(index)
	}
}

// runWithYield has work call yield regularly. Those who use the dag meanwhile must not call it too.
func (d *dag) runWithYield(yield, work func()) {
	var suspend func()
	suspend = func() {
		d.Yield = nil
		yield()
		d.Yield = suspend
	}
	d.Yield = suspend
	defer func() { d.Yield = nil }()
	work()
}

func (d *dag) yieldToOwner() {
	if d.Yield != nil {
		d.Yield()
	}
}

func (d *dag) isKnown(id event.ID) bool { return d.Has(id) || d.waiting.findEvent(id) != 0 }

// isStale reports whether the dag has events of an origin that has been suspended since.
func (d *dag) isStale() bool { return d.suspendedCount < d.owner.Usage.suspendedCount }

func (d *dag) canAdvance() bool {
	return d.waiting.hasReadyEvents() && !d.IsFull() && d.owner.isUsable()
}

func (d *dag) addWaiting(added *event.Event) waitingIndex {
	if d.waiting == nil {
		d.waiting = newWaitingSet(d.owner.pages)
	}
	d.adjustCharge(added, 1)
	if d.isActive {
		for _, set := range d.owner.exclusions.sets {
			set.invalidateSuspects()
		}
	}
	return d.waiting.addEvent(added)
}

func (d *dag) enqueueEvent(added *event.Event) {
	index := d.addWaiting(added)
	d.waiting.markReady(index)
}

func (d *dag) adjustCharge(charged *event.Event, sign int) {
	if d.isActive {
		d.owner.pool.pendingSizes.addCount(charged.Stream.Origin, sign*len(charged.Signed.Body))
	}
}

func (d *dag) addChanges(changes []room.Change) {
	if d.isActive {
		d.owner.update.Changes = append(d.owner.update.Changes, changes...)
	}
}

// attachReady runs one round, and further ones while hasTime holds and no request waits.
func (d *dag) attachReady() {
	for isFirst := true; d.canAdvance() && (isFirst || (d.hasTime() && !d.owner.isAwaited)); isFirst = false {
		d.attachRound()
	}
	d.releaseEmptyWaitingSet()
}

// attachRound gives each origin one quantum, and then resolves the heads. One origin's long fork makes every such
// resolution slow, so the events of a round share it. A round of a job ends early once a request waits, and any
// other once hasTime is false.
func (d *dag) attachRound() {
	var inserted []*event.Event
	mayContinue := func() bool {
		if d.Yield == nil {
			return d.hasTime()
		}
		return len(inserted) == 0 || !d.owner.isAwaited
	}
	d.addChanges(d.Load(func() {
		for quantumCount := len(d.waiting.origins); quantumCount > 0 && d.canAdvance() && mayContinue(); {
			index := d.waiting.popReady()
			if index == 0 {
				quantumCount--
			} else if next := d.readEvent(index); next != nil {
				d.yieldToOwner()
				isInserted := d.insertInQuantum(next, index)
				if isInserted {
					inserted = append(inserted, next)
				}
			}
		}
	}))
	for _, resolved := range inserted {
		d.finishAttachment(resolved, d.waiting.findEvent(resolved.ID))
		if isExcludingKind(resolved.Body) {
			d.yieldToOwner() // Ending a large removal takes milliseconds.
		}
	}
}

// attachNext makes one attempt to attach a ready event, or starts the next origin's quantum.
func (d *dag) attachNext() {
	index := d.waiting.popReady()
	if index != 0 {
		next := d.readEvent(index)
		isInserted := next != nil && d.insertInQuantum(next, index)
		if isInserted {
			d.finishAttachment(next, index)
		}
	}
}

// insertInQuantum is insertEvent for a result of popReady, and charges its cost to the quantum.
func (d *dag) insertInQuantum(next *event.Event, index waitingIndex) bool {
	previousStepCount := d.GetStepCount()
	isInserted := d.insertEvent(next, index)
	d.waiting.ready.quantumCost += CountUnits(next) + (d.GetStepCount()-previousStepCount)/stepsPerUnit
	return isInserted
}

func (d *dag) releaseEmptyWaitingSet() {
	if d.waiting != nil && d.waiting.count == 0 {
		d.waiting.releasePages()
		d.waiting, d.cached = nil, nil
	}
}

// readEvent returns nil only if the store has failed.
func (d *dag) readEvent(index waitingIndex) *event.Event {
	if cached := d.cached[index]; cached != nil {
		return cached
	}
	return d.findStored(d.waiting.events.At(index).id)
}

// attach adds an event to the graph, unless it lacks a parent. index is 0 unless the event is waiting.
func (d *dag) attach(next *event.Event, index waitingIndex) {
	isInserted := d.insertEvent(next, index)
	if isInserted {
		d.finishAttachment(next, index)
	}
}

// insertEvent is the first part of attach, and reports whether the event had its parents.
func (d *dag) insertEvent(next *event.Event, index waitingIndex) bool {
	if missing, isMissing := d.FindMissingParent(next); isMissing {
		if index == 0 {
			index = d.addWaiting(next)
		}
		d.restoreSuspendedEvent(missing)
		d.waiting.awaitParent(index, missing, d.yieldToOwner)
		return false
	}
	// Add fails only for a foreign event or a missing parent.
	result, _ := d.Add(next)
	d.addChanges(result.Changes)
	if d.waiting != nil {
		d.waiting.releaseChildren(next.ID, index, d.yieldToOwner)
	}
	return true
}

// finishAttachment leaves an event to the resolved state. Until then an exclusion applies as a waiting one.
func (d *dag) finishAttachment(resolved *event.Event, index waitingIndex) {
	if index != 0 {
		d.waiting.markAttached(index)
		d.adjustCharge(resolved, -1)
		d.evictEvent(index)
		if index < d.waiting.recordedCount {
			d.owner.setBacklogged(resolved.ID, false)
		}
	}
	if d.isActive {
		d.owner.exclusions.observeAttached(resolved)
		d.owner.update.AttachedIDs = append(d.owner.update.AttachedIDs, resolved.ID)
	}
}

func (d *dag) hasParents(child *event.Event) bool {
	_, isMissing := d.FindMissingParent(child)
	return !isMissing
}

// restoreSuspendedEvent enqueues a parent that is stored, but that the load left out.
func (d *dag) restoreSuspendedEvent(id event.ID) {
	if d.suspendedCount > 0 && d.waiting.findEvent(id) == 0 {
		if stored := d.findStored(id); stored != nil && d.owner.Usage.IsRefused(stored.Stream) && !d.isKnown(id) {
			d.enqueueEvent(stored)
		}
	}
}

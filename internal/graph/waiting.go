package graph

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
)

// waitingIndex is an index into waitingSet.events, or 0 for none.
type waitingIndex uint32

// waitingSet indexes the stored control events of a room that are not in its graph. Each is either ready
// for an attempt to attach it, or waits for one parent. The events are paged, and a pointer to one is
// valid until the cache is next trimmed.
type waitingSet struct {
	events paged.Array[waitingIndex, waitingEvent]
	byID   paged.IndexTable
	cache  *paged.Cache
	// count excludes the attached events, which keep their elements until the set is released.
	count   int
	origins []waitingOrigin
	ready   readyQueues
	// recordedCount is the length of a prefix of events whose unattached ones are in the store's backlog.
	recordedCount waitingIndex
	// missing has the parents that are not in the set. An awaited event replaces one element by at most
	// one other, so Tuning.MaxPendingSize bounds their number.
	missing    map[event.ID]missingParent
	promotions waitingPromotions
}

type waitingEvent struct {
	id event.ID
	// parentID is the parent that the event last waited for, or else id.
	parentID event.ID
	// dependents has the bit of each other origin that waits for the event, directly or not. If there is one, it may
	// also have that of the event's origin, and only the hard limit refuses the event's parents.
	dependents                       originMask
	children                         waitingList
	next                             waitingIndex
	size                             uint32
	originIndex                      uint16
	isReady, isExclusion, isAttached bool
	isModeration                     bool
}

// originMask has a bit for each index into waitingSet.origins, modulo 64. It only orders requests and queues.
type originMask uint64

func getOriginBit(originIndex int) originMask { return 1 << (originIndex % 64) }

// waitingList is a queue that is linked by waitingEvent.next.
type waitingList struct{ first, last waitingIndex }

type waitingOrigin struct {
	name string
	// size is the bytes of the origin's events that are not attached.
	size  int
	queue readyQueue
	// moderationCount is the number of those events for which isModerationKind holds.
	moderationCount int
	locks           waitingLocks
}

type missingParent struct {
	children   waitingList
	dependents originMask
	// originIndex is that of the first child. isRequired is set if a child has dependents or another origin.
	originIndex uint16
	isRequired  bool
}

func newWaitingSet(cache *paged.Cache) *waitingSet {
	w := &waitingSet{cache: cache, byID: paged.NewIndexTable(), missing: make(map[event.ID]missingParent)}
	w.events.Grow(1)
	w.events.Attach(cache)
	w.byID.Attach(cache)
	w.ready.entries.Attach(cache)
	return w
}

func (w *waitingSet) releasePages() {
	w.events.Release()
	w.byID.Release()
	w.ready.entries.Release()
	w.ready.count = 0
}

var eventHashSeed = maphash.MakeSeed()

func hashEventID(id event.ID) uint32 { return uint32(maphash.Comparable(eventHashSeed, id)) }

// findEvent returns 0 unless the event is unattached. The set may be nil.
func (w *waitingSet) findEvent(id event.ID) waitingIndex {
	if w == nil {
		return 0
	}
	index, _ := w.byID.Find(hashEventID(id), func(index uint32) bool {
		candidate := w.events.At(waitingIndex(index))
		return candidate.id == id && !candidate.isAttached
	})
	return waitingIndex(index)
}

func (w *waitingSet) findOrigin(name string) int {
	return slices.IndexFunc(w.origins, func(candidate waitingOrigin) bool { return candidate.name == name })
}

// getSize returns the bytes of an origin's events. The set may be nil.
func (w *waitingSet) getSize(serverName string) int {
	if w == nil || w.findOrigin(serverName) < 0 {
		return 0
	}
	return w.origins[w.findOrigin(serverName)].size
}

// hasMissingParents accepts a nil set.
func (w *waitingSet) hasMissingParents() bool { return w != nil && len(w.missing) > 0 }

// isMissing reports whether an event waits for the absent parent id. The set may be nil.
func (w *waitingSet) isMissing(id event.ID) bool {
	return w != nil && w.missing[id].children.first != 0
}

// isAwaited reports whether parent is missing, and an event of another origin waits for it, directly or not.
func (w *waitingSet) isAwaited(parent *event.Event) bool {
	if parent.Stream.Class != event.ClassControl || !w.isMissing(parent.ID) {
		return false
	}
	missing := w.missing[parent.ID]
	return missing.isRequired || w.origins[missing.originIndex].name != parent.Stream.Origin
}

// addEvent adds an event, which the caller passes to markReady or awaitParent.
func (w *waitingSet) addEvent(added *event.Event) waitingIndex {
	w.cache.Trim()
	originIndex, size := w.findOrigin(added.Stream.Origin), len(added.Signed.Body)
	if originIndex < 0 {
		originIndex, w.origins = len(w.origins), append(w.origins, waitingOrigin{name: strings.Clone(added.Stream.Origin)})
	}
	missing := w.missing[added.ID]
	if !w.isAwaited(added) {
		missing.dependents = 0
	}
	index := w.events.Append(waitingEvent{
		id: added.ID, parentID: added.ID, dependents: missing.dependents, children: missing.children,
		size: uint32(size), originIndex: uint16(originIndex), isExclusion: isExcludingKind(added.Body),
	})
	if isModerationKind(added.Body) {
		w.events.At(index).isModeration = true
		w.origins[originIndex].moderationCount++
	}
	if locks := &w.origins[originIndex].locks; isLock(added.Body) {
		locks.indexes = append(locks.indexes, index)
	}
	w.promotions.addEvent(index, added)
	w.byID.Insert(hashEventID(added.ID), uint32(index))
	delete(w.missing, added.ID)
	w.origins[originIndex].size += size
	w.count++
	return index
}

func (w *waitingSet) appendChild(children *waitingList, index waitingIndex) {
	if children.first == 0 {
		children.first = index
	} else {
		w.events.At(children.last).next = index
	}
	children.last = index
}

// releaseChildren makes the children of an event ready once the graph has it. index is 0 if the event was never
// in the set. yield is called between two children, and may add ready events.
func (w *waitingSet) releaseChildren(id event.ID, index waitingIndex, yield func()) {
	next := w.missing[id].children.first
	delete(w.missing, id)
	if index != 0 {
		next = w.events.At(index).children.first
	}
	for ; next != 0; w.cache.Trim() {
		w.markReady(next)
		child := w.events.At(next)
		next, child.next = child.next, 0
		if next != 0 {
			yield()
		}
	}
}

// markAttached follows releaseChildren once the resolved state accounts for the event.
func (w *waitingSet) markAttached(index waitingIndex) {
	attached := w.events.At(index)
	attached.isAttached = true
	w.origins[attached.originIndex].size -= int(attached.size)
	if attached.isModeration {
		w.origins[attached.originIndex].moderationCount--
	}
	w.promotions.removeEvent(index)
	w.count--
}

// awaitParent makes an event wait, and passes its dependents on to the parent's waiting ancestors. yield
// is called after each of those and may add ready events.
func (w *waitingSet) awaitParent(index waitingIndex, parentID event.ID, yield func()) {
	parent := w.findEvent(parentID)
	child := w.events.At(index)
	child.parentID = parentID
	if parent != 0 {
		w.appendChild(&w.events.At(parent).children, index)
	} else {
		missing, isKnown := w.missing[parentID]
		if !isKnown {
			missing.originIndex = child.originIndex
		}
		w.appendChild(&missing.children, index)
		w.missing[parentID] = missing
	}
	for ; parent != 0; w.cache.Trim() {
		ancestor := w.events.At(parent)
		gained := child.dependents
		if child.originIndex != ancestor.originIndex {
			gained |= getOriginBit(int(child.originIndex))
		}
		gained &^= ancestor.dependents
		if gained == 0 {
			return
		}
		ancestor.dependents |= gained
		if ancestor.isReady {
			w.enqueueForDependents(parent, gained)
			return // It passes its dependents on when it waits again.
		}
		yield()
		child, parent = ancestor, w.findEvent(ancestor.parentID)
	}
	if missing, isKnown := w.missing[child.parentID]; isKnown {
		missing.dependents |= child.dependents | getOriginBit(int(child.originIndex))
		missing.isRequired = missing.isRequired || child.dependents != 0 || child.originIndex != missing.originIndex
		w.missing[child.parentID] = missing
	}
}

// listMissingParents returns up to countLimit parents to request from serverName. Those that its own
// events wait for come first, so that other origins cannot displace them.
func (w *waitingSet) listMissingParents(serverName string, countLimit int) [][]byte {
	var own, others [][]byte
	originIndex := w.findOrigin(serverName)
	for id, missing := range w.missing {
		if originIndex >= 0 && missing.dependents&getOriginBit(originIndex) != 0 {
			own = append(own, slices.Clone(id[:]))
			if len(own) == countLimit {
				break
			}
		} else if missing.isRequired && len(others) < countLimit {
			others = append(others, slices.Clone(id[:]))
		}
	}
	return append(own, others[:min(len(others), countLimit-len(own))]...)
}

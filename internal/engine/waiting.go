package engine

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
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
	ready   waitingList
	// missing has the parents that are not in the set. An awaited event replaces one element by at most
	// one other, so maxPendingSize bounds their number.
	missing map[event.ID]missingParent
}

type waitingEvent struct {
	id event.ID
	// parentID is the parent that the event last waited for, or else id.
	parentID event.ID
	// dependents has the bit of this event's origin, and of each origin that waits for it, directly or not.
	dependents  originMask
	children    waitingList
	next        waitingIndex
	size        uint32
	originIndex uint16
	// isRequired marks an event that another origin builds on. Only the hard limit refuses its parents.
	isRequired              bool
	isExclusion, isAttached bool
}

// originMask has a bit for each index into waitingSet.origins, modulo 64. It only orders requests.
type originMask uint64

func getOriginBit(originIndex int) originMask { return 1 << (originIndex % 64) }

// waitingList is a queue that is linked by waitingEvent.next.
type waitingList struct{ first, last waitingIndex }

type waitingOrigin struct {
	name string
	// size is the bytes of the origin's events that are not attached.
	size int
}

type missingParent struct {
	children   waitingList
	dependents originMask
	// originIndex is that of the first child. isRequired is set if a child is required or has another origin.
	originIndex uint16
	isRequired  bool
}

// newWaitingSet keeps all pages in memory while cache is nil.
func newWaitingSet(cache *paged.Cache) *waitingSet {
	w := &waitingSet{byID: paged.NewIndexTable(), missing: make(map[event.ID]missingParent)}
	w.events.Grow(1)
	w.enablePaging(cache)
	return w
}

func (w *waitingSet) enablePaging(cache *paged.Cache) {
	if cache != w.cache {
		w.cache = cache
		w.events.Attach(cache)
		w.byID.Attach(cache)
	}
}

func (w *waitingSet) releasePages() {
	w.events.Release()
	w.byID.Release()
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

// hasMissingParents and hasReadyEvents accept a nil set.
func (w *waitingSet) hasMissingParents() bool { return w != nil && len(w.missing) > 0 }
func (w *waitingSet) hasReadyEvents() bool    { return w != nil && w.ready.first != 0 }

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
	index := w.events.Append(waitingEvent{
		id: added.ID, parentID: added.ID, dependents: missing.dependents | getOriginBit(originIndex), children: missing.children,
		size: uint32(size), originIndex: uint16(originIndex), isRequired: w.isAwaited(added),
		isExclusion: isExcludingKind(added.Body),
	})
	w.byID.Insert(hashEventID(added.ID), uint32(index))
	delete(w.missing, added.ID)
	w.origins[originIndex].size += size
	w.count++
	return index
}

func (w *waitingSet) appendList(list *waitingList, appended waitingList) {
	switch {
	case appended.first == 0:
	case list.first == 0:
		*list = appended
	default:
		w.events.At(list.last).next = appended.first
		list.last = appended.last
	}
}

func (w *waitingSet) markReady(index waitingIndex) { w.appendList(&w.ready, waitingList{index, index}) }

// popReady returns an event, which the caller passes to markAttached or awaitParent.
func (w *waitingSet) popReady() waitingIndex {
	w.cache.Trim()
	index := w.ready.first
	popped := w.events.At(index)
	w.ready.first, popped.next = popped.next, 0
	return index
}

// markAttached makes the children of an event ready. index is 0 if the event was never in the set.
func (w *waitingSet) markAttached(id event.ID, index waitingIndex) {
	children := w.missing[id].children
	if delete(w.missing, id); index != 0 {
		attached := w.events.At(index)
		children, attached.isAttached = attached.children, true
		w.origins[attached.originIndex].size -= int(attached.size)
		w.count--
	}
	w.appendList(&w.ready, children)
}

// awaitParent makes an event wait, and passes its dependents on to the parent's waiting ancestors. yield
// is nil, or is called after each of those and may add ready events.
func (w *waitingSet) awaitParent(index waitingIndex, parentID event.ID, yield func()) {
	parent := w.findEvent(parentID)
	child := w.events.At(index)
	if child.parentID = parentID; parent != 0 {
		w.appendList(&w.events.At(parent).children, waitingList{index, index})
	} else {
		missing, isKnown := w.missing[parentID]
		if !isKnown {
			missing.originIndex = child.originIndex
		}
		w.appendList(&missing.children, waitingList{index, index})
		w.missing[parentID] = missing
	}
	for ; parent != 0; w.cache.Trim() {
		ancestor := w.events.At(parent)
		dependents := ancestor.dependents | child.dependents
		isRequired := ancestor.isRequired || child.isRequired || child.originIndex != ancestor.originIndex
		if dependents == ancestor.dependents && isRequired == ancestor.isRequired {
			return
		}
		ancestor.dependents, ancestor.isRequired = dependents, isRequired
		if yield != nil {
			yield()
		}
		child, parent = ancestor, w.findEvent(ancestor.parentID)
	}
	// A ready event has no missing parent, and passes its dependents on when it waits again.
	if missing, isKnown := w.missing[child.parentID]; isKnown {
		missing.dependents |= child.dependents
		missing.isRequired = missing.isRequired || child.isRequired || child.originIndex != missing.originIndex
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
			if own = append(own, slices.Clone(id[:])); len(own) == countLimit {
				break
			}
		} else if missing.isRequired && len(others) < countLimit {
			others = append(others, slices.Clone(id[:]))
		}
	}
	return append(own, others[:min(len(others), countLimit-len(own))]...)
}

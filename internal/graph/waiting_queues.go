package graph

import "github.com/rollcall/rollcall/internal/platform/paged"

// Origins attach their ready events round-robin. An event is in the queue of its own origin and of each
// origin that waits for it, so an origin's progress depends only on its own events and their ancestors.

// maxQuantumCost ends a quantum. An attempt costs the units of its event, and one for each stepsPerUnit steps of the graph.
const (
	maxQuantumCost = 512
	stepsPerUnit   = 32
)

// readyQueues has the storage and the schedule of the origins' queues.
type readyQueues struct {
	entries   paged.Array[entryNumber, readyEntry]
	firstFree entryNumber
	// count is the number of ready events.
	count int
	// originIndex has the quantum, and has used quantumCost of it.
	originIndex, quantumCost int
}

// entryNumber is one more than an index into readyQueues.entries, or 0 for none.
type entryNumber uint32

// readyEntry is stale while its event is not ready.
type readyEntry struct {
	index waitingIndex
	next  entryNumber
}

type readyQueue struct{ first, last entryNumber }

func (q *readyQueues) pushEntry(queue *readyQueue, index waitingIndex) {
	number := q.firstFree
	if number == 0 {
		number = q.entries.Append(readyEntry{}) + 1
	}
	entry := q.entries.At(number - 1)
	q.firstFree, *entry = entry.next, (readyEntry{index: index})
	if queue.first == 0 {
		queue.first = number
	} else {
		q.entries.At(queue.last - 1).next = number
	}
	queue.last = number
}

func (q *readyQueues) popEntry(queue *readyQueue) waitingIndex {
	entry := q.entries.At(queue.first - 1)
	queue.first, q.firstFree, entry.next = entry.next, queue.first, q.firstFree
	return entry.index
}

// hasReadyEvents accepts a nil set.
func (w *waitingSet) hasReadyEvents() bool { return w != nil && w.ready.count > 0 }

func (w *waitingSet) markReady(index waitingIndex) {
	marked := w.events.At(index)
	marked.isReady = true
	w.ready.count++
	w.ready.pushEntry(&w.origins[marked.originIndex].queue, index)
	w.enqueueForDependents(index, marked.dependents)
}

func (w *waitingSet) enqueueForDependents(index waitingIndex, dependents originMask) {
	for originIndex := 0; dependents != 0 && originIndex < len(w.origins); originIndex++ {
		if dependent := &w.origins[originIndex]; dependents&getOriginBit(originIndex) != 0 && dependent.size > 0 {
			w.ready.pushEntry(&dependent.queue, index)
		}
	}
}

// popReady returns the next event of the quantum, which the caller passes to releaseChildren or awaitParent. If
// the quantum is over, it starts that of the next origin and returns 0.
func (w *waitingSet) popReady() waitingIndex {
	for queue := &w.origins[w.ready.originIndex].queue; queue.first != 0 && w.ready.quantumCost < maxQuantumCost; {
		w.cache.Trim()
		index := w.ready.popEntry(queue)
		if w.events.At(index).isReady {
			w.events.At(index).isReady = false
			w.ready.count--
			return index
		}
	}
	w.ready.originIndex, w.ready.quantumCost = (w.ready.originIndex+1)%len(w.origins), 0
	return 0
}

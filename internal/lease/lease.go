// Package lease tracks the deadlines at which a home server publishes the leaves of silent devices.
// It is pure and not safe for concurrent use. Leases are never stored: after a start, each live
// entry of the server's own gets an overdue lease.
package lease

import (
	"container/heap"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Lease is the deadline of one holder, which may embed it. It must not be copied after Table.Add.
type Lease[Holder any] struct {
	holder   Holder
	deadline clock.Time
	// heapIndex is -1 once the lease has fired or been removed.
	heapIndex int
}

// Extend records a keep-alive that was written no earlier than writtenAt.
func (l *Lease[Holder]) Extend(writtenAt clock.Time) {
	l.deadline = max(l.deadline, writtenAt.Add(limits.LeaseDelay))
}

// Table holds the running leases. The zero Table is empty.
type Table[Holder any] struct {
	queue leaseHeap[Holder]
}

// Add starts the unused lease added as of a keep-alive written at writtenAt. Zero makes it overdue.
func (t *Table[Holder]) Add(added *Lease[Holder], holder Holder, writtenAt clock.Time) {
	added.holder, added.deadline = holder, writtenAt.Add(limits.LeaseDelay)
	heap.Push(&t.queue, added)
}

// Remove cancels a lease. It ignores one that has fired or been removed.
func (t *Table[Holder]) Remove(removed *Lease[Holder]) {
	if removed.heapIndex >= 0 {
		heap.Remove(&t.queue, removed.heapIndex)
	}
}

// Restore puts back a lease that PopDue has removed, if a keep-alive has since extended it beyond now.
// It reports whether it did.
func (t *Table[Holder]) Restore(popped *Lease[Holder], now clock.Time) bool {
	if popped.deadline <= now {
		return false
	}
	heap.Push(&t.queue, popped)
	return true
}

func (t *Table[Holder]) hasOverdue(now clock.Time) bool {
	for len(t.queue) > 0 && t.queue[0].queuedDeadline <= now {
		first := &t.queue[0]
		if first.lease.deadline <= now {
			return true
		}
		first.queuedDeadline = first.lease.deadline
		heap.Fix(&t.queue, 0)
	}
	return false
}

// PopDue removes one lease that is past its deadline, and returns its holder.
func (t *Table[Holder]) PopDue(now clock.Time) (holder Holder, ok bool) {
	if !t.hasOverdue(now) {
		return holder, false
	}
	return heap.Pop(&t.queue).(*Lease[Holder]).holder, true
}

// Len returns the number of running leases.
func (t *Table[Holder]) Len() int { return len(t.queue) }

type leaseHeap[Holder any] []queuedLease[Holder]

type queuedLease[Holder any] struct {
	// queuedDeadline orders the heap and is at most the lease's deadline. A keep-alive leaves it alone, so a
	// lease moves in the heap once per lease delay instead of once per keep-alive.
	queuedDeadline clock.Time
	lease          *Lease[Holder]
}

func (h leaseHeap[Holder]) Len() int           { return len(h) }
func (h leaseHeap[Holder]) Less(i, j int) bool { return h[i].queuedDeadline < h[j].queuedDeadline }

func (h leaseHeap[Holder]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].lease.heapIndex, h[j].lease.heapIndex = i, j
}

func (h *leaseHeap[Holder]) Push(value any) {
	pushed := value.(*Lease[Holder])
	pushed.heapIndex = len(*h)
	*h = append(*h, queuedLease[Holder]{pushed.deadline, pushed})
}

func (h *leaseHeap[Holder]) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last].lease
	(*h)[last], *h, popped.heapIndex = queuedLease[Holder]{}, (*h)[:last], -1
	return popped
}

package edge

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// minApplierRoomCount is the least rooms that are worth a goroutine.
const minApplierRoomCount = 128

// takeover brings the edge's rooms up to date with a new core, one room at a time. A room is pending until that core's first
// update of it, which lists the whole roster. Link.applyMutex guards the fields.
type takeover struct {
	link *Link
	// pendingRooms is nil before the first complete batch and after the takeover. staleRooms is the part of it in which
	// this server's confirmation stands still.
	pendingRooms, staleRooms map[*room]struct{}
	// hasRecentLeases is set if the lease replica was current when the link began. Otherwise it is so only once the core has listed every lease.
	hasRecentLeases bool
	// hasDeferredRooms is that of the last batch with leases. It needs no lock.
	hasDeferredRooms atomic.Bool
}

// applyRooms applies the rooms of batch.
func (t *takeover) applyRooms(batch *pb.CoreBatch, convertTime func(clock.Time) clock.Time) {
	e := t.link.edge
	updates := batch.Rooms
	if batch.IsComplete {
		t.markAllPending()
		updates = e.addRooms(updates, convertTime)
	}
	for _, update := range updates {
		r := e.findRoom(update.RoomId)
		_, isPending := t.pendingRooms[r]
		switch {
		case update.IsStale && isPending:
			r.stopFollowing(true)
			t.staleRooms[r] = struct{}{}
		case update.IsStale:
		case update.IsUnloaded:
			t.finishRoom(r)
			e.removeRoom(update.RoomId)
		default:
			t.finishRoom(r)
			r = e.ensureRoom(update.RoomId)
			t.link.dormant.resumeRemovedMembers(r, update, isPending)
			r.applyUpdate(update, isPending, convertTime)
		}
	}
	if batch.IsComplete && !batch.KeepsOmittedRooms {
		for omitted := range t.pendingRooms {
			t.finishRoom(omitted)
			e.removeRoom(omitted.id)
		}
	}
	if batch.Leases != nil {
		t.hasDeferredRooms.Store(batch.HasDeferredRooms)
	}
	if t.pendingRooms != nil && len(t.pendingRooms) == 0 && batch.Leases != nil && !batch.HasDeferredRooms {
		t.pendingRooms, t.staleRooms = nil, nil
		e.leases.deleteUnlisted()
		e.options.Logger.Debug("the core has updated every room")
	}
}

// addRooms applies, on every thread, the updates of a complete batch whose rooms the edge lacks, as it does all after a start. It returns the others.
func (e *Edge) addRooms(updates []*pb.RoomUpdate, convertTime func(clock.Time) clock.Time) (others []*pb.RoomUpdate) {
	var added []*pb.RoomUpdate
	for _, update := range updates {
		if update.IsStale || update.IsUnloaded || e.findRoom(update.RoomId) != nil {
			others = append(others, update)
		} else {
			added = append(added, update)
		}
	}
	var appliers sync.WaitGroup
	for part := range slices.Chunk(added, max(len(added)/runtime.GOMAXPROCS(0)+1, minApplierRoomCount)) {
		appliers.Go(func() {
			for _, update := range part {
				e.ensureRoom(update.RoomId).applyUpdate(update, false, convertTime)
			}
		})
	}
	appliers.Wait()
	return others
}

func (t *takeover) markAllPending() {
	rooms := t.link.edge.listRooms()
	t.pendingRooms, t.staleRooms = make(map[*room]struct{}, len(rooms)), map[*room]struct{}{}
	for _, r := range rooms {
		t.pendingRooms[r] = struct{}{}
		r.stopFollowing(false)
	}
}

// markUnchanged follows the finalisation of a batch with an early answer in a room. The core has had no removal in that room since the
// edge's replica, so the finalisation holds for it as for an adopted room, and the device may get a snapshot (P3).
func (t *takeover) markUnchanged(roomID string) {
	r := t.link.edge.findRoom(roomID)
	_, isPending := t.pendingRooms[r]
	if _, isStale := t.staleRooms[r]; isPending && !isStale {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pendingSince = clock.Time(r.edge.rostersFinalizedAt.Load())
	}
}

func (t *takeover) finishRoom(r *room) {
	delete(t.pendingRooms, r)
	delete(t.staleRooms, r)
}

// logGap reports the time since the previous core's last confirmation, once the new core confirms every room. It must precede
// the renewals of batch.
func (t *takeover) logGap(batch *pb.CoreBatch) {
	e := t.link.edge
	if batch.IsComplete {
		e.gapStartedAt.CompareAndSwap(0, e.self.confirmedAt.Load())
	}
	if t.link.isSynchronized.Load() && len(t.staleRooms) == 0 && e.gapStartedAt.Load() != 0 {
		e.options.Logger.Info("confirmations have resumed", "gap", e.options.Clock.Now().Sub(clock.Time(e.gapStartedAt.Swap(0))).Round(time.Millisecond))
	}
}

// stopFollowing keeps a new core's renewals from confirming the other servers in r, and with includesOwn this one too.
func (r *room) stopFollowing(includesOwn bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingSince = cmp.Or(r.pendingSince, clock.Time(r.edge.rostersFinalizedAt.Load()))
	for _, o := range r.origins {
		if includesOwn || o.server != r.edge.self {
			o.stopFollowing()
		}
	}
}

func (o *origin) stopFollowing() {
	o.confirmedAt, o.expiryDates, o.isFollowing = o.getConfirmedAt(), o.getExpiryDates(), false
}

func (e *Edge) listRooms() []*room {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Collect(maps.Values(e.rooms))
}

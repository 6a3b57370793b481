package edge

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxDeferralAge is the age of the lease replica from which no session waits for its room. P6: it is below limits.MaxHandoverAge.
const maxDeferralAge = limits.MaxHandoverAge - time.Second

// takeover passes the edge's rooms and sessions to a new core, one room at a time. A room is pending until that core's first
// update of it, which lists the whole roster. The sessions of a pending room are deferred: the core does not know them, and
// gets their last keep-alives with their resumes. Link.applyMutex guards all fields but defersSessions.
type takeover struct {
	link *Link
	// defersSessions is set until the core has no deferred room, or the lease replica is maxDeferralAge old.
	defersSessions atomic.Bool
	// pendingRooms is nil before the first complete batch and after the takeover. staleRooms is the part of it in which
	// this server's confirmation stands still.
	pendingRooms, staleRooms map[*room]struct{}
}

// start resumes the sessions that cannot wait for their rooms.
func (t *takeover) start() {
	e := t.link.edge
	e.leases.beginListing()
	if remaining := maxDeferralAge - e.GetLeaseReplicaAge(); t.defersSessions.Load() {
		clock.AfterFunc(e.options.Clock, max(remaining, 0), t.resumeAllSessions)
	}
	t.link.sendPendingResumes()
	for _, open := range e.listSessions() {
		open.mutex.Lock()
		open.ensureLinkUnlessDeferred()
		open.mutex.Unlock()
	}
}

// ensureLinkUnlessDeferred is ensureLink, but returns nil for a deferred session.
func (s *session) ensureLinkUnlessDeferred() *Link {
	if link := s.edge.link.Load(); link != nil && link != s.link && s.outbox != nil && link.takeover.defersSessions.Load() {
		return nil
	}
	return s.ensureLink()
}

// resumeAllSessions needs no applyMutex. Only its first call has an effect.
func (t *takeover) resumeAllSessions() {
	if e := t.link.edge; t.defersSessions.Swap(false) && e.link.Load() == t.link {
		resumeSessions(e.listSessions())
		e.options.Logger.Info("all sessions have been passed to the new core")
	}
}

func resumeSessions(sessions []*session) {
	for _, open := range sessions {
		open.mutex.Lock()
		open.ensureLink()
		open.mutex.Unlock()
	}
}

// applyRooms applies the rooms of batch.
func (t *takeover) applyRooms(batch *pb.CoreBatch, convertTime func(clock.Time) clock.Time) {
	e := t.link.edge
	if batch.IsComplete {
		t.markAllPending()
	}
	for _, update := range batch.Rooms {
		r := e.findRoom(update.RoomId)
		_, isPending := t.pendingRooms[r]
		switch {
		case update.IsStale && !isPending:
			continue
		case update.IsStale:
			r.stopFollowing(true)
			t.staleRooms[r] = struct{}{}
		case update.IsUnloaded:
			t.finishRoom(r)
			e.removeRoom(update.RoomId)
			continue
		default:
			t.finishRoom(r)
			e.ensureRoom(update.RoomId).applyUpdate(update, isPending, convertTime)
		}
		if isPending {
			resumeSessions(r.listSessions())
		}
	}
	if batch.IsComplete && !batch.KeepsOmittedRooms {
		for omitted := range t.pendingRooms {
			t.finishRoom(omitted)
			e.removeRoom(omitted.id)
		}
	}
	if t.pendingRooms != nil && len(t.pendingRooms) == 0 && !t.defersSessions.Load() && batch.Leases != nil && !batch.HasDeferredRooms {
		t.pendingRooms, t.staleRooms = nil, nil
		e.leases.deleteUnlisted()
	}
}

func (t *takeover) markAllPending() {
	rooms := t.link.edge.listRooms()
	t.pendingRooms, t.staleRooms = make(map[*room]struct{}, len(rooms)), map[*room]struct{}{}
	for _, r := range rooms {
		t.pendingRooms[r] = struct{}{}
		r.stopFollowing(false)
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
	r.pendingSince = cmp.Or(r.pendingSince, clock.Time(r.edge.rostersSealedAt.Load()))
	for _, o := range r.origins {
		if includesOwn || o.server != r.edge.self {
			o.stopFollowing()
		}
	}
}

func (o *origin) stopFollowing() {
	o.confirmedAt, o.expiryDates, o.isFollowing = o.getConfirmedAt(), o.getExpiryDates(), false
}

func (r *room) listSessions() (sessions []*session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, own := range r.outboxes {
		if own.session != nil {
			sessions = append(sessions, own.session)
		}
	}
	return sessions
}

func (e *Edge) listRooms() []*room {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.Collect(maps.Values(e.rooms))
}

package core

import (
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A parent that marks do not bring is fetched by ID, and may be taken beyond its origin's quota.

func (e *Engine) serveParents(r *room, reader *replication.Origin, asked *pb.ParentRequest) {
	if !e.replication.MayRead(reader) {
		return
	}
	if events := r.control.ReadParents(asked.EventIds, replication.MaxPageSize); len(events) > 0 {
		e.ensurePeer(reader.Peer.Name).quota.ChargeWork(len(events))
		e.replication.SendToPeer(reader.Peer, replication.NewEventsMessage(r.ID, &pb.EventBatch{Events: events}))
	}
}

// applyAwaited takes a control event out of order, if another origin waits for it, and reports whether it did. The
// event is new once more when its stream reaches it.
func (e *Engine) applyAwaited(r *room, writer *replication.Origin, awaited *event.Event, source eventSource) bool {
	isAdmitted := r.control.IsAwaited(awaited) && e.admitAwaited(r, awaited, source)
	if !isAdmitted {
		return false
	}
	e.addControlEvent(r, awaited, source)
	e.storeEvent(r, awaited, source)
	e.storePosition(r, e.replication.RecordOutOfOrder(writer, awaited))
	return true
}

// exhaustedUnitCount replaces a count in Engine.revokedUnitCounts that has reached its limit.
const exhaustedUnitCount = math.MaxInt32

// admitAwaited applies the hard limit. A refusal can split the room, so revoking the origin must end it: each
// run takes up to another hard limit of revoked origins' events. A mirror has only what was admitted once.
func (e *Engine) admitAwaited(r *room, awaited *event.Event, source eventSource) bool {
	origin, unitCount := awaited.Stream.Origin, graph.CountUnits(awaited)
	switch {
	case source == fromMirror || r.control.Usage.IsWithinHardLimit(awaited):
		return true
	case e.options.Directory.IsActive(origin):
		if !slices.Contains(r.awaitingRevocation, origin) {
			e.options.Logger.Warn("the room is at its hard limit, and refuses the server's events until it is revoked", "peer", origin, "room", r.ID)
			r.awaitingRevocation = append(r.awaitingRevocation, origin)
		}
		e.markTimed(r)
		return false
	case e.revokedUnitCounts[r.hash]+unitCount > r.control.Usage.GetHardLimit():
		if e.revokedUnitCounts[r.hash] != exhaustedUnitCount {
			e.options.Logger.Warn("the room refuses further events of revoked servers until the next start", "room", r.ID)
		}
		e.revokedUnitCounts[r.hash] = exhaustedUnitCount
		return false
	}
	e.revokedUnitCounts[r.hash] += unitCount
	return true
}

// advanceRevocations asks again for refused parents once their origin is revoked, and reports whether the room still awaits a revocation.
func (e *Engine) advanceRevocations(r *room) (isWaiting bool) {
	previousCount := len(r.awaitingRevocation)
	r.awaitingRevocation = slices.DeleteFunc(r.awaitingRevocation, func(origin string) bool { return !e.options.Directory.IsActive(origin) })
	if len(r.awaitingRevocation) < previousCount {
		e.fetchMissingParents(r)
	}
	return e.advanceSuspects(r) || len(r.awaitingRevocation) > 0
}

func (e *Engine) fetchMissingParents(r *room) {
	if r.control.HasMissingParents() {
		for _, remote := range r.ListRemoteOrigins() {
			e.replication.ScheduleParentFetch(remote)
		}
	}
}

// checkSplit refuses a new member while the hard limit keeps events of a server with a moderator, and so possibly a lock, out of the graph.
func (r *room) checkSplit() error {
	if !r.control.Usage.IsAtHardLimit() || !r.control.HasMissingParents() {
		return nil
	}
	for _, remote := range r.ListRemoteOrigins() {
		if name := remote.Peer.Name; r.engine.options.Directory.IsActive(name) && r.control.HasWaitingEvents(name) && r.getState().HasModerator(name) {
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second,
				"room %s is at its hard limit and cannot attach events of server %s, so it admits no new member until the servers that filled it are revoked", r.ID, name)
		}
	}
	return nil
}

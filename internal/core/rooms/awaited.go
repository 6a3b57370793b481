package rooms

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

// applyAwaited takes a control event out of order, if another origin waits for it, and reports whether it did. The
// event is new once more when its stream reaches it.
func (r *Room) applyAwaited(writer *replication.Origin, awaited *event.Event, source graph.Source) bool {
	isAdmitted := r.Control.IsAwaited(awaited) && r.admitAwaited(awaited, source)
	if !isAdmitted {
		return false
	}
	r.addControlEvent(awaited, source)
	r.storeEvent(awaited, source)
	r.storePosition(r.table.Replication.RecordOutOfOrder(writer, awaited))
	return true
}

// exhaustedUnitCount replaces a count in Table.revokedUnitCounts that has reached its limit.
const exhaustedUnitCount = math.MaxInt32

// admitAwaited applies the hard limit. A refusal can split the room, so revoking the origin must end it: each
// run takes up to another hard limit of revoked origins' events. A mirror has only what was admitted once.
func (r *Room) admitAwaited(awaited *event.Event, source graph.Source) bool {
	origin, unitCount := awaited.Stream.Origin, graph.CountUnits(awaited)
	switch {
	case source == graph.FromMirror || r.Control.Usage.IsWithinHardLimit(awaited):
		return true
	case r.table.Directory.IsActive(origin):
		if !slices.Contains(r.awaitingRevocation, origin) {
			r.table.Logger.Warn("the room is at its hard limit, and refuses the server's events until it is revoked", "peer", origin, "room", r.ID)
			r.awaitingRevocation = append(r.awaitingRevocation, origin)
		}
		r.markTimed()
		return false
	case r.table.revokedUnitCounts[r.Hash]+unitCount > r.Control.Usage.GetHardLimit():
		if r.table.revokedUnitCounts[r.Hash] != exhaustedUnitCount {
			r.table.Logger.Warn("the room refuses further events of revoked servers until the next start", "room", r.ID)
		}
		r.table.revokedUnitCounts[r.Hash] = exhaustedUnitCount
		return false
	}
	r.table.revokedUnitCounts[r.Hash] += unitCount
	return true
}

// advanceRevocations asks again for refused parents once their origin is revoked, and reports whether the room still awaits a revocation.
func (r *Room) advanceRevocations() (isWaiting bool) {
	previousCount := len(r.awaitingRevocation)
	r.awaitingRevocation = slices.DeleteFunc(r.awaitingRevocation, func(origin string) bool { return !r.table.Directory.IsActive(origin) })
	if len(r.awaitingRevocation) < previousCount {
		r.fetchMissingParents()
	}
	return r.advanceSuspects() || len(r.awaitingRevocation) > 0
}

func (r *Room) fetchMissingParents() {
	if r.Control.HasMissingParents() {
		for _, remote := range r.ListRemoteOrigins() {
			r.table.Replication.ScheduleParentFetch(remote)
		}
	}
}

// checkSplit refuses a new member while the hard limit keeps events of a server with a moderator, and so possibly a lock, out of the graph.
func (r *Room) checkSplit() error {
	if !r.Control.Usage.IsAtHardLimit() || !r.Control.HasMissingParents() {
		return nil
	}
	for _, remote := range r.ListRemoteOrigins() {
		if name := remote.Peer.Name; r.table.Directory.IsActive(name) && r.Control.HasWaitingEvents(name) && r.GetState().HasModerator(name) {
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second,
				"room %s is at its hard limit and cannot attach events of server %s, so it admits no new member until the servers that filled it are revoked", r.ID, name)
		}
	}
	return nil
}

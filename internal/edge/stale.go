package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// maxReplicaAge is the age of the core's last finalisation beyond which no member is added to a device's roster. P3: the
	// member may have left since, and the rest of limits.RosterFreshness is for the leave's and the write's transit.
	maxReplicaAge = limits.RosterFreshness - time.Second
	// staleRetryDelay is how often a write that waits for a newer finalisation is repeated.
	staleRetryDelay = 100 * time.Millisecond
)

// isReplicaStale reports whether a pause or a slow disk has made the rosters old.
func (e *Edge) isReplicaStale(now clock.Time) bool {
	finalizedAt := clock.Time(e.rostersFinalizedAt.Load())
	return finalizedAt != 0 && now.Sub(finalizedAt) > maxReplicaAge
}

// getRosterTime returns the time up to which r has the core's removals. It needs r.mutex.
func (r *room) getRosterTime(now clock.Time) clock.Time {
	return min(cmp.Or(r.pendingSince, clock.Time(r.edge.rostersFinalizedAt.Load()), now), now)
}

// hasStaleAddition reports whether the next write to s would add a member from a stale replica, or would make the device
// apply a late frame that does. The whole write must then wait, since its confirmations and keys depend on its roster.
func (r *room) hasStaleAddition(s *session, now clock.Time) bool {
	if now.Sub(r.getRosterTime(now)) <= maxReplicaAge {
		return false
	}
	own, log := s.outbox, s.outbox.getChangeLog()
	return s.mayHaveLateAddition || own.version < log.oldestVersion || own.version < log.lastAddedVersion && slices.ContainsFunc(log.changes, func(logged change) bool {
		return !logged.listing.isRemoved && logged.listing.addedVersion > own.version
	})
}

// checkAdditionFlushed clears s.mayHaveLateAddition if the socket took every frame before the replica became stale. It needs s.mutex.
func (s *session) checkAdditionFlushed() {
	s.mayHaveLateAddition = s.mayHaveLateAddition && (!s.connection.IsWritable() || s.edge.isReplicaStale(s.edge.options.Clock.Now()))
}

package edge

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// maxReplicaAge is the age of the core's last seal beyond which no member is added to a device's roster. P3: the
	// member may have left since, and the rest of limits.RosterFreshness is for the leave's and the write's transit.
	maxReplicaAge = limits.RosterFreshness - time.Second
	// staleRetryDelay is how often a write that waits for a newer seal is repeated.
	staleRetryDelay = 100 * time.Millisecond
)

// hasStaleAddition reports whether the next write to own would add a member from a replica that a pause or a slow
// disk has made old. The whole write must then wait, since its confirmations and keys depend on its roster.
func (r *room) hasStaleAddition(own *outbox, now clock.Time) bool {
	sealedAt := clock.Time(r.edge.leases.sealedAt.Load())
	if own.version == r.version || sealedAt == 0 || now.Sub(sealedAt) <= maxReplicaAge {
		return false
	}
	return own.version < r.oldestVersion || slices.ContainsFunc(r.changes, func(logged change) bool {
		return !logged.member.isRemoved && logged.member.addedVersion > own.version
	})
}

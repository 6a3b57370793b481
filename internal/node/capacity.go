package node

import (
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node is much faster than another from fasterFactor times its availability, plus fasterMarginPercent. Equal machines
// differ by less, even while one's report is a second old.
const (
	fasterFactor        = 3
	fasterMarginPercent = 20
)

// SetCapacity sets what the leader lists for this node. capacity must not change.
func (n *Node) SetCapacity(capacity *pb.NodeCapacity) { n.capacity.Store(capacity) }

// IsMuchFaster reports whether a node with capacity, which may be nil, is much faster than one with availabilityPercent.
func IsMuchFaster(capacity *pb.NodeCapacity, availabilityPercent uint32) bool {
	return capacity.GetAvailabilityPercent() >= fasterFactor*availabilityPercent+fasterMarginPercent
}

// compareAvailability is zero unless both capacities are known, and one node is much faster.
func compareAvailability(a, b *pb.NodeCapacity) int {
	if a == nil || b == nil {
		return 0
	}
	return countTrue(IsMuchFaster(a, b.AvailabilityPercent)) - countTrue(IsMuchFaster(b, a.AvailabilityPercent))
}

// syncTimer times the fsyncs of the log. Only Run changes it.
type syncTimer struct {
	// startedAt is the clock.Time of the running fsync, or zero. lastDuration is the time.Duration of the one before.
	startedAt, lastDuration atomic.Int64
}

func (t *syncTimer) recordEnd(timeSource clock.Clock) {
	t.lastDuration.Store(int64(timeSource.Now().Sub(clock.Time(t.startedAt.Swap(0)))))
}

// GetSyncDurations returns for how long the present fsync of the log has run, and the duration of the previous one. Both are zero between fsyncs.
func (n *Node) GetSyncDurations() (running, previous time.Duration) {
	startedAt := clock.Time(n.logSync.startedAt.Load())
	if startedAt == 0 {
		return 0, 0
	}
	return n.options.Clock.Now().Sub(startedAt), time.Duration(n.logSync.lastDuration.Load())
}

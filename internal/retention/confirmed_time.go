package retention

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxClockDifference is how far the wall clock may be from the counted time before the peers are asked.
	maxClockDifference = time.Minute
	// maxFirstQueryDelay bounds the time between queries until a peer has answered, since the stored reference lacks the downtime.
	maxFirstQueryDelay = time.Minute
	// saveInterval bounds the counted time that a restart loses.
	saveInterval = time.Hour
	// Without an answer from a peer, the counted time approaches the wall clock by 1/slewDivisor of the elapsed time.
	slewDivisor = 16
)

// ConfirmedClock gives the calendar time by which stays expire. A deletion is final, so one wrong wall clock must
// not cause it. The clock counts on from a stored time with the monotonic clock, and follows a step of the wall
// clock only as far as a peer's clock agrees. A downtime looks like such a step.
type ConfirmedClock struct {
	// ListPeerTimes returns the wall clocks of the peers that answer. It may be nil.
	ListPeerTimes func(ctx context.Context) []time.Time
	// HasPeers reports whether ListPeerTimes has any peer to ask. It may be nil.
	HasPeers func() bool

	counted            time.Time
	countedAt, savedAt clock.Time
	// hasPeerAnswered is the result of the last query, and queryDelay the wait before the next.
	hasPeerAnswered bool
	// peerLead is how far the earliest clock of the last answer was ahead of counted.
	peerLead time.Duration
	// reference is from the last answer in this run. It outlasts later queries that get none.
	reference TimeReference
	// storedReference continues that of the previous run. It is behind by the downtime and up to saveInterval.
	storedReference TimeReference
	queryAt         clock.Time
	queryDelay      time.Duration
}

// loadReference sets storedReference. It confirms nothing if no peer has ever answered.
func (c *ConfirmedClock) loadReference(now clock.Time, source *store.Store) error {
	stored, err := source.ReadReferenceTime()
	if err != nil {
		return err
	}
	counted, err := source.ReadConfirmedTime()
	c.storedReference = TimeReference{counted: stored, countedAt: now, ownCount: counted, ownCountAt: now}
	return err
}

// advance returns the confirmed time, which is never after the wall clock. isBehind is set if a query has just left
// the two apart.
func (c *ConfirmedClock) advance(ctx context.Context, timer clock.Clock, source *store.Store) (confirmed time.Time, isBehind bool, err error) {
	now, wall := timer.Now(), timer.WallTime().Round(0)
	if c.countedAt == 0 {
		if c.counted, err = source.ReadConfirmedTime(); err != nil {
			return time.Time{}, false, err
		}
		if c.countedAt = now; c.counted.IsZero() {
			if c.queryPeers(ctx, wall); !c.hasPeerAnswered {
				c.counted = wall
			}
		}
	}
	elapsed := now.Sub(c.countedAt)
	c.counted, c.countedAt = c.counted.Add(elapsed), now
	if !c.hasPeerAnswered {
		c.counted = c.counted.Add(max(0, min(elapsed/slewDivisor, wall.Sub(c.counted))))
	}
	if !c.isUndisputed(wall) && now >= c.queryAt {
		c.queryPeers(ctx, wall)
		c.queryDelay = min(max(2*c.queryDelay, pollInterval), maxRetryDelay)
		if c.reference.counted.IsZero() {
			c.queryDelay = min(c.queryDelay, maxFirstQueryDelay)
		}
		c.queryAt, isBehind = now.Add(c.queryDelay), wall.Sub(c.counted) > maxClockDifference
	}
	if c.isUndisputed(wall) {
		c.queryAt, c.queryDelay = 0, 0
	}
	if c.savedAt == 0 || now.Sub(c.savedAt) >= saveInterval {
		batch := source.NewBatch()
		batch.PutConfirmedTime(c.counted)
		if reference, isKnown := c.getReference().getTimeAt(now); isKnown {
			batch.PutReferenceTime(reference)
		}
		c.savedAt, err = now, source.Apply(batch)
	}
	return slices.MinFunc([]time.Time{c.counted, wall}, time.Time.Compare), isBehind, err
}

// isUndisputed reports whether the wall clock agrees with the counted time, and a peer has shown that neither is behind.
func (c *ConfirmedClock) isUndisputed(wall time.Time) bool {
	return c.hasPeerAnswered && max(wall.Sub(c.counted).Abs(), c.peerLead) <= maxClockDifference
}

// queryPeers moves the counted time to the median of itself, the wall clock and each peer's clock.
func (c *ConfirmedClock) queryPeers(ctx context.Context, wall time.Time) {
	var peerTimes []time.Time
	if c.ListPeerTimes != nil {
		peerTimes = c.ListPeerTimes(ctx)
	}
	for _, peerTime := range peerTimes {
		times := []time.Time{c.counted, wall, peerTime}
		slices.SortFunc(times, time.Time.Compare)
		c.counted, c.savedAt = times[1], 0
	}
	if c.hasPeerAnswered = len(peerTimes) > 0; c.hasPeerAnswered {
		c.peerLead = max(0, slices.MinFunc(peerTimes, time.Time.Compare).Sub(c.counted))
	}
	if len(peerTimes) > 1 { // Two peers outweigh a wall clock that has been behind from the start.
		c.counted, c.peerLead = c.counted.Add(c.peerLead), 0
	}
	if c.hasPeerAnswered {
		c.reference = TimeReference{counted: c.counted.Add(c.peerLead), countedAt: c.countedAt, isConfirmed: true}
	}
}

// TimeReference is a calendar time that a peer has confirmed, and its monotonic time. The zero TimeReference confirms nothing.
// If the only peer that answers is ahead, either clock may be wrong. It is then the peer's time, since a deletion is final.
type TimeReference struct {
	counted   time.Time
	countedAt clock.Time
	// isAwaitingPeer is set until a peer has answered in this run, so counted may lack a downtime.
	isAwaitingPeer bool
	// isConfirmed is set once a peer has answered in this run. A server without peers sets neither field.
	isConfirmed bool
	// ownCount is the counted time of the ConfirmedClock at ownCountAt. No peer may have confirmed it, so it dates no event.
	ownCount   time.Time
	ownCountAt clock.Time
}

func (c *ConfirmedClock) hasPeers() bool { return c.HasPeers != nil && c.HasPeers() }

func (c *ConfirmedClock) getReference() TimeReference {
	stored := c.storedReference
	stored.isAwaitingPeer = c.hasPeers()
	reference := cmp.Or(c.reference, stored)
	if !c.counted.IsZero() {
		reference.ownCount, reference.ownCountAt = c.counted, c.countedAt
	}
	return reference
}

// dateArrivals must follow each advance, so that no sweep sees a step of the time that the arrivals lack.
func (c *ConfirmedClock) dateArrivals(target *store.Store) error {
	reference := c.getReference()
	stated, _ := reference.getTimeAt(c.countedAt)
	return target.DateArrivals(slices.MaxFunc([]time.Time{c.counted, stated}, time.Time.Compare), reference.isConfirmed, c.hasPeers())
}

func (r TimeReference) getTimeAt(now clock.Time) (_ time.Time, isKnown bool) {
	return r.counted.Add(now.Sub(r.countedAt)), !r.counted.IsZero()
}

// ConfirmEvent sets ConfirmedAtMs in body, a new call event, if its CreatedAtMs is too early,
// IsDateUnconfirmed if it may be, and IsDateConfirmed if a peer's clock has checked it.
func (r TimeReference) ConfirmEvent(body *pb.Event, now clock.Time) {
	body.IsDateUnconfirmed, body.IsDateConfirmed = r.isAwaitingPeer, r.isConfirmed
	if confirmed, isKnown := r.getTimeAt(now); isKnown && confirmed.Sub(time.UnixMilli(body.CreatedAtMs)) > maxClockDifference {
		body.ConfirmedAtMs = confirmed.UnixMilli()
	}
}

// CompareDate compares the dates in body, a call event, with the latest of this server's clocks. isFutureDated is false
// until a mirror has answered, because all of those clocks may be behind.
func (r TimeReference) CompareDate(body *pb.Event, now clock.Time, wall time.Time) (isBackdated, isFutureDated bool) {
	stated, _ := r.getTimeAt(now)
	presentMs := max(wall.UnixMilli(), stated.UnixMilli(), r.ownCount.Add(now.Sub(r.ownCountAt)).UnixMilli())
	isBackdated = IsDatedBefore(body, time.UnixMilli(presentMs))
	return isBackdated, !r.isAwaitingPeer && body.CreatedAtMs > presentMs+maxClockDifference.Milliseconds()
}

// GetEarliestTime returns the earlier of wall and the counted time, or wall before the first count.
func (r TimeReference) GetEarliestTime(now clock.Time, wall time.Time) time.Time {
	if counted := r.ownCount.Add(now.Sub(r.ownCountAt)); !r.ownCount.IsZero() && counted.Before(wall) {
		return counted
	}
	return wall
}

// IsDatedBefore reports whether the dates in body, a call event, precede bound by more than maxClockDifference.
func IsDatedBefore(body *pb.Event, bound time.Time) bool {
	return max(body.CreatedAtMs, body.ConfirmedAtMs) < bound.UnixMilli()-maxClockDifference.Milliseconds()
}

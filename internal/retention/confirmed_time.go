package retention

import (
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
	// maxFirstQueryDelay bounds the time between queries until a peer has answered, since new membership records are unconfirmed meanwhile.
	maxFirstQueryDelay = time.Minute
	// saveInterval bounds the counted time that a restart loses.
	saveInterval = time.Hour
	// Without an answer from a peer, the counted time approaches the wall clock by 1/slewDivisor of the elapsed time.
	slewDivisor = 16
)

// ConfirmedClock gives the calendar time by which membership records expire. A deletion is final, so one wrong wall clock must
// not cause it. The clock counts on from a stored time with the monotonic clock, and follows a step of the wall
// clock only as far as a peer's clock agrees. A downtime looks like such a step.
type ConfirmedClock struct {
	// ListPeerTimes returns the wall clocks of the peers that answer. It may be nil.
	ListPeerTimes func(ctx context.Context) []time.Time

	counted            time.Time
	countedAt, savedAt clock.Time
	// hasPeerAnswered is the result of the last query, and queryDelay the wait before the next.
	hasPeerAnswered bool
	// peerLead is how far the earliest clock of the last answer was ahead of counted.
	peerLead time.Duration
	// reference is from the last answer in this run. It outlasts later queries that get none.
	reference  TimeReference
	queryAt    clock.Time
	queryDelay time.Duration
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
		c.reference = TimeReference{counted: c.counted.Add(c.peerLead), countedAt: c.countedAt}
	}
}

// TimeReference is a calendar time that a peer has confirmed, and its monotonic time. The zero TimeReference confirms nothing.
// If the only peer that answers is ahead, either clock may be wrong. It is then the peer's time, since a deletion is final.
type TimeReference struct {
	counted   time.Time
	countedAt clock.Time
}

func (r TimeReference) getTimeAt(now clock.Time) (_ time.Time, isConfirmed bool) {
	return r.counted.Add(now.Sub(r.countedAt)), !r.counted.IsZero()
}

// ConfirmEvent marks whether a peer's clock has checked the date of body, a new call event. It sets ConfirmedAtMs if
// CreatedAtMs is too early.
func (r TimeReference) ConfirmEvent(body *pb.Event, now clock.Time) {
	confirmed, isConfirmed := r.getTimeAt(now)
	body.IsDateUnconfirmed, body.IsDateConfirmed = !isConfirmed, isConfirmed
	if isConfirmed && confirmed.Sub(time.UnixMilli(body.CreatedAtMs)) > maxClockDifference {
		body.ConfirmedAtMs = confirmed.UnixMilli()
	}
}

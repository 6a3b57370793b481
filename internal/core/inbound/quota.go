package inbound

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// WorkRate bounds the messages and events that a peer can have verified or served each
	// second, to about one core. WorkBurst covers a reconnection with every room behind.
	WorkRate  = 20_000
	WorkBurst = 200_000
	// BytesPerWorkUnit makes large events cost more, which bounds a peer's writes to 20 MB a second.
	BytesPerWorkUnit = 1 << 10
	// watermarksPerWorkUnit is how many watermarks cost as much as verifying one event.
	watermarksPerWorkUnit = 32
	// loopTimeRate is how long a peer's iterations may last in each second. One group of them counts as at
	// most maxChargedDuration, since the process may have been paused during it.
	loopTimeRate       = 500 * time.Millisecond
	LoopTimeBurst      = 5 * time.Second
	maxChargedDuration = time.Second
)

// Quota bounds what one peer can make this server do. It is safe for concurrent use.
type Quota struct {
	// work counts work units, and loopTime microseconds.
	work, loopTime *rate.Limiter
}

// NewQuota returns a full Quota.
func NewQuota() *Quota {
	return &Quota{
		work:     rate.NewLimiter(WorkRate, WorkBurst),
		loopTime: rate.NewLimiter(rate.Limit(loopTimeRate.Microseconds()), int(LoopTimeBurst.Microseconds())),
	}
}

// ChargeWork makes the peer's next messages wait for work that it has caused.
func (q *Quota) ChargeWork(unitCount int) { q.work.ReserveN(time.Now(), min(unitCount, WorkBurst)) }

// GetRemainingWork returns the work units that the peer can use without a delay.
func (q *Quota) GetRemainingWork() float64 { return q.work.Tokens() }

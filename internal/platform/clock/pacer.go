package clock

import (
	"context"
	"time"
)

// Pacer spaces the rounds of a batching loop. An idle loop runs at once and starts no timer, and a
// busy one collects the input of Interval. It is not safe for concurrent use.
type Pacer struct {
	Clock    Clock
	Interval time.Duration
	nextAt   Time
}

// WaitUntilDue returns once Interval has passed since the last recorded round, or with the error of ctx.
func (p *Pacer) WaitUntilDue(ctx context.Context) error {
	if remaining := p.nextAt.Sub(p.Clock.Now()); remaining > 0 {
		return p.Clock.Sleep(ctx, remaining)
	}
	return nil
}

// RecordRound records a round that began at startedAt.
func (p *Pacer) RecordRound(startedAt Time) { p.nextAt = startedAt.Add(p.Interval) }

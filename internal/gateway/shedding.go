package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxJoinDelay is how long a new join waits for the CPU. An SDK dials again after 2.5 s without an answer.
	maxJoinDelay = time.Second
	// retrySpacing is the time between the retries of two shed joins, each of which costs a handshake.
	retrySpacing  = 10 * time.Millisecond
	maxRetryDelay = time.Minute
)

// retrySchedule spreads the retries of shed joins. It is safe for concurrent use.
type retrySchedule struct {
	mutex  sync.Mutex
	lastAt clock.Time
}

// reserveDelay returns the time until the next free turn, or a random one if all within maxRetryDelay are taken.
func (s *retrySchedule) reserveDelay(now clock.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := max(s.lastAt.Sub(now)+retrySpacing, maxJoinDelay)
	if delay > maxRetryDelay {
		return maxRetryDelay - rand.N(maxRetryDelay/2)
	}
	s.lastAt = now.Add(delay)
	return delay
}

// admitJoin waits until the running calls leave CPU time for a new join, or returns an error with a retry hint.
func (g *Gateway) admitJoin(ctx context.Context, session Session, join *pb.Join) error {
	ctx, cancel := context.WithTimeout(ctx, maxJoinDelay)
	defer cancel()
	// P6: a device that lost its connection before the snapshot repeats its Join, and a hint can outlast its lease.
	if g.options.Gates.Joins.Wait(ctx) == nil || session.MayHaveMembership(join) {
		return nil
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, g.retries.reserveDelay(g.options.Clock.Now()),
		"server %s is overloaded: it has no CPU time for a new join", g.options.Config.ServerName)
}

package commit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// overlapDelay is how long a batch waits for its quorum before the next one is finalised. Within one site it has that by then.
	overlapDelay = 4 * time.Millisecond
	// maxOverlapCount bounds the batches that are finalised and not released.
	maxOverlapCount = 4
	// maxOverlappedDuration is the commit from which the disks are the delay. Their fsyncs do not overlap, so a batch that is
	// finalised early only ages, and its renewals would be too old for any key (P5).
	maxOverlappedDuration = 500 * time.Millisecond
)

// pendingBatch is a batch whose makeDurable has begun.
type pendingBatch struct {
	*Batch
	result chan error
}

// runOverlapping is Run for a leader of several nodes, whose commit costs a round trip between them. It releases the batches in order.
func (p *Pipeline) runOverlapping(ctx context.Context) error {
	var syncs sync.WaitGroup
	defer syncs.Wait()
	group, ctx := errgroup.WithContext(ctx)
	// One more is being released, and one is being sent.
	pending := make(chan pendingBatch, maxOverlapCount-2)
	// It starts unset, since a leader may have been elected because disks are slow.
	var hasFastDisks atomic.Bool
	group.Go(func() error {
		for next := range pending {
			if err := p.finishBatch(next.Batch, func() error {
				err := <-next.result
				if next.needsSync {
					hasFastDisks.Store(p.options.Clock.Now().Sub(next.finalizedAt) < maxOverlappedDuration)
				}
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(pending)
		for pacer := (&clock.Pacer{Clock: p.options.Clock}); ; {
			finalized, err := p.finalizeNext(ctx, pacer)
			if finalized == nil {
				return err
			}
			next := pendingBatch{finalized, make(chan error, 1)}
			syncs.Go(func() { next.result <- p.makeDurable(finalized) })
			select {
			case pending <- next:
				p.awaitRelease(ctx, finalized, hasFastDisks.Load())
			case <-ctx.Done():
			}
		}
	})
	return group.Wait()
}

// awaitRelease returns after overlapDelay at the latest, if canOverlap is set.
func (p *Pipeline) awaitRelease(ctx context.Context, finalized *Batch, canOverlap bool) {
	due := make(chan struct{})
	if canOverlap {
		defer clock.AfterFunc(p.options.Clock, overlapDelay, func() { close(due) })()
	}
	select {
	case <-finalized.released:
	case <-due:
	case <-ctx.Done():
	}
}

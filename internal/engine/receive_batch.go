package engine

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/federation"
)

const (
	// maxPendingChangeCount bounds the verified messages that wait for the rest of their batch.
	maxPendingChangeCount = 128
)

// inboundBatch is the frames that a lane of a peer had waiting. Their changes share turns at the engine's mutex,
// since in a busy process each turn costs a pass of the scheduler; see journal/lock-convoys.md.
type inboundBatch struct {
	engine *Engine
	peer   *peer
	link   federation.Link
	lane   federation.Lane
	// verifiedRenewals is keyed by encoding, since many rooms forward the same renewal.
	verifiedRenewals map[string]bool
	pendingChanges   []func() error
}

// stage runs change under the mutex, after the earlier ones and at the latest in applyChanges. An error
// may be that of an earlier change.
func (b *inboundBatch) stage(change func() error) error {
	if b.pendingChanges = append(b.pendingChanges, change); len(b.pendingChanges) < maxPendingChangeCount {
		return nil
	}
	return b.applyChanges()
}

// applyChanges stops at the first error. After each turn, the peer waits if it has used more than its share of
// the mutex. Measuring the time covers every cost that counting messages misses, such as loading a room.
func (b *inboundBatch) applyChanges() (err error) {
	e, changes := b.engine, b.pendingChanges
	b.pendingChanges = nil
	for len(changes) > 0 && err == nil {
		var runCount int
		var holdTime time.Duration
		runCount, holdTime, err = e.submitGroup(task{lane: peerLane, needsCommit: true}, changes)
		changes = changes[runCount:]
		if err == nil {
			err = b.waitForLimiter(b.peer.holdLimiter, int(min(holdTime, maxChargedHold).Microseconds()))
		}
	}
	return err
}

// waitForQuota delays a peer that floods this server. That ages only the peer's own renewals.
func (b *inboundBatch) waitForQuota(cost int) error {
	return b.waitForLimiter(b.peer.limiter, min(cost, peerWorkBurst))
}

// waitForLimiter applies the pending changes before it waits.
func (b *inboundBatch) waitForLimiter(limiter *rate.Limiter, cost int) error {
	now := time.Now()
	delay := limiter.ReserveN(now, cost).DelayFrom(now)
	if delay == 0 {
		return nil
	}
	elapsed := time.After(delay)
	if err := b.applyChanges(); err != nil {
		return err
	}
	select {
	case <-elapsed:
		return nil
	case <-b.engine.stopped:
		return b.engine.err
	}
}

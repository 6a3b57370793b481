package core

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// targetCommitDelay is what the writes of one batch may add to the duration of a small commit. Renewals and restrictions wait for two commits.
	targetCommitDelay = 300 * time.Millisecond
	// minBatchLimit keeps a burst on an idle server within a few commits, as does maxBatchGrowth.
	minBatchLimit, maxBatchGrowth = 128, 8
	// maxSmallBatchSize is the requests of a batch whose commit measures only the disks and the round trip between the nodes.
	maxSmallBatchSize = 8
)

// batchLimit extends the edges' windows to the commit, which can be slower than the event loop. While the open batch is full, the
// core acknowledges no request, so further ones wait at their edges. See journal/decisions/failures/request-window.md.
// The zero value is ready. It is safe for concurrent use.
type batchLimit struct {
	// requestCount is the open batch's requests that may write, and limit the count from which it is full.
	requestCount, limit atomic.Int64

	mutex sync.Mutex // guards baseDuration
	// baseDuration is that of the last small commit, or of any faster one since.
	baseDuration time.Duration
}

func (b *batchLimit) isFull() bool {
	return b.requestCount.Load() >= max(b.limit.Load(), minBatchLimit)
}

// observeCommit sets the limit from the time per request of a commit.
func (b *batchLimit) observeCommit(requestCount int64, duration time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if requestCount <= maxSmallBatchSize || duration < b.baseDuration {
		b.baseDuration = duration
	}
	addedDuration := max(duration-b.baseDuration, targetCommitDelay/maxBatchGrowth)
	b.limit.Store(requestCount * int64(targetCommitDelay) / int64(addedDuration))
}

// resetBatchLimit is part of each finalisation.
func resetBatchLimit(e *Engine) {
	requestCount, finalizedAt := e.batchLimit.requestCount.Swap(0), e.loop.Now
	if requestCount > 0 {
		e.loop.Pipeline.AddEffect(func() { e.batchLimit.observeCommit(requestCount, e.options.Clock.Now().Sub(finalizedAt)) })
	}
	for _, link := range e.edges {
		link.acknowledgeRequests()
	}
}

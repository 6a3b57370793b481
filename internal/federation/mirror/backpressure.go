package mirror

import "sync/atomic"

const (
	// maxIdleLagSize is the bytes that a mirror may lack at any rate. It is below maxQueuedPushSize, so all of them are sent.
	maxIdleLagSize = 1 << 20
	// minPacingRate, in bytes a second, is about what the joins write while IsBehind is set. A slower mirror would stay behind anyway.
	minPacingRate = 512 << 10
)

// backpressure compares the growth of the log with the mirrors' acknowledgements. The zero value is ready.
type backpressure struct{ isBehind atomic.Bool }

// IsBehind reports whether joins and updates must be paced, because the log grows faster than a write quorum of mirrors
// acknowledges it. A mirror that is silent, is being refilled, or is slower than minPacingRate never causes that.
func (b *backpressure) IsBehind() bool { return b.isBehind.Load() }

// measureLag runs once in each tick. A mirror is behind if it lacks more than it has acknowledged in the last second, which is
// half of AcknowledgementTimeout, or has not caught up on this link yet, before which it counts for no receipt. The caller must hold Mirror.mutex.
func (b *backpressure) measureLag(logSize uint64, mirrors []string, sessions map[string]*session) {
	currentCount, canCatchUp := 0, false
	for _, name := range mirrors {
		s := sessions[name]
		if s == nil || s.push.stopReason != "" {
			continue
		}
		state, rate := &s.push, uint64(0)
		for _, size := range state.acknowledgedSizes {
			rate += uint64(size)
		}
		copy(state.acknowledgedSizes[1:], state.acknowledgedSizes[:])
		state.acknowledgedSizes[0] = 0
		switch lagSize := logSize - min(state.heldSize, logSize); {
		case lagSize <= maxIdleLagSize || state.isCurrent && lagSize <= rate:
			currentCount++
		case rate >= minPacingRate && (state.isCurrent || !state.isRefill):
			canCatchUp = true
		}
	}
	b.isBehind.Store(canCatchUp && currentCount < getWriteQuorum(len(mirrors)))
}

package budget

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

const (
	// maxHeartbeatShare bounds the share of the rate that heartbeats take.
	maxHeartbeatShare = 1.0 / 3
	// maxUsefulHeartbeatInterval is the longest interval that is worth its packets, beside a keep-alive every 4 s.
	maxUsefulHeartbeatInterval = limits.KeepAliveInterval / 2
	// maxLossMemoryCount is the measurements after a loss for which heartbeats follow the rate that the host is known to carry.
	// The budget's own rate soon exceeds that again if it is not used.
	maxLossMemoryCount = int(time.Minute / measurementInterval)
	// shortagePauseCount is the measurements after any shortage without heartbeats, because each late one causes a handshake.
	shortagePauseCount = int(3 * time.Second / measurementInterval)
)

// GetHeartbeatInterval returns the interval at which the host can afford a heartbeat on connectionCount connections.
func (b *Budget) GetHeartbeatInterval(connectionCount int) time.Duration {
	now := b.options.Clock.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c, rate := &b.controller, b.controller.rate
	if c.lossMemoryCount > 0 && c.knownRate > 0 {
		rate = min(rate, c.knownRate)
	}
	interval := time.Duration(float64(connectionCount) / (maxHeartbeatShare * rate) * float64(time.Second))
	if interval > maxUsefulHeartbeatInterval || c.countSinceShortage < shortagePauseCount || b.getPace(now) >= maxJoinPace || b.isCPUExhausted() {
		return limits.MaxHeartbeatInterval
	}
	return max(interval, limits.MinHeartbeatInterval)
}

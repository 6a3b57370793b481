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
)

// GetHeartbeatInterval returns the interval at which the host can afford a heartbeat on connectionCount connections.
func (b *Budget) GetHeartbeatInterval(connectionCount int) time.Duration {
	now := b.options.Clock.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	interval := time.Duration(float64(connectionCount) / (maxHeartbeatShare * b.controller.rate) * float64(time.Second))
	if interval > maxUsefulHeartbeatInterval || b.getPace(now) >= maxJoinPace || b.isCPUExhausted() {
		return limits.MaxHeartbeatInterval
	}
	return max(interval, limits.MinHeartbeatInterval)
}

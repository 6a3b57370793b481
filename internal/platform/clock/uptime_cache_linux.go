package clock

import (
	"sync/atomic"
	"time"
)

// maxOffsetAge bounds how long a suspend goes unnoticed if the wall clock does not show it.
const maxOffsetAge = 10 * time.Millisecond

// uptimeCache derives the uptime from Go's monotonic clock, which needs no system call. Their offset
// changes only in a suspend, which advances the wall clock and so makes the cached offset too old.
type uptimeCache struct {
	readClocks func() goClocks
	readUptime func() time.Duration
	latest     atomic.Pointer[uptimeOffset]
}

// goClocks is a reading of Go's two clocks.
type goClocks struct{ monotonic, wall time.Duration }

type uptimeOffset struct {
	measuredAt goClocks
	// offset is the greatest lower bound so far, so readings never decrease.
	offset time.Duration
}

func (c *uptimeCache) convertToUptime(now goClocks) time.Duration {
	for {
		latest := c.latest.Load()
		if latest != nil && now.monotonic-latest.measuredAt.monotonic < maxOffsetAge && (now.wall-latest.measuredAt.wall).Abs() < maxOffsetAge {
			return now.monotonic + latest.offset
		}
		uptime := c.readUptime()
		measured := &uptimeOffset{measuredAt: now, offset: uptime - c.readClocks().monotonic}
		if latest != nil {
			measured.offset = max(measured.offset, latest.offset)
		}
		if c.latest.CompareAndSwap(latest, measured) {
			return now.monotonic + measured.offset
		}
	}
}

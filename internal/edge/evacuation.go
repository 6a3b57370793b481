package edge

import (
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// maxEvictionCount allows for one return through a load balancer that has yet to notice the node's unreadiness.
const maxEvictionCount = 2

// Evacuation sends away the devices of an edge that is slow, but works. A device that keeps returning reaches no other node, and
// would lose its lease if each of its connections were closed (P6). The zero value is ready for use by one goroutine.
type Evacuation struct{ evictions map[evictedDevice]eviction }

type evictedDevice struct{ userID, deviceID string }

type eviction struct {
	count int
	// seenAt is when the device last had a session.
	seenAt clock.Time
}

// ShedConnections is Edge.ShedConnections, but spares each device whose connections it has closed maxEvictionCount times.
// It forgets a device after limits.LeaseDelay without a session.
func (v *Evacuation) ShedConnections(e *Edge, interval time.Duration, cause error) {
	if v.evictions == nil {
		v.evictions = map[evictedDevice]eviction{}
	}
	now := e.options.Clock.Now()
	maps.DeleteFunc(v.evictions, func(_ evictedDevice, past eviction) bool { return now.Sub(past.seenAt) > limits.LeaseDelay })
	sessions := slices.DeleteFunc(e.listSessions(), func(open *session) bool {
		device := evictedDevice{open.userID, open.deviceID}
		isSpared := v.evictions[device].count >= maxEvictionCount
		if isSpared {
			v.evictions[device] = eviction{maxEvictionCount, now}
		}
		return isSpared
	})
	for _, closed := range e.shedSessions(sessions, interval, cause) {
		device := evictedDevice{closed.userID, closed.deviceID}
		v.evictions[device] = eviction{v.evictions[device].count + 1, now}
	}
}

package edge

import (
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxEvictionCount allows for one return through a load balancer that has yet to notice the node's unreadiness.
	maxEvictionCount = 2
	// moveRetryDelay outlasts a device's timeout of a move.
	moveRetryDelay = limits.HandshakeSpacing + time.Second
)

// Evacuation sends away the devices of an edge that is slow, but works. A device that keeps returning reaches no other node, and
// would lose its lease if each of its connections were closed (P6). The zero value is ready for use by one goroutine.
type Evacuation struct{ evictions map[evictedDevice]eviction }

type evictedDevice struct{ userID, deviceID string }

type eviction struct {
	count int
	// seenAt is when the device last had a session, and retryAt the end of its move.
	seenAt, retryAt clock.Time
}

// ShedConnections is Edge.ShedConnections, but asks each member to move, so that it keeps its connection until it has another (P5).
// That costs a large call no more than a close does. It spares a device after maxEvictionCount attempts, and forgets it
// after limits.LeaseDelay without a session.
func (v *Evacuation) ShedConnections(e *Edge, interval time.Duration, cause error) {
	if v.evictions == nil {
		v.evictions = map[evictedDevice]eviction{}
	}
	now := e.options.Clock.Now()
	maps.DeleteFunc(v.evictions, func(_ evictedDevice, past eviction) bool { return now.Sub(past.seenAt) > limits.LeaseDelay })
	sessions := slices.DeleteFunc(e.listSessions(), func(open *session) bool {
		device := evictedDevice{open.userID, open.deviceID}
		past := v.evictions[device]
		isSpared := past.count >= maxEvictionCount || now < past.retryAt
		if isSpared {
			past.seenAt = now
			v.evictions[device] = past
		}
		return isSpared
	})
	for _, open := range e.selectShedSessions(sessions, interval) {
		device := evictedDevice{open.userID, open.deviceID}
		next := eviction{count: v.evictions[device].count + 1, seenAt: now}
		if open.hasMembership() {
			open.Send(&pb.ServerMessage{Body: &pb.ServerMessage_MoveRequest{MoveRequest: &pb.MoveRequest{}}}, 0)
			next.retryAt = now.Add(moveRetryDelay)
		} else {
			open.closeConnection(cause)
		}
		v.evictions[device] = next
	}
}

func (s *session) hasMembership() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outbox != nil
}

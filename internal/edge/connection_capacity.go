package edge

import (
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/gateway"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: every membership has a connection to resume on (P6). See journal/decisions/failures/resume-reserve.md.

// A twentieth of a node's connections, and at most maxReservedConnectionCount, is left to handshakes and API requests.
const reservedConnectionDivisor, maxReservedConnectionCount = 20, 256

// connectionClaim is what a session counts as in a connectionCapacity.
type connectionClaim uint8

const (
	noClaim connectionClaim = iota
	// joinClaim is that of a Join whose membership no roster has yet.
	joinClaim
	memberClaim
	connectionClaimCount
)

// connectionCapacity counts what has a claim on a connection. It is safe for concurrent use.
type connectionCapacity struct {
	// limit is the number of memberships that this node can serve, or zero for any.
	limit int
	// countNodes returns the number of the server's nodes.
	countNodes func() int
	// homeMemberCount is the server's memberships on all nodes, including those without a connection.
	homeMemberCount atomic.Int64

	mutex sync.Mutex // guards claimCounts
	// claimCounts is meaningless at the index noClaim.
	claimCounts [connectionClaimCount]int
}

// SetConnectionLimit takes the number of connections that the listener accepts, or zero. It must precede OpenSession.
func (e *Edge) SetConnectionLimit(limit int, countNodes func() int) {
	e.capacity.limit, e.capacity.countNodes = limit-min(limit/reservedConnectionDivisor, maxReservedConnectionCount), countNodes
}

// replaceClaim returns the counts that result.
func (c *connectionCapacity) replaceClaim(claim *connectionClaim, next connectionClaim) [connectionClaimCount]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimCounts[*claim]--
	c.claimCounts[next]++
	*claim = next
	return c.claimCounts
}

// claimConnection returns a retryable refusal if join would exceed the capacity of this node or of the server. The caller must then close
// the connection. Of joins that compete for the last connection, all may be refused.
func (s *session) claimConnection(join *pb.Join) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, capacity := s.edge, &s.edge.capacity
	if s.claim != noClaim || s.isClosed {
		return nil
	}
	if join.IsResume {
		capacity.replaceClaim(&s.claim, memberClaim)
		return nil
	}
	counts := capacity.replaceClaim(&s.claim, joinClaim)
	if capacity.limit == 0 {
		return nil
	}
	memberCount := int(capacity.homeMemberCount.Load()) + counts[joinClaim]
	isServerFull := memberCount > capacity.limit && memberCount > capacity.limit*capacity.countNodes()
	if !isServerFull && counts[joinClaim]+counts[memberClaim] <= capacity.limit || s.repeatsJoin(join) {
		return nil
	}
	capacity.replaceClaim(&s.claim, noClaim)
	const format = "server %s is overloaded: this node's open-file limit allows %d devices in calls"
	if !isServerFull && e.options.HasOtherEdges {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, format, e.self.name, capacity.limit) // Another node has capacity.
	}
	return e.shedJoin(format, e.self.name, capacity.limit)
}

// releaseUnusedClaim undoes claimConnection for a Join that was not passed on. The caller must hold s.mutex.
func (s *session) releaseUnusedClaim() {
	if !s.isJoining && s.outbox == nil {
		s.edge.capacity.replaceClaim(&s.claim, noClaim)
	}
}

// setPhase keeps the session's claim current too. The caller must hold s.mutex.
func (s *session) setPhase(phase gateway.Phase) {
	s.connection.SetPhase(phase)
	switch {
	case phase != gateway.InCall || s.isClosed:
		s.edge.capacity.replaceClaim(&s.claim, noClaim)
	case s.outbox != nil:
		s.edge.capacity.replaceClaim(&s.claim, memberClaim)
	}
}

// addMemberCount changes the count of source. The caller must hold r.mutex.
func (r *room) addMemberCount(source *origin, delta int) {
	if source.memberCount += delta; source.server == r.edge.self && !r.isClosed {
		r.edge.capacity.homeMemberCount.Add(int64(delta))
	}
}

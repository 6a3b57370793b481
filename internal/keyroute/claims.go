package keyroute

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// reconnectionTimeout is how long after the loss of its node a device counts as slow, so that reports wait for it.
	// An edge waits as long for a silent device.
	reconnectionTimeout = 2*limits.KeepAliveInterval + time.Second
	// claimTimeout is how long a report waits for the first claim of a member. A sender can answer a join before that arrives.
	claimTimeout = time.Second
	// maxPromptHandover is the time from an attachment within which the device's own request for keys covers the end of a rival claim.
	maxPromptHandover = 250 * time.Millisecond
	// endedClaimLifetime is how long an ended claim tells a member that has left from one that is joining.
	endedClaimLifetime = limits.LeaseDelay + limits.KeepAliveInterval
)

// claim is what one node has stated about a member. It is zero for an unknown member.
type claim struct {
	node                  *Node
	attachedAt, changedAt clock.Time
	state                 pb.ClaimState
}

func (c claim) hasOutbox() bool {
	return c.node != nil && c.state != pb.ClaimState_CLAIM_STATE_REMOVED && c.node.isOpen()
}

func (c claim) isConnected() bool {
	return c.state == pb.ClaimState_CLAIM_STATE_ATTACHED && c.node.isOpen()
}

// selectClaim prefers a connected device, and then the latest attachment. The times of two nodes compare only roughly, but the
// core closes the session that has lost its membership.
func selectClaim(claims []claim) (best claim) {
	for _, candidate := range claims {
		isConnected, wasConnected := candidate.isConnected(), best.isConnected()
		if best.node == nil || isConnected && !wasConnected || isConnected == wasConnected && candidate.attachedAt > best.attachedAt {
			best = candidate
		}
	}
	return best
}

// isReconnecting reports whether a member without a reachable outbox is likely to get a message that arrived at receivedAt.
func (r *Router) isReconnecting(best claim, receivedAt, now clock.Time) bool {
	switch {
	case best.node == nil:
		return now.Sub(receivedAt) < claimTimeout || now.Sub(clock.Time(r.disruptedAt.Load())) < reconnectionTimeout
	case best.state == pb.ClaimState_CLAIM_STATE_REMOVED:
		return false
	default:
		return now.Sub(clock.Time(best.node.closedAt.Load())) < reconnectionTimeout
	}
}

// isRival reports whether other and this node have both had a member attached for too long. Routers may then have selected other, and
// no copy is held of what goes to a connected outbox (P5).
func (r *Router) isRival(other *Node, claims []claim, now clock.Time) bool {
	var hasOwn, hasOther bool
	for _, c := range claims {
		if c.state == pb.ClaimState_CLAIM_STATE_ATTACHED {
			hasOwn, hasOther = hasOwn || c.node == r.local && now.Sub(c.changedAt) > maxPromptHandover, hasOther || c.node == other
		}
	}
	return hasOwn && hasOther && other != r.local
}

// reportRivalClaims follows the loss of closed.
func (s *shard) reportRivalClaims(closed *Node) {
	now, prefixesByRoom := s.router.options.Clock.Now(), map[string][]uint64{}
	s.mutex.Lock()
	for roomID, members := range s.claims {
		for prefix, claims := range members {
			if s.router.isRival(closed, claims, now) {
				prefixesByRoom[roomID] = append(prefixesByRoom[roomID], prefix)
			}
		}
	}
	s.mutex.Unlock()
	for roomID, prefixes := range prefixesByRoom {
		for _, prefix := range prefixes {
			s.router.options.ReportRivalClaim(roomID, prefix)
		}
	}
}

// applyClaim replaces the earlier claim of the same address, and reports whether that ends a rival claim.
func (s *shard) applyClaim(from *Node, stated *pb.MemberClaim, attachedAt clock.Time) (hasEndedRival bool) {
	now := s.router.options.Clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	members := s.claims[stated.RoomId]
	if members == nil {
		members = map[uint64][]claim{}
		s.claims[stated.RoomId] = members
	}
	hasEndedRival = stated.State != pb.ClaimState_CLAIM_STATE_ATTACHED && s.router.isRival(from, members[stated.Prefix], now)
	others := slices.DeleteFunc(members[stated.Prefix], func(earlier claim) bool { return earlier.node.address == from.address })
	members[stated.Prefix] = append(others, claim{node: from, attachedAt: attachedAt, changedAt: now, state: stated.State})
	s.releaseMember(stated.RoomId, stated.Prefix)
	return hasEndedRival
}

func (s *shard) appendLocalClaims(listed []*pb.MemberClaim) []*pb.MemberClaim {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for roomID, members := range s.claims {
		for prefix, claims := range members {
			for _, own := range claims {
				if own.node == s.router.local {
					listed = append(listed, &pb.MemberClaim{RoomId: roomID, Prefix: prefix, State: own.state, AttachedAtUs: int64(own.attachedAt)})
				}
			}
		}
	}
	return listed
}

// expireClaims forgets the claims that have ended, and those of lost nodes.
func (s *shard) expireClaims() {
	now := s.router.options.Clock.Now()
	isExpired := func(c claim) bool {
		return !c.hasOutbox() && now.Sub(max(c.changedAt, clock.Time(c.node.closedAt.Load()))) >= endedClaimLifetime
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for roomID, members := range s.claims {
		for prefix, claims := range members {
			if kept := slices.DeleteFunc(claims, isExpired); len(kept) == 0 {
				delete(members, prefix)
			} else if len(kept) < len(claims) {
				members[prefix] = kept
			}
		}
		if len(members) == 0 {
			delete(s.claims, roomID)
		}
	}
}

package gateway

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// connectionShares keeps the guests of one account from using up the connections of this node. It is safe for concurrent use.
type connectionShares struct {
	mutex sync.Mutex
	// limit is zero if the listener has none.
	limit, connectionCount int
	// countsBySponsor has the connections of guests, by auth.Identity.GuestSponsor.
	countsBySponsor map[string]int
}

// SetConnectionLimit takes the number of connections that the listener accepts, or zero. It must precede Serve.
func (g *Gateway) SetConnectionLimit(limit int) { g.shares.limit = limit }

// addConnection counts a connection until removeConnection. It fails if that is a guest's, and exceeds the share of its sponsor.
func (s *connectionShares) addConnection(identity auth.Identity) error {
	usedCount, heldCount := s.addCount(identity, 1)
	if identity.GuestRoomID == "" || s.limit == 0 || limits.HasGuestDeviceShare(heldCount, usedCount, s.limit, false) {
		return nil
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 5*time.Second,
		"the guests of this link's creator have %d of the %d connections to this node, which is their share of the %d that its open-file limit allows", heldCount, usedCount, s.limit)
}

func (s *connectionShares) removeConnection(identity auth.Identity) { s.addCount(identity, -1) }

// addCount returns the previous number of all connections, and for a guest that of its sponsor's.
func (s *connectionShares) addCount(identity auth.Identity, delta int) (usedCount, heldCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usedCount, s.connectionCount = s.connectionCount, s.connectionCount+delta
	if identity.GuestRoomID == "" {
		return usedCount, 0
	}
	if s.countsBySponsor == nil {
		s.countsBySponsor = map[string]int{}
	}
	heldCount = s.countsBySponsor[identity.GuestSponsor]
	if s.countsBySponsor[identity.GuestSponsor] += delta; heldCount+delta == 0 {
		delete(s.countsBySponsor, identity.GuestSponsor)
	}
	return usedCount, heldCount
}

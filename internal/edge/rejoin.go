package edge

import (
	"bytes"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// rejoinTimeout bounds how long a connection without a membership may rejoin with an expired token. An SDK rejoins at once.
const rejoinTimeout = time.Minute

// ContinuesMembership implements gateway.Session. join must name the membership, so that the core checks for later decisions about it.
// The core closes a denied device's connection, and that output can be lost with a link, so join is valid only on attachedLink.
func (s *session) ContinuesMembership(join *pb.Join) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.attachedJoin
	s.expiredTokenJoin = join
	return last != nil && join.IsRejoin && join.RoomId == last.RoomId && bytes.Equal(join.PreviousPublicKey, last.PublicKey) &&
		s.edge.options.Clock.Now() < s.rejoinDeadline && s.edge.link.Load() == s.attachedLink
}

// hasExpiredToken reports whether request is the Join of the last ContinuesMembership. The caller must hold s.mutex.
func (s *session) hasExpiredToken(request *pb.ClientMessage) bool {
	return s.expiredTokenJoin != nil && request.GetJoin() == s.expiredTokenJoin
}

// limitRejoin lowers rejoinDeadline to at most timeout from now. The caller must hold s.mutex.
func (s *session) limitRejoin(timeout time.Duration) {
	s.rejoinDeadline = min(s.rejoinDeadline, s.edge.options.Clock.Now().Add(timeout))
}

func (s *session) recordMembershipEnd(reason pb.LeaveReason) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		s.limitRejoin(rejoinTimeout)
	} else {
		s.limitRejoin(0)
	}
}

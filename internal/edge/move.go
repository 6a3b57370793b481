package edge

import (
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxMoveAge is twice the longest round trip. An older resume with is_move could displace the connection that its device has kept.
const maxMoveAge = 2 * time.Second

var errLateMove = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "this node cannot pass a Join with is_move to the leader in time")

// CanMove implements gateway.Session. A resume on another edge needs a snapshot. In a large call, every sender would then repeat its
// key, because no report has confirmed it, and the keys left in this outbox would delay this edge's reports.
func (s *session) CanMove() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.outbox == nil {
		return false
	}
	r := s.outbox.room
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.byHandle) <= maxSmallCallSize
}

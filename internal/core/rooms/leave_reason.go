package rooms

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// FindLeaveReason returns the reason of the stored leave of a membership, or UNSPECIFIED.
func (r *Room) FindLeaveReason(id event.MembershipID) pb.LeaveReason {
	if leave := r.findLeave(id); leave != nil {
		return leave.Reason
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

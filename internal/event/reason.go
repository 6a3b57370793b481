package event

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// IsByModerator treats a reason that this version does not know as the stricter case.
func IsByModerator(reason pb.LeaveReason) bool {
	switch reason {
	case pb.LeaveReason_LEAVE_REASON_HANG_UP, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED,
		pb.LeaveReason_LEAVE_REASON_REPLACED, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED:
		return false
	}
	return true
}

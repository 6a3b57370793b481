package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A first Join can be delayed by the network, an overload or a restart, and a removal cannot name its membership meanwhile.
// So each removal has a time. It is an upper bound: whatever a clock fails to count makes it later, which refuses a
// join that followed the removal, and admits none that preceded it. For the same reason a request counts from a lower bound,
// which is early by at most limits.MaxDatingError. The removal's receipt waits for that long, so no join that follows it is refused.

// rateErrorDivisor bounds the rate difference of two servers' clocks to one part in this many.
const rateErrorDivisor = 1000

// ComputeRemovalTime returns the time of a removal that had age when a peer wrote it, between writtenAt and arrivedAt.
func ComputeRemovalTime(age time.Duration, writtenAt, arrivedAt elapsed.Time) elapsed.Time {
	return max(boundWriteTime(writtenAt, arrivedAt).Add(age/rateErrorDivisor-age), 1)
}

// IsRemoval reports whether body can end a pending join, on any server.
func IsRemoval(body *pb.Event) bool {
	return body.GetCallRemoval() != nil || body.GetMember().GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && body.Intent != pb.Intent_INTENT_UNBAN
}

// ClassifyRemoval returns the target and the reason of a control event that r does not have yet, or UNSPECIFIED if it has none.
func (r *Room) ClassifyRemoval(body *pb.Event) (Target, pb.LeaveReason) {
	removal := body.GetCallRemoval()
	switch userID, prefixes := removal.GetUserId(), removal.GetMembershipPrefixes(); {
	case !IsRemoval(body):
	case removal == nil:
		return Target{UserID: body.GetMember().UserId}, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case userID == "":
		return Target{}, pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case len(prefixes) == 0:
	case prefixes[len(prefixes)-1] == ComputeDeviceKey(r.ID, userID, "").GetPrefix(),
		slices.Contains(prefixes, ComputeRemovalMarker(r.ID, userID, r.CountUserRemovals(userID)).GetPrefix()):
		return Target{UserID: userID}, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	default:
		return Target{userID, prefixes[len(prefixes)-1]}, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	return Target{}, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// MergeRemovals returns the row that follows last, which may be nil, when the removal next takes effect.
func MergeRemovals(last, next *pb.LastRemoval) *pb.LastRemoval {
	if last.GetRemovalElapsedUs() > next.RemovalElapsedUs {
		return last
	}
	merged := &pb.LastRemoval{Reason: next.Reason, RemovalElapsedUs: next.RemovalElapsedUs, WriteEpoch: next.WriteEpoch}
	switch {
	case next.WriteEpoch == nil || last == nil:
	case slices.Equal(next.WriteEpoch.Digest, last.WriteEpoch.GetDigest()):
		merged.Previous = last.Previous // A Join that supersedes next also supersedes last.
	default:
		merged.Previous = &pb.LastRemoval{Reason: last.Reason, RemovalElapsedUs: last.RemovalElapsedUs}
	}
	return merged
}

// Delay is the time throughout which a first Join was pending. The zero value is empty.
type Delay struct {
	start, end elapsed.Time
	// userID and writeEpoch are those of the Join.
	userID     string
	writeEpoch *pb.WriteEpoch
}

func (t RequestTime) getDelayStart() elapsed.Time {
	return max(t.Earliest, t.Latest.Add(-limits.MaxDatingError))
}

// GetDelay returns the delay of r if it is admitted at now. That of a rejoin is empty, since its series decides.
func (r *Request) GetDelay(now elapsed.Time) Delay {
	if !r.IsFirstJoin() {
		return Delay{}
	}
	return Delay{r.Time.getDelayStart(), now, r.UserID, r.Message.WriteEpoch}
}

// DecodeDelay returns the delay of the membership of record, which may be nil.
func DecodeDelay(record *pb.JoinRecord) Delay {
	if record.GetFirstJoin() == nil {
		return Delay{}
	}
	return Delay{start: DecodeRequestTime(record).getDelayStart(), end: elapsed.Time(record.Times.GetAdmissionElapsedUs())}
}

// ExtendForRemoteRemoval returns d with the time in which another server's removal may have missed the entry, and be dated after
// its admission. That is a round trip at most.
func (d Delay) ExtendForRemoteRemoval() Delay {
	if d.end != 0 {
		d.end = d.end.Add(limits.MaxDatingError)
	}
	return d
}

// FindRemoval returns the reason of the first of removals that falls into d, or UNSPECIFIED. Each may be nil.
func (d Delay) FindRemoval(removals ...*pb.LastRemoval) (reason pb.LeaveReason) {
	for _, removal := range removals {
		if writeepoch.IsSupersededByJoin(removal.GetWriteEpoch(), d.userID, d.writeEpoch) {
			removal = removal.Previous // The joining program had given that request up before it asked to join.
		}
		if removedAt := elapsed.Time(removal.GetRemovalElapsedUs()); d.start < removedAt && removedAt <= d.end {
			reason = cmp.Or(reason, removal.Reason)
		}
	}
	return reason
}

package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An operator has no power level, so its removals are no control events, and a series' baseline cannot order them. Each room
// has one row that lists them with ascending serials, and a first Join records the last serial. Invariant: a series is not
// continued after a removal of its device with a higher serial. See journal/decisions/interfaces/support.md.

// maxOperatorRemovalCount bounds the row, which every join of the room decodes. A removal is dropped after that many of other
// targets. Its device could then rejoin only if it has had no connection since.
const maxOperatorRemovalCount = 256

// ComputeOperatorKey returns the key of the Expiry that has a room's operator_removals.
func ComputeOperatorKey(roomID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, "", "", []byte("operator removals"))
}

// GetOperatorSerial returns the last serial of row, which may be nil, or zero.
func GetOperatorSerial(row *pb.Expiry) int64 {
	if removals := row.GetOperatorRemovals(); len(removals) > 0 {
		return removals[len(removals)-1].Serial
	}
	return 0
}

// AddOperatorRemoval returns the row that follows stored, which may be nil, when the operator removes target.
func AddOperatorRemoval(stored *pb.Expiry, roomID string, target Target, wallTime time.Time) *pb.Expiry {
	key := ComputeOperatorKey(roomID)
	added := &pb.OperatorRemoval{TargetPrefix: target.ComputeKey(roomID).GetPrefix(), Serial: max(GetOperatorSerial(stored)+1, wallTime.UnixMilli())}
	return MergeOperatorRemovals(stored, &pb.Expiry{DeviceKey: key[:], OperatorRemovals: []*pb.OperatorRemoval{added}})
}

// MergeOperatorRemovals returns the last removal of each target of both rows, since a replay can return an old row after a newer one.
// stored may be nil.
func MergeOperatorRemovals(stored, next *pb.Expiry) *pb.Expiry {
	removals := slices.Concat(stored.GetOperatorRemovals(), next.OperatorRemovals)
	slices.SortFunc(removals, func(a, b *pb.OperatorRemoval) int {
		return cmp.Or(cmp.Compare(a.TargetPrefix, b.TargetPrefix), cmp.Compare(b.Serial, a.Serial))
	})
	removals = slices.CompactFunc(removals, func(a, b *pb.OperatorRemoval) bool { return a.TargetPrefix == b.TargetPrefix })
	slices.SortStableFunc(removals, func(a, b *pb.OperatorRemoval) int { return cmp.Compare(a.Serial, b.Serial) })
	return &pb.Expiry{DeviceKey: next.DeviceKey, OperatorRemovals: removals[max(len(removals)-maxOperatorRemovalCount, 0):]}
}

// HasOperatorRemoval reports whether row, which may be nil, forbids a device to continue the series that began with firstJoin.
// A series without a FirstJoin precedes every removal.
func HasOperatorRemoval(row *pb.Expiry, firstJoin *pb.FirstJoin, roomID, userID, deviceID string) bool {
	if GetOperatorSerial(row) <= firstJoin.GetOperatorSerial() {
		return false
	}
	targets := ComputeKeys(roomID, userID, deviceID).Removals
	return slices.ContainsFunc(row.OperatorRemovals, func(removal *pb.OperatorRemoval) bool {
		return removal.Serial > firstJoin.GetOperatorSerial() && slices.ContainsFunc(targets[:], func(key event.MembershipID) bool { return key.GetPrefix() == removal.TargetPrefix })
	})
}

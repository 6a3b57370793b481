package room

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func expectReason(t *testing.T, index *ExclusionIndex, userID string, prefix uint64, expected pb.LeaveReason) {
	t.Helper()
	var id event.MembershipID
	binary.BigEndian.PutUint64(id[:], prefix)
	if actual := index.GetReason(userID, id); actual != expected {
		t.Fatalf("GetReason(%s, %d) = %v, expected %v", userID, prefix, actual, expected)
	}
}

func newRangeRemoval(userID string, first, count uint64) *pb.Event {
	removal := &pb.CallRemoval{UserId: userID}
	for offset := range count {
		removal.MembershipPrefixes = append(removal.MembershipPrefixes, first+offset)
	}
	return &pb.Event{Content: &pb.Event_CallRemoval{CallRemoval: removal}}
}

func TestExclusionIndexDistinguishesUsersAndMemberships(t *testing.T) {
	index, longName := NewExclusionIndex(nil), "@"+strings.Repeat("u", 200)
	for _, body := range []*pb.Event{ban(creator, longName+":m"), newRangeRemoval(member, 1, 1), newRangeRemoval("", 2, 1)} {
		index.CountEvent(body, 1)
	}
	expectReason(t, index, longName+":m", 3, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM)
	expectReason(t, index, longName+":b", 1, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	expectReason(t, index, member, 1, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
	expectReason(t, index, member, 2, pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	expectReason(t, index, member, 0, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
}

func TestExclusionIndexCompactsLongRunsWhileItChanges(t *testing.T) {
	const eventCount = 4 * maxQuickMergeLength / limits.MaxCallSize
	index := NewExclusionIndex(nil)
	for _, delta := range []int{1, -1} {
		for i := range uint64(eventCount) {
			index.CountEvent(newRangeRemoval("", i*limits.MaxCallSize, limits.MaxCallSize), delta)
			index.CompactRuns()
			expectReason(t, index, member, i*limits.MaxCallSize, map[int]pb.LeaveReason{1: pb.LeaveReason_LEAVE_REASON_CALL_ENDED}[delta])
		}
	}
	for index.CompactRuns() {
		expectReason(t, index, member, 0, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	}
	if count := len(index.targets.runs); count != 0 {
		t.Errorf("%d runs remain, expected none", count)
	}
}

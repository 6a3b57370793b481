package check

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each change of an attachment checks the roster. A later check must not judge an earlier interval by the present roster.
func TestMemberThatReturnedAfterACutWasNotKeptThroughIt(t *testing.T) {
	for checkCount := range 4 {
		h := newHistory(t, newFault(Partition, 20, 110, 2))
		h.alice.RecordSnapshot(h.now)
		h.advanceTo(55)
		h.changeRosters(h.carol, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED, 0, 1)
		h.changeRosters(h.alice, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED, 2)
		h.changeRosters(h.bob, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED, 2)
		for range checkCount {
			h.advanceTo(h.now.Seconds() + 6)
			h.alice.changeAttachment(h.now, func() {})
		}
		h.advanceTo(111)
		h.changeRosters(h.carol, added, 0, 1)
		h.changeRosters(h.alice, added, 2)
		h.changeRosters(h.bob, added, 2)
		h.advanceTo(130)
		h.alice.changeAttachment(h.now, func() {})
		h.advanceTo(140)
		expectRules(t, h.finish())
	}
}

// The device's allowance began during the cut, and the member joined after the heal.
func TestMemberThatJoinedAfterACutWasNotKeptThroughIt(t *testing.T) {
	h := newHistory(t, newFault(Partition, 20, 110, 2))
	h.advanceTo(111)
	dave := h.connect("dave", 2)
	dave.id = MembershipID{4}
	dave.RecordJoinRequest(h.now, dave.id, false)
	h.alice.checkSilentMember(h.findMembership(dave.id), interval{toDuration(100), toDuration(111)})
	if len(h.alice.roster.overdueTimes) > 0 {
		t.Errorf("the overdue times are %v, expected none", h.alice.roster.overdueTimes)
	}
}

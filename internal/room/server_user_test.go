package room

import (
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// In version 3 the ID is that of an ordinary member, which can be in the call.
func TestMemberListOmitsAServerUserOnlyInVersion4(t *testing.T) {
	serverUserID := GetServerUserID(nonMember)
	for roomVersion, expected := range map[uint32]bool{event.RoomVersion3: true, event.RoomVersion4: false} {
		f, list := newFixtureOfVersion(t, roomVersion), MemberList{}
		f.send(setJoinRule(creator, public))
		f.send(join(serverUserID))
		must(f.ReadMemberPage(&list))
		if isListed := slices.ContainsFunc(list.SortMembers(), func(member *pb.RoomMember) bool { return member.UserId == serverUserID }); isListed != expected {
			t.Errorf("isListed is %t in version %d, expected %t", isListed, roomVersion, expected)
		}
	}
}

func TestLaterLockRevokesAJoinBackdatedToAnEarlierLock(t *testing.T) {
	f := newFixtureOfVersion(t, event.RoomVersion4)
	earlierID := f.send(lockKeeping(creator, nonMember))
	f.send(setJoinRule(creator, public))
	f.send(lockKeeping(creator))
	f.sendAt(join(nonMember), earlierID)
	if membership := f.GetMembership(nonMember); membership != membershipNone || (Attendance{f.Graph}).IsEligible(nonMember) {
		t.Errorf("the membership is %v, expected none and no eligibility", membership)
	}
}

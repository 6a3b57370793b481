package room

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxMemberListSize bounds the bytes of a MemberList. Each state key adds memberOverhead bytes to its text.
	maxMemberListSize = 32 << 20
	memberOverhead    = 100
	// MemberPageLength is the number of keys that one ReadMemberPage visits.
	MemberPageLength = 4096
)

// MemberList collects every user who has a membership of any value in one graph, or a retained ban or kick. Its zero value is empty.
type MemberList struct {
	members  []*pb.RoomMember
	next     keyIndex
	textSize int
	// hasServerUsers is unset before version 4, in which such an ID is that of an ordinary member.
	hasServerUsers bool
}

// ReadMemberPage extends list, and reports whether it is complete. The graph may change between two pages. It
// fails with LIMIT_EXCEEDED beyond maxMemberListSize.
func (g *Graph) ReadMemberPage(list *MemberList) (isComplete bool, err error) {
	list.hasServerUsers = g.GetVersion() >= event.RoomVersion4
	for end := min(list.next+MemberPageLength, g.keys.Len()); list.next < end; list.next++ {
		g.countStep()
		if index := cmp.Or(g.findRetained(list.next), g.keys.At(list.next).current); index != noNode && g.nodes.At(index).kind == kindMember {
			member := &pb.RoomMember{UserId: g.copyKeyName(list.next), Membership: g.nodes.At(index).getMembership(), Reason: g.readText(index)}
			list.members, list.textSize = append(list.members, member), list.textSize+len(member.UserId)+len(member.Reason)
		}
	}
	if memberOverhead*int(g.keys.Len())+list.textSize > maxMemberListSize {
		return false, apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the member list of room %s exceeds %d MiB", g.roomID, maxMemberListSize>>20)
	}
	return list.next == g.keys.Len(), nil
}

// HasHadSecondUser reports whether any user but the creator has an accepted member event. Attendees count through their server user.
func (a Attendance) HasHadSecondUser() bool {
	g := a.Graph
	for key := range g.keys.Len() {
		g.countStep()
		if latest := g.keys.At(key).latest; latest != noNode && g.nodes.At(latest).kind == kindMember && g.getKeyName(key) != g.creator {
			return true
		}
	}
	return false
}

// AddAttendee lists userID as joined, unless it has a membership. It must follow the last page.
func (l *MemberList) AddAttendee(userID string) {
	l.members = append(l.members, &pb.RoomMember{UserId: userID, Membership: membershipJoin})
}

// SortMembers returns the members in the order of their user IDs, with the server users only if they are banned. It does not use the graph.
func (l *MemberList) SortMembers() []*pb.RoomMember {
	slices.SortStableFunc(l.members, func(a, b *pb.RoomMember) int { return strings.Compare(a.UserId, b.UserId) })
	l.members = slices.CompactFunc(l.members, func(a, b *pb.RoomMember) bool { return a.UserId == b.UserId })
	return slices.DeleteFunc(l.members, func(member *pb.RoomMember) bool {
		return l.hasServerUsers && event.IsServerUserID(member.UserId) && member.Membership != membershipBan
	})
}

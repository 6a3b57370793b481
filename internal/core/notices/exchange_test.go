package notices

import (
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestValidateMessage(t *testing.T) {
	validate := func(change func(*pb.NoticePage, *pb.Notice)) error {
		notice := &pb.Notice{UserId: "@ann:south", SenderId: "@chair:north", RoomId: "!" + strings.Repeat("A", 43) + ":north", Id: make([]byte, 32)}
		page := &pb.NoticePage{Ranges: []*pb.NoticeRange{{FirstKey: make([]byte, 33), EndKey: make([]byte, 34)}, {}}, Notices: []*pb.Notice{notice}}
		change(page, notice)
		return ValidateMessage(&pb.NoticeMessage{Body: &pb.NoticeMessage_Page{Page: page}}, "north", "south")
	}
	if err := validate(func(*pb.NoticePage, *pb.Notice) {}); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*pb.NoticePage, *pb.Notice){
		"inviter of a third server":   func(_ *pb.NoticePage, n *pb.Notice) { n.SenderId = "@mayor:east" },
		"invitee of a third server":   func(_ *pb.NoticePage, n *pb.Notice) { n.UserId = "@ann:east" },
		"withdrawal of an own invite": func(_ *pb.NoticePage, n *pb.Notice) { n.IsWithdrawal = true },
		"withdrawal of a ring":        func(_ *pb.NoticePage, n *pb.Notice) { n.SenderId, n.IsWithdrawal, n.IsRing = "@mayor:east", true, true },
		"invalid room ID":             func(_ *pb.NoticePage, n *pb.Notice) { n.RoomId = "room" },
		"no ID":                       func(_ *pb.NoticePage, n *pb.Notice) { n.Id = nil },
		"long name":                   func(_ *pb.NoticePage, n *pb.Notice) { n.RoomName = strings.Repeat("n", limits.MaxRoomNameSize+1) },
		"two sweeps":                  func(p *pb.NoticePage, _ *pb.Notice) { p.Ranges[0].EndKey = nil },
		"reversed range": func(p *pb.NoticePage, _ *pb.Notice) {
			p.Ranges[1] = &pb.NoticeRange{FirstKey: []byte{2}, EndKey: []byte{1}}
		},
		"too many notices": func(p *pb.NoticePage, _ *pb.Notice) { p.Notices = make([]*pb.Notice, 2*partLength+1) },
	} {
		if validate(change) == nil {
			t.Errorf("%s: the message is accepted", name)
		}
	}
}

package core

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// The invitee is refused both before and after a backlog that takes several fetches.
func TestPartOfAFetchedBacklogAdmitsNobody(t *testing.T) {
	slow.SkipIfShort(t)
	ctx := context.Background()
	for name, setRestricted := range map[string]func(a *testServer, roomID string, isRestricted bool){
		"ban": func(a *testServer, roomID string, isRestricted bool) {
			a.applyMemberAction("owner", roomID, "@invitee:b", map[bool]requests.MemberAction{true: requests.ActionBan, false: requests.ActionUnban}[isRestricted])
		},
		"lock": func(a *testServer, roomID string, isRestricted bool) {
			must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", map[bool]pb.JoinRule{true: pb.JoinRule_JOIN_RULE_INVITE, false: pb.JoinRule_JOIN_RULE_PUBLIC}[isRestricted]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				setRestricted(a, roomID, true)
				time.Sleep(time.Second)
				b.isolate()
				setRestricted(a, roomID, false)
				for index := range 4000 {
					must(a.engine.ChangeMember(ctx, roomID, "@owner:a", fmt.Sprintf("@u%d:a", index), requests.ActionBan, strings.Repeat("x", limits.MaxReasonSize)))
				}
				setRestricted(a, roomID, true)
				f.connect("a", "b")
				for deadline := time.Now().Add(5 * time.Second); inspectRoom(b, roomID, func(r *rooms.Room) error { return r.AuthorizeJoin("@invitee:b") }) != nil; time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Error("no state during the fetch admits the invitee")
						return
					}
				}
				if b.joinRoom("invitee", roomID) == nil {
					t.Error("the invitee joined the room during the fetch")
				}
			})
		})
	}
}

// missUnbanAndBan isolates b from a long backlog that begins with an unban of its invitee, and ends with a ban.
func (f *testFederation) missUnbanAndBan() (roomID string) {
	a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
	must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 50))
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionBan)
	time.Sleep(time.Second)
	b.isolate()
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionUnban)
	for index := range 4000 {
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", fmt.Sprintf("@u%d:a", index), requests.ActionBan, strings.Repeat("x", limits.MaxReasonSize)))
	}
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionBan)
	time.Sleep(5 * time.Second)
	return roomID
}

// stallFetchAfterUnban lets b fetch from source an unban of its invitee, but not the ban at the end of that backlog.
func (f *testFederation) stallFetchAfterUnban(source string) (roomID string) {
	b, roomID := f.servers["b"], f.missUnbanAndBan()
	f.connect(source, "b")
	link := f.getLink("b", source)
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryRequest() != nil }
	})
	time.Sleep(3 * time.Second)
	must(0, inspectRoom(b, roomID, func(r *rooms.Room) error { return r.AuthorizeJoin("@invitee:b") }))
	return roomID
}

func TestStalledOrInterruptedFetchAdmitsNobody(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		b.isolate()
		time.Sleep(time.Minute)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		must(0, b.joinRoom("other", roomID))
		f.connect("c", "b")
		time.Sleep(10 * time.Second)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func TestOnlyAModeratorsInviteAdmitsDespiteAnInterruptedFetch(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		b.isolate()
		time.Sleep(time.Minute)
		must(0, b.joinRoom("other", roomID))
		b.commitBody(roomID, event.NewMemberBody("@other:b", "@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")) // As release 0.3 permits.
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		b.applyMemberAction("u", roomID, "@invitee:b", requests.ActionLeave)
		b.applyMemberAction("u", roomID, "@invitee:b", requests.ActionInvite)
		if err := b.joinRoom("invitee", roomID); err != nil {
			t.Errorf("the invited invitee's join failed with %v, expected nil", err)
		}
	})
}

func TestBacklogThatPrecedesItsSummaryAdmitsNobody(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.missUnbanAndBan()
		f.servers["c"].crash()
		f.servers["a"].restart() // It sends no summary of an unloaded room until it is asked.
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetSummary() != nil }
		})
		time.Sleep(time.Second)
		must(0, inspectRoom(b, roomID, func(r *rooms.Room) error { return r.AuthorizeJoin("@invitee:b") }))
		result := make(chan error, 1)
		go func() { result <- b.joinRoom("invitee", roomID) }()
		time.Sleep(time.Second)
		f.cut("a", "b")
		f.connect("a", "b")
		expectErrorCode(f.t, <-result, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func TestPeerWithoutAModeratorDelaysAJoinOnlyForABacklogSync(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		must(0, f.servers["b"].joinRoom("invitee", f.stallFetchAfterUnban("c")))
	})
}

func TestSlowLateReplayAdmitsNobody(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		records := a.loseUnbanAndBan(roomID)
		a.restartForReplay()
		release := a.suspendGraph(roomID)
		must(0, a.engine.Replay(records...))
		time.Sleep(10 * time.Second)
		results := make(chan error, 1)
		go func() { results <- a.joinRoom("u", roomID) }()
		time.Sleep(time.Second)
		release()
		expectErrorCode(f.t, <-results, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func TestThirdServerFinishesABacklogAfterARestart(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		f.servers["a"].crash()
		b.restart()
		time.Sleep(10 * time.Second)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

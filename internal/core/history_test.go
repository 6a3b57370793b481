package core

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyModeratorsReadOtherUsersHistory(t *testing.T) {
	runFederation(t, []string{"a", "b"}, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		earlier := a.join("earlier", roomID)
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(context.Background(), roomID, "@owner:a", earlier.userID, ""))
		b.join("newcomer", roomID)
		time.Sleep(5 * time.Second)
		listSubjects := func() (userIDs []string) {
			for request := (&pb.ListEventsRequest{RoomId: roomID, PageSize: 2}); ; {
				page := must(b.engine.ListEvents(context.Background(), "@newcomer:b", request))
				for _, listed := range page.Events {
					if body := listed.Event; listed.MembershipId != nil || body.GetMember() != nil || body.GetCallRemoval() != nil {
						userIDs = append(userIDs, body.Sender)
					}
				}
				if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
					slices.Sort(userIDs)
					return userIDs
				}
			}
		}
		own := []string{"@newcomer:b", "@newcomer:b"}
		all := slices.Concat([]string{"@earlier:a", "@earlier:a", "@earlier:a"}, own, []string{"@owner:a", "@owner:a"})
		for _, step := range []struct {
			level    int64
			expected []string
		}{{49, own}, {50, all}, {0, own}} {
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@newcomer:b", step.level))
			time.Sleep(time.Second)
			if actual := listSubjects(); !slices.Equal(actual, step.expected) {
				t.Errorf("level %d reads the events of %v, expected %v", step.level, actual, step.expected)
			}
		}
	})
}

func TestOnlyModeratorsReadTheUsersWhoWereInTheCall(t *testing.T) {
	runFederation(t, []string{"a", "b"}, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := a.createRoom()
		earlier, leaver := a.join("earlier", roomID), a.join("leaver", roomID)
		a.join("present", roomID)
		time.Sleep(time.Second)
		earlier.leave()
		must(a.engine.ChangeMember(ctx, roomID, leaver.userID, leaver.userID, requests.ActionLeave, ""))
		must(b.engine.JoinRoom(ctx, roomID, "@newcomer:b"))
		time.Sleep(time.Second)
		for level, expected := range map[int64][]string{
			49: {"@newcomer:b", "@present:a"},
			50: {"@earlier:a", "@leaver:a", "@newcomer:b", "@owner:a", "@present:a"},
		} {
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@newcomer:b", level))
			time.Sleep(time.Second)
			var actual []string
			response := must(b.engine.GetRoomView(ctx, roomID, "@newcomer:b", pb.RoomView_ROOM_VIEW_UNSPECIFIED))
			for _, member := range response.Members {
				actual = append(actual, member.UserId)
			}
			if !slices.Equal(actual, expected) || response.IsRestricted != (level < 50) {
				t.Errorf("level %d reads the members %v with is_restricted %t, expected %v", level, actual, response.IsRestricted, expected)
			}
		}
	})
}

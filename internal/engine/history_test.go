package engine

import (
	"context"
	"slices"
	"testing"
	"time"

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

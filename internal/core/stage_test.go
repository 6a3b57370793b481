package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEachServerDeletesGrantsAfterItsRetentionPeriod(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		const chair = "@chair:a"
		f.setRetention(map[string]time.Duration{"a": 4 * shortPeriod, "b": shortPeriod})
		a, ctx := f.servers["a"], f.t.Context()
		roomID, _, err := a.engine.CreateRoom(ctx, chair, "", pb.JoinRule_JOIN_RULE_PUBLIC, event.RoomVersion4)
		must(0, err)
		must(a.engine.SetRoomSetting(ctx, roomID, chair, "send_level", "50"))
		must(f.servers["b"].engine.JoinRoom(ctx, roomID, "@speaker:b"))
		time.Sleep(time.Second)
		must(requests.StageRequests{Service: a.engine.Service}.GiveFloor(ctx, chair, &pb.GiveFloorRequest{RoomId: roomID, UserId: "@speaker:b"}))
		for _, step := range []struct {
			delay          time.Duration
			expectedCounts []int
		}{{time.Second, []int{2, 2}}, {2 * shortPeriod, []int{2, 0}}, {4 * shortPeriod, []int{0, 0}}} {
			time.Sleep(step.delay)
			var counts []int
			for _, name := range abc[:2] {
				events := must(f.servers[name].engine.ListRoomEvents(ctx, &pb.ListEventsRequest{RoomId: roomID})).Events
				counts = append(counts, len(slices.DeleteFunc(events, func(listed *pb.HistoryEvent) bool { return listed.Event.GetCallGrant() == nil })))
			}
			if !slices.Equal(counts, step.expectedCounts) {
				f.t.Errorf("the servers have %v grants, expected %v", counts, step.expectedCounts)
			}
		}
	})
}

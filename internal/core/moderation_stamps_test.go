package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P9: the moderator's server signs one grant with the greatest stamp, and one whose stamp the limit reaches 3 s later.
func TestGrantBeyondTheLimitOfTheStampsWaitsAndCanBeRevoked(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		const floor = pb.GrantKind_GRANT_KIND_FLOOR
		f.requireRoomVersion4()
		a, ctx := f.servers["a"], f.t.Context()
		roomID, _ := f.startCall([]string{"a", "m"})
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
		writer := f.servers["m"].newForger(roomID)
		for _, stampUs := range []int64{event.MaxStampUs, 1<<53 + 1<<40 + time.Now().Add(3*time.Second).UnixMicro()} {
			content := &pb.CallGrant{StampUs: stampUs, DurationMs: 600_000, UserId: "@u:a", GrantedKinds: []pb.GrantKind{floor}}
			body := &pb.Event{Sender: "@u:m", CreatedAtMs: time.Now().UnixMilli(), Content: &pb.Event_CallGrant{CallGrant: content}}
			must(0, f.injectEvents("m", "a", roomID, writer.signEvent(body, a.listHeads(roomID)...)))
		}
		expectFloor := func(step string, expected bool) {
			if actual := inspectRoom(a, roomID, func(r *rooms.Room) bool { return r.Stage.FindGrant(floor, "@u:a") != nil }); actual != expected {
				t.Errorf("%s, has_floor is %t, expected %t", step, actual, expected)
			}
		}
		time.Sleep(time.Second)
		expectFloor("before the limit has reached the stamp", false)
		time.Sleep(3 * time.Second)
		expectFloor("afterwards", true)
		must(requests.StageRequests{Service: a.engine.Service}.TakeFloor(ctx, "@owner:a", &pb.TakeFloorRequest{RoomId: roomID}))
		expectFloor("after TakeFloor", false)
	})
}

package core

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func listMembers(graph *roomgraph.Graph) (_ []*pb.RoomMember, err error) {
	var list roomgraph.MemberList
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = graph.ReadMemberPage(&list)
	}
	return list.SortMembers(), err
}

// callbackContext calls onDone whenever a request begins to wait, which it does outside the event loop.
type callbackContext struct {
	context.Context
	onDone func()
}

func (c callbackContext) Done() <-chan struct{} {
	c.onDone()
	return nil
}

func TestGetRoomReleasesTheMutexBetweenPagesAndSurvivesARebuild(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall([]string{"a", "m"})
		f.muteServer("m")
		must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signChain(2*roomgraph.MemberPageLength, a.listHeads(roomID)...)...))
		time.Sleep(time.Second)
		waitCount := 0
		ctx := callbackContext{context.Background(), func() {
			if waitCount++; waitCount == 1 {
				a.rebuildGraph(roomID)
			}
		}}
		actual := must(a.engine.GetRoom(ctx, roomID, "@owner:a")).Members
		expected := inspectRoom(a, roomID, func(r *rooms.Room) []*pb.RoomMember { return must(listMembers(r.GetState())) })
		if !slices.EqualFunc(actual, expected, func(first, second *pb.RoomMember) bool { return first.UserId == second.UserId }) || waitCount != 4 {
			t.Errorf("%d members were listed in %d pages, expected %d in 1 page before the rebuild and 3 after it", len(actual), waitCount, len(expected))
		}
	})
}

func TestGetRoomFailsIfAccessEndsBetweenPages(t *testing.T) {
	for name, endAccess := range map[string]func(*testServer, string){
		"ban": func(a *testServer, roomID string) {
			must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:a", requests.ActionBan, ""))
		},
		"unattached ban": func(a *testServer, roomID string) {
			must(0, a.federation.injectEvents("m", "a", roomID, a.federation.signUnattachable(roomID, newBan("@u:m", "@u:a"))))
		},
		"suspension": func(a *testServer, _ string) {
			must(a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@u:a", IsDenied: true}))
		},
	} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID, _ := f.startCall([]string{"a", "m"})
			f.muteServer("m")
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
			must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signChain(roomgraph.MemberPageLength, a.listHeads(roomID)...)...))
			time.Sleep(time.Second)
			ctx := callbackContext{context.Background(), sync.OnceFunc(func() { endAccess(a, roomID) })}
			if response, err := a.engine.GetRoom(ctx, roomID, "@u:a"); response != nil || apierror.Encode(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				t.Errorf("%s: GetRoom returned %d members and the error %v, expected FORBIDDEN", name, len(response.GetMembers()), err)
			}
		})
	}
}

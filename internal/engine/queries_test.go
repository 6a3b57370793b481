package engine

import (
	"context"
	"slices"
	"testing"
	"time"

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

// callbackContext calls onDone whenever a request begins to wait, which it does without the mutex.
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
		expected := inspectRoom(a, roomID, func(r *room) []*pb.RoomMember { return must(listMembers(r.control.Graph)) })
		if !slices.EqualFunc(actual, expected, func(first, second *pb.RoomMember) bool { return first.UserId == second.UserId }) || waitCount != 4 {
			t.Errorf("%d members were listed in %d pages, expected %d in 1 page before the rebuild and 3 after it", len(actual), waitCount, len(expected))
		}
	})
}

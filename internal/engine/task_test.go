package engine

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (g *forger) signInviteChain(count int, parents ...event.ID) (chain []*event.Event) {
	for ; len(chain) < count; parents = []event.ID{chain[len(chain)-1].ID} {
		invitedID := g.server.getUserID(fmt.Sprintf("user%d", len(chain)))
		chain = append(chain, g.signEvent(newMemberEvent(g.server.getUserID("u"), invitedID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""), parents...))
	}
	return chain
}

// Server m opens a long fork, and then keeps server a supplied with events that each replay it. With
// surplus heads, choosing the parents of a local event replays it too.
func TestLongResolutionDelaysNoOtherRoomAndYieldsToLocalEvents(t *testing.T) {
	setControlQuota(t, 8192)
	for _, headCount := range []int{1, roomgraph.MaxOriginHeadCount + 1} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a, writer := f.servers["a"], f.servers["m"]
			slow := a.restartWithSlowClock()
			roomID, _ := f.startCall([]string{"a", "m"})
			otherRoomID, _ := f.startCall(abc[:1])
			leaver := a.join("leaver", roomID)
			f.muteServer("m")
			flooder, base := writer.newForger(roomID), a.listHeads(roomID)
			must(0, f.injectEvents("m", "a", roomID, flooder.signInviteChain(1000, base...)...))
			must(a.engine.SetRoomName(context.Background(), roomID, "@owner:a", "on the chain"))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(headCount, base...)...))

			slow.step.Store(int64(4 * time.Millisecond))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(50, base...)...))
			a.join("late", otherRoomID)
			leaver.leave()
			time.Sleep(tickInterval / 4)
			if !inspectRoom(a, roomID, func(r *room) bool { return r.control.isBusy() }) {
				t.Error("the resolution ended in one hold of the mutex, expected it to be suspended")
			}
			f.expectRoster(otherRoomID, abc[:1], "@late:a", "@u:a")
			f.expectRoster(roomID, abc[:1], "@u:a", "@u:m")

			slow.step.Store(int64(time.Millisecond))
			a.join("late", roomID)
			must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:m", ActionBan, ""))
			f.expectRoster(roomID, abc[:1], "@u:a")
			if _, err := a.engine.GetRoom(context.Background(), roomID, "@u:m"); err == nil {
				t.Error("a read after the ban's receipt does not show the ban")
			}
			if inspectRoom(a, roomID, func(r *room) bool { return r.control.waiting == nil || r.control.waiting.count < 45 }) {
				t.Error("fewer than 45 of 50 events wait after the ban, expected it to overtake them")
			}
			slow.step.Store(0)
			time.Sleep(2 * time.Second)
			f.expectRoster(roomID, abc[:1], "@late:a", "@u:a")
			if inspectRoom(a, roomID, func(r *room) bool { return r.control.hasWork() || r.control.waiting != nil }) {
				t.Error("events still wait, expected none")
			}

			// The engine stops with a suspended task, whose goroutine must end.
			slow.step.Store(int64(10 * time.Millisecond))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(1, base...)...))
		})
	}
}

func TestSuspendedTasksAreBoundedForEachSizeClass(t *testing.T) {
	counts := &taskClasses{}
	newGraph := func(unitCount int) *controlGraph {
		graph := newControlGraph("")
		graph.taskClasses, graph.usage.totalCount = counts, unitCount
		return graph
	}
	large, small := newGraph(maxSuspendedUnitCount), newGraph(maxSuspendedUnitCount/4)
	expectCapacity := func(expected [3]bool) {
		t.Helper()
		if actual := [3]bool{large.requestPeerTask(), large.canStartLocalTask(), small.requestPeerTask()}; actual != expected {
			t.Errorf("the capacity for a peer, a local request and a smaller graph is %v, expected %v", actual, expected)
		}
	}
	defer expectCapacity([3]bool{true, true, true})
	for _, expected := range [][3]bool{{false, true, true}, {false, false, true}} {
		suspended := newGraph(maxSuspendedUnitCount)
		suspended.runTask(func() bool { return false }, func() { suspended.Yield() })
		defer suspended.endTask()
		expectCapacity(expected)
	}
}

func TestPeersCannotTakeTheTaskOfALocalRequestInAnotherRoom(t *testing.T) {
	const smallestUnitCount = 8193 // The least of its size class.
	target := newControlGraph("")
	target.taskClasses, target.usage.totalCount = &taskClasses{}, 3*smallestUnitCount
	for {
		flooded := newControlGraph("")
		if flooded.taskClasses, flooded.usage.totalCount = target.taskClasses, smallestUnitCount; !flooded.requestPeerTask() {
			break
		}
		flooded.runTask(func() bool { return false }, func() { flooded.Yield() })
		defer flooded.endTask()
	}
	if !target.canStartLocalTask() {
		t.Error("a local request has no capacity, expected one task to be reserved for it")
	}
}

// A peer returns a lost join of the room and the entry that follows it, while the graph attaches nothing.
func TestRecoveredEntryWaitsForItsJoinToBeAttached(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		a := f.servers["a"]
		join := a.newForger(roomID).signJoins(1, a.listHeads(roomID)...)[0]
		entry := a.newForger(roomID).signEvent(newEntryEvent(join.Body.Sender), join.ID)
		inspectRoom(a, roomID, func(r *room) bool {
			r.control.tasks = &graphTasks{reservation: newBusyError(roomID)}
			a.engine.applyEvent(r, join, fromPeer)
			a.engine.applyEvent(r, entry, fromPeer)
			a.engine.memberships[entry.MembershipID].recordKeepAlive(a.engine.now)
			a.engine.confirmMembership(a.engine.memberships[entry.MembershipID])
			a.engine.endExcludedMemberships()
			return true
		})
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], join.Body.Sender, "@u:a", "@u:b")
	})
}

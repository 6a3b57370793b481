package core

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// signSlowEvents gives server a forkLength events of server m. It returns count further ones, each of which
// replays that fork and is then rejected.
func (f *testFederation) signSlowEvents(roomID string, forkLength, count int) (events []*event.Event) {
	flooder, base := f.servers["m"].newForger(roomID), f.servers["a"].listHeads(roomID)[0]
	chain := flooder.signInviteChain(forkLength, base)
	must(0, f.injectEvents("m", "a", roomID, chain...))
	for range count {
		body := event.NewMemberBody("@nonmember:m", "@invited:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")
		events = append(events, flooder.signEvent(body, base, chain[forkLength-1].ID))
	}
	return events
}

// injectSlowEvents gives server a, whose clock is slow, about 40 s of work for server m.
func (f *testFederation) injectSlowEvents(roomID string, slow *slowClock) {
	events := f.signSlowEvents(roomID, 1000, 400)
	slow.step.Store(int64(time.Millisecond))
	must(0, f.injectEvents("m", "a", roomID, events...))
}

func (s *testServer) expectSlowEventsToWait(roomID string) {
	s.federation.t.Helper()
	if inspectRoom(s, roomID, func(*rooms.Room) int { return s.engine.graphs.GetPendingSize("m") }) == 0 {
		s.federation.t.Errorf("server %s has attached every event of server m, expected some to wait", s.name)
	}
}

// In the second case, the join descends from events that are at the end of server m's queue.
func TestSlowEventsOfOneOriginDelayNoJoinOfAnother(t *testing.T) {
	setControlQuota(t, 8192)
	for _, ancestorCount := range []int{0, 3} {
		runFederation(t, abm, func(f *testFederation) {
			a := f.servers["a"]
			slow := a.restartWithSlowClock()
			roomID, _ := f.startCall(abm)
			f.muteServer("a")
			parents := a.listHeads(roomID)
			f.injectSlowEvents(roomID, slow)
			for _, ancestor := range f.servers["m"].newForger(roomID).signChain(ancestorCount, parents...) {
				must(0, f.injectEvents("m", "a", roomID, ancestor))
				parents = []event.ID{ancestor.ID}
			}
			join := f.servers["b"].newForger(roomID).signJoins(1, parents...)[0]
			must(0, f.injectEvents("b", "a", roomID, join))
			time.Sleep(2 * time.Second)
			a.expectMembership(roomID, join.Body.Sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
			a.expectSlowEventsToWait(roomID)
		})
	}
}

// The joins do not descend from server m's fork, so each resolution of the heads replays it.
func TestJoinsShareTheResolutionOfAnotherOriginsFork(t *testing.T) {
	setControlQuota(t, 8192)
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		slow := a.restartWithSlowClock()
		roomID, _ := f.startCall(abm)
		f.muteServer("a")
		joins := f.servers["b"].newForger(roomID).signChain(100, a.listHeads(roomID)...)
		f.signSlowEvents(roomID, 4000, 0)
		slow.step.Store(int64(time.Millisecond))
		must(0, f.injectEvents("b", "a", roomID, joins...))
		time.Sleep(5 * time.Second)
		a.expectMembership(roomID, joins[len(joins)-1].Body.Sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

// More rooms have slow events than jobs can run.
func TestSlowEventsOfSomeRoomsDoNotKeepTheSlotOfAnother(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		slow := a.restartWithSlowClock()
		otherRoomID, _ := f.startCall(abm[:2])
		slowEvents := make(map[string][]*event.Event)
		for range 5 {
			roomID, _ := f.startCall([]string{"a", "m"})
			slowEvents[roomID] = nil
		}
		f.muteServer("m")
		for roomID := range slowEvents {
			slowEvents[roomID] = f.signSlowEvents(roomID, 1000, 400)
		}
		a.changeTuning(func(tuning *graph.Tuning) { tuning.MaxInlineTime = 0 })
		slow.step.Store(int64(time.Millisecond))
		for roomID, events := range slowEvents {
			must(0, f.injectEvents("m", "a", roomID, events...))
		}
		for index := range 5 {
			userID := fmt.Sprintf("@late%d:b", index)
			must(f.servers["b"].engine.JoinRoom(context.Background(), otherRoomID, userID))
			time.Sleep(2 * time.Second)
			a.expectMembership(otherRoomID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		}
		for roomID := range slowEvents {
			if !a.isBusy(roomID) {
				t.Error("a room has attached its slow events, expected some to wait")
			}
		}
	})
}

func TestEntrantJoinsWhileSlowEventsWait(t *testing.T) {
	setControlQuota(t, 8192)
	runFederation(t, abm, func(f *testFederation) {
		b := f.servers["b"]
		slow := b.restartWithSlowClock()
		roomID, _ := f.startCall([]string{"a", "m"})
		f.muteServer("m")
		must(0, f.injectEvents("m", "a", roomID, f.signSlowEvents(roomID, 1000, 400)...))
		slow.step.Store(int64(time.Millisecond))
		must(b.engine.JoinRoom(context.Background(), roomID, "@entrant:b"))
		time.Sleep(time.Second)
		f.servers["a"].expectMembership(roomID, "@entrant:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		b.expectSlowEventsToWait(roomID)
	})
}

// Server b's first join is in the backlog for a while, and its second at the crash.
func TestLoadAttachesExactlyTheEventsThatWereAttached(t *testing.T) {
	setControlQuota(t, 8192)
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		slow := a.restartWithSlowClock()
		roomID, _ := f.startCall(abm)
		f.muteServer("a")
		joins := f.servers["b"].newForger(roomID).signChain(2, a.listHeads(roomID)...)
		f.injectSlowEvents(roomID, slow)
		must(0, f.injectEvents("b", "a", roomID, joins[0]))
		time.Sleep(2 * time.Second)
		a.suspendGraph(roomID)
		must(0, f.injectEvents("b", "a", roomID, joins[1]))
		f.servers["b"].crash()
		f.servers["m"].crash()
		time.Sleep(2 * tickInterval)
		var release func()
		for range 2 {
			a.crash()
			release = a.blockJobs(roomID, graph.JobResolution)
			slow.step.Store(0)
			a.start()
			a.expectMembership(roomID, joins[0].Body.Sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
			a.expectSlowEventsToWait(roomID)
			time.Sleep(tickInterval / 2)
		}
		release()
		time.Sleep(time.Second)
		a.expectMembership(roomID, joins[1].Body.Sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		if must(a.engine.options.Store.HasBacklog(store.HashRoomID(roomID))) {
			t.Error("the store has a backlog, expected none")
		}
	})
}

// A peer has returned a lost join of server a, which waits at the crash. So does a ban.
func TestLoadWithABacklogAttachesOwnEventsAndAppliesBans(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall([]string{"b", "a", "m"})
		f.muteServer("a")
		slowEvents := f.signSlowEvents(roomID, 1000, 100)
		join := a.newForger(roomID).signJoins(1, slowEvents[len(slowEvents)-1].ID)[0]
		ban := f.servers["b"].newForger(roomID).signEvent(newBan("@owner:b", "@u:m"), event.ID{})
		a.suspendGraph(roomID)
		must(0, f.injectEvents("b", "a", roomID, append(slowEvents, join, ban)...))
		time.Sleep(time.Second)
		a.crash()
		a.blockJobs(roomID, graph.JobResolution)
		a.start()
		a.expectMembership(roomID, join.Body.Sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		if a.expectSlowEventsToWait(roomID); !a.isExcluded(roomID, "@u:m") {
			t.Error("the waiting ban does not apply")
		}
	})
}

// Server m delivers the ban first, and answers no request. Server b has attached it.
func TestBanOfAnUnreachableOriginIsProvedByAServerThatAttachedIt(t *testing.T) {
	names := []string{"b", "m", "a", "c"}
	runFederation(t, names, func(f *testFederation) {
		a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
		roomID, _ := f.startCall(names)
		f.muteServer("m")
		f.cut("a", "c")
		release := a.suspendGraph(roomID)
		must(b.engine.SetPowerLevel(ctx, roomID, "@owner:b", "@u:c", 50))
		time.Sleep(time.Second)
		receipt := must(c.engine.ChangeMember(ctx, roomID, "@u:c", "@u:m", requests.ActionBan, ""))
		ban := must(c.engine.options.Store.FindControlEvent(store.HashRoomID(roomID), event.ID(receipt.EventId)))
		forged := c.newForger(roomID).signEvent(newBan("@nonmember:c", "@u:a"), ban.ID)
		must(0, f.injectEvents("m", "a", roomID, ban, forged))
		must(0, f.injectEvents("m", "b", roomID, ban, forged))
		c.crash()
		time.Sleep(3 * time.Second)
		if !a.isExcluded(roomID, "@u:m") || a.isExcluded(roomID, "@u:a") {
			t.Fatal("expected the valid ban to apply, and not the unauthorised one")
		}
		release()
		a.expectNoProofs(roomID)
	})
}

// A server that has left a room answers no later entrant, even if they share another room.
func TestBanOfALinkedOriginThatDoesNotAnswerIsProvedByAnotherServer(t *testing.T) {
	names := []string{"b", "m", "a", "c"}
	runFederation(t, names, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, _ := f.startCall(names)
		f.dropMessages("c", "a")
		release := a.suspendGraph(roomID)
		must(f.servers["b"].engine.SetPowerLevel(ctx, roomID, "@owner:b", "@u:c", 50))
		time.Sleep(time.Second)
		must(f.servers["c"].engine.ChangeMember(ctx, roomID, "@u:c", "@u:m", requests.ActionBan, ""))
		time.Sleep(10 * time.Second)
		if !a.isExcluded(roomID, "@u:m") {
			t.Fatal("the ban does not apply after 10 s")
		}
		release()
		a.expectNoProofs(roomID)
	})
}

// The record has what server a lost with its disk: slow events, and a ban on top of the last.
func TestReplayOfAMirrorLeavesSlowEventsWaitingAndAttachesOwnEventsBeforeAnyRead(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		a := f.servers["a"]
		f.keepRoomVersion2() // Version 3 resolves the slow events within the budget of a replay.
		slow := a.restartWithSlowClock()
		roomID, _ := f.startCall([]string{"a", "m"})
		f.muteServer("m")
		events := f.signSlowEvents(roomID, 2000, 2000)
		events = append(events, a.newForger(roomID).signEvent(newBan("@owner:a", "@u:m"), events[len(events)-1].ID))
		time.Sleep(time.Second)
		f.servers["m"].crash()
		a.crash()
		release := a.blockJobs(roomID, graph.JobResolution)
		a.start()
		must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(events)})))
		a.expectSlowEventsToWait(roomID)

		time.Sleep(2 * limits.ResumeGrace)
		slow.step.Store(int64(time.Millisecond))
		time.AfterFunc(time.Second, release)
		must(a.engine.GetRoom(context.Background(), roomID, "@owner:a"))
		a.expectMembership(roomID, "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		a.expectSlowEventsToWait(roomID)
	})
}

package core

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// injectAwaitedChain has server n sign an event on top of chain, and send chain newest first.
func (f *testFederation) injectAwaitedChain(target, roomID string, chain []*event.Event) {
	must(0, f.injectEvents("n", target, roomID, f.servers["n"].newForger(roomID).signJoins(1, chain[len(chain)-1].ID)...))
	for _, awaited := range slices.Backward(chain) {
		must(0, f.injectEvents("n", target, roomID, awaited))
	}
}

func readHeapSize() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties each sync.Pool.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAwaitedEventsStopAtTheHardLimit(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.muteServer("n")
		a, b := f.servers["a"], f.servers["b"]
		b.join("banned", roomID)
		for range 8 {
			f.injectAwaitedChain("b", roomID, f.servers["m"].newForger(roomID).signChain(testControlQuota, b.listHeads(roomID)...))
			// A load must not reset the count.
			b.rebuildGraph(roomID)
		}
		time.Sleep(10 * time.Second)
		stored := slices.DeleteFunc(b.listHistory(roomID), func(listed *event.Event) bool {
			return listed.Stream.Origin != "m" || listed.Stream.Class != event.ClassControl
		})
		if expected := 4 * (testControlQuota + limits.MaxEventSize/graph.UnitSize); len(stored) != expected {
			t.Errorf("%d events of server m are stored, expected %d", len(stored), expected)
		}
		b.join("late", roomID)
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:b", requests.ActionBan, ""))
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abm[:2], "@late:b", "@u:a", "@u:b")
		f.expectSameGraph(roomID, abm[:2], b.countMembers(roomID))
	})
}

// Each honest server builds on another chain of a full quota during a partition.
func TestOneOriginCannotReachTheHardLimit(t *testing.T) {
	setControlQuota(t, testControlQuota)
	names := []string{"a", "b", "c", "d", "m"}
	runFederation(t, names, func(f *testFederation) {
		roomID, _ := f.startCall(names)
		f.muteServer("m")
		honest, memberCount := names[:4], f.servers["a"].countMembers(roomID)
		visitPairs := func(visit func(first, second string)) {
			for index, first := range honest {
				for _, second := range honest[:index] {
					visit(first, second)
				}
			}
		}
		visitPairs(f.cut)
		for _, name := range honest {
			target := f.servers[name]
			must(0, f.injectEvents("m", name, roomID, f.servers["m"].newForger(roomID).signChain(testControlQuota-1, target.listHeads(roomID)...)...))
			target.join("late", roomID)
		}
		time.Sleep(time.Second)
		visitPairs(f.connect)
		time.Sleep(10 * time.Second)
		f.expectSameGraph(roomID, honest, memberCount+len(honest)*testControlQuota)
	})
}

func TestBanAppliesWhileTheHardLimitRefusesItsParent(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		otherRoomID, _ := f.startCall(abm[:2])
		f.muteServer("m")
		f.muteServer("n")
		a, b, m := f.servers["a"], f.servers["b"], f.servers["m"]
		b.join("banned", roomID)
		f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(8*testControlQuota, event.ID{}))
		must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signJoins(1, a.listHeads(roomID)...)...))
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:b", requests.ActionBan, ""))
		a.join("late", otherRoomID)
		time.Sleep(10 * time.Second)
		if b.engine.graphs.GetPendingSize("a") == 0 {
			t.Error("the ban is attached, expected it to wait for its parent")
		}
		f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b")
		f.expectRoster(otherRoomID, abm[:2], "@late:a", "@u:a", "@u:b")
	})
}

// The ban follows more events of its origin than a load holds in memory.
func TestWaitingBanAppliesAfterTheLoadOfALargeHistory(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.muteServer("a")
		b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
		for range maxPendingSize/largeRemovalSize + 1 {
			must(0, f.injectEvents("a", "b", roomID, writer.signLargeRemoval(b.listHeads(roomID)...)))
		}
		ban := event.NewMemberBody("@owner:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
		must(0, f.injectEvents("a", "b", roomID, writer.signEvent(ban, event.ID{})))
		b.rebuildGraph(roomID)
		reason := inspectRoom(b, roomID, func(r *rooms.Room) pb.LeaveReason {
			return r.Control.GetExclusion("@u:a", event.MembershipID{})
		})
		if reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			t.Errorf("the exclusion is %v, expected REMOVED_FROM_ROOM", reason)
		}
	})
}

func TestWaitingRemovalAppliesUntilItIsAttachedAndReplaced(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.muteServer("a")
		a, b, removedID := f.servers["a"], f.servers["b"], event.MembershipID{1}
		writer, parent := a.newForger(roomID), a.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
		signRemoval := func(parentID event.ID, prefixes ...uint64) *event.Event {
			removal := &pb.CallRemoval{UserId: "@absent:b", MembershipPrefixes: prefixes}
			return writer.signEvent(&pb.Event{Sender: "@owner:a", Content: &pb.Event_CallRemoval{CallRemoval: removal}}, parentID)
		}
		removal := signRemoval(parent.ID, removedID.GetPrefix())
		replacement := signRemoval(removal.ID)
		for index, injected := range []*event.Event{removal, parent, replacement} {
			must(0, f.injectEvents("a", "b", roomID, injected))
			reason := inspectRoom(b, roomID, func(r *rooms.Room) pb.LeaveReason { return r.Control.GetExclusion("@absent:b", removedID) })
			if isRemoved := reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL; isRemoved == (injected == replacement) {
				t.Errorf("after event %d, isRemoved is %t, expected %t", index, isRemoved, !isRemoved)
			}
		}
	})
}

func (f *testFederation) revokeServer(name string) {
	must(0, f.holder.Install(must(f.holder.Get().RevokeServer(f.authority, name)).Encode()))
	f.servers[name].crash()
}

func (s *testServer) countControlUnits(roomID, serverName string) int {
	return inspectRoom(s, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount(serverName) })
}

// The colluders also leave server b with 30 times as many missing parents as one request names.
func TestRevocationEndsTheSplitOfARoom(t *testing.T) {
	slow.SkipIfShort(t)
	const quota = 32 * replication.MaxRequestedParentCount
	setControlQuota(t, quota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "b", "m", "n"})
		f.muteServer("m")
		f.muteServer("n")
		a, m := f.servers["a"], f.servers["m"]
		first, second := m.newForger(roomID), f.servers["n"].newForger(roomID)
		for index := range 30 * replication.MaxRequestedParentCount {
			orphan := first.signJoins(1, event.ID{1, byte(index), byte(index >> 8)})[0]
			must(0, f.injectEvents("n", "b", roomID, orphan, second.signJoins(1, orphan.ID)[0]))
		}
		f.cut("a", "b")
		f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(4*quota, event.ID{}))
		must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signChain(100, a.listHeads(roomID)...)...))
		a.join("late", roomID)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b", "@u:n")

		f.revokeServer("m")
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abm[1:2], "@late:a", "@u:a", "@u:b", "@u:n")
		f.expectSameGraph(roomID, abm[:2], a.countMembers(roomID))
	})
}

func TestHardLimitCoversAllOriginsAndARevocationDoublesIt(t *testing.T) {
	slow.SkipIfShort(t)
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "l", "m", "n"}, func(f *testFederation) {
		roomID, _ := f.startCall(abc[:1])
		f.muteServer("n")
		a, limit := f.servers["a"], testControlQuota+limits.MaxEventSize/graph.UnitSize
		expectCount := func(expected int) {
			for _, name := range []string{"l", "m"} {
				f.injectAwaitedChain("a", roomID, f.servers[name].newForger(roomID).signChain(4*limit, event.ID{}))
			}
			if count := a.countControlUnits(roomID, "l") + a.countControlUnits(roomID, "m"); count != expected {
				t.Errorf("%d units are stored, expected %d", count, expected)
			}
		}
		expectCount(5 * limit)
		f.revokeServer("l")
		f.revokeServer("m")
		expectCount(8 * limit)
	})
}

func TestFullGraphAttachesNothingAndStillAppliesBans(t *testing.T) {
	defer func(previous int) { roomgraph.MaxBlockCount = previous }(roomgraph.MaxBlockCount)
	roomgraph.MaxBlockCount = 50
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.muteServer("a")
		b := f.servers["b"]
		must(0, f.injectEvents("m", "b", roomID, f.servers["m"].newForger(roomID).signChain(100, b.listHeads(roomID)...)...))
		ban := event.NewMemberBody("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
		must(0, f.injectEvents("a", "b", roomID, f.servers["a"].newForger(roomID).signEvent(ban, b.listHeads(roomID)...)))
		for range 2 {
			if count := b.countMembers(roomID); count > roomgraph.MaxBlockCount {
				t.Errorf("the graph has %d members, expected at most %d", count, roomgraph.MaxBlockCount)
			}
			f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b")
			b.rebuildGraph(roomID)
		}
		if _, err := b.engine.JoinRoom(context.Background(), roomID, "@late:b"); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
			t.Errorf("JoinRoom = %v, expected LIMIT_EXCEEDED", err)
		}
	})
}

package core

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// enlargeRoom takes a room beyond MaxInlineLoadSize with rejected events of server m.
func (f *testFederation) enlargeRoom(roomID string) {
	f.muteServer("m")
	writer := f.servers["m"].newForger(roomID)
	for range graph.NewTuning().MaxInlineLoadSize/largeRemovalSize + 1 {
		must(0, f.injectEvents("b", "a", roomID, writer.signLargeRemoval(f.servers["a"].listHeads(roomID)...)))
	}
	time.Sleep(10 * time.Second)
}

func TestLoadOfAnIdleRoomDelaysNoOtherRoomAndLosesNoMessage(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "m"}, func(f *testFederation) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		roomID, devices := f.startCall([]string{"b", "a"})
		otherRoomID, _ := f.startCall(abc)
		f.enlargeRoom(roomID)
		for _, device := range devices {
			device.leave()
		}
		time.Sleep(3 * rooms.IdleTimeout)
		release := a.blockLoads()
		defer release()
		a.join("local", roomID)
		c.join("entrant", roomID)
		results := make(chan error, 2)
		go func() { _, err := a.engine.GetRoom(context.Background(), roomID, "@u:a"); results <- err }()
		go func() { _, err := a.engine.JoinRoom(context.Background(), roomID, "@v:a"); results <- err }()
		time.Sleep(limits.EntryTTL + time.Second)
		b.join("late", otherRoomID)
		time.Sleep(time.Second)
		f.expectRoster(otherRoomID, abc, "@late:b", "@u:a", "@u:b", "@u:c")
		if len(results) > 0 {
			f.t.Fatalf("a request ended during the load with %v", <-results)
		}

		b.crash() // Only the queued messages of server c show that it is in the room.
		release()
		time.Sleep(3 * time.Second)
		must(0, <-results)
		must(0, <-results)
		f.expectRoster(roomID, []string{"a", "c"}, "@entrant:c", "@local:a")
	})
}

// unloadAfterStart makes it as if the start had not waited for the room.
func (s *testServer) unloadAfterStart(roomID string) {
	inspectRoom(s, roomID, func(r *rooms.Room) bool {
		for entry := range r.Own.Entries.ListEntries() {
			s.engine.calls.RemoveMembership(entry.ID, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
		}
		s.engine.executeEffects()
		s.engine.rooms.UnloadRoom(r)
		s.engine.rooms.StartLoad(roomID, true)
		return true
	})
}

func (s *testServer) restartWithBlockedLoad(roomID string) (release func()) {
	s.crash()
	s.start()
	defer s.unloadAfterStart(roomID)
	return s.blockLoads()
}

func TestMembershipsSurviveALoadThatOutlastsTheStart(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:2])
		otherRoomID, otherDevices := f.startCall(abc[:2])
		a.join("absent", roomID)
		time.Sleep(time.Second)
		release := a.restartWithBlockedLoad(roomID)
		defer release()
		devices[0].connect(true)
		otherDevices[0].connect(true)
		time.Sleep(limits.LeaseDelay + time.Second)
		a.join("late", otherRoomID)
		time.Sleep(time.Second)
		f.expectRoster(otherRoomID, abc[:2], "@late:a", "@u:a", "@u:b")

		release()
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if view := devices[0].getView(); view.endReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || len(view.userIDs) != 2 {
			t.Errorf("the resumed device has the end reason %v and the roster %v, expected none and 2 members", view.endReason, view.userIDs)
		}
	})
}

// P4: the devices' server is connected to the banning server throughout.
func TestBanDuringALoadPrecedesTheFirstSnapshotAndRead(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, devices := f.startCall([]string{"b", "a"})
		banned := a.join("banned", roomID)
		time.Sleep(time.Second)
		release := a.restartWithBlockedLoad(roomID)
		defer release()
		sender := devices[1]
		additionCount := sender.getView().additions[banned.userID]
		sender.connect(true)
		banned.connect(true)
		time.Sleep(2 * limits.ResumeGrace)
		must(b.engine.ChangeMember(context.Background(), roomID, "@owner:b", banned.userID, requests.ActionBan, ""))
		time.Sleep(limits.KeyValidity + time.Second)

		time.AfterFunc(time.Second, release)
		if _, err := a.engine.GetRoom(context.Background(), roomID, banned.userID); err == nil {
			t.Error("the banned user read the room, expected FORBIDDEN")
		}
		time.Sleep(time.Second)
		if view := sender.getView(); view.additions[banned.userID] != additionCount || len(view.userIDs) != 2 {
			t.Errorf("the sender was given the banned member %d more times and has the roster %v, expected 0 and 2 members", view.additions[banned.userID]-additionCount, view.userIDs)
		}
	})
}

// Server m states an event that it never sends.
func TestCatchUpAfterALoadEndsAtItsTimeout(t *testing.T) {
	for hasAnswered, timeout := range map[bool]time.Duration{false: limits.RecoveryTimeout, true: roomsync.FetchTimeout} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID, _ := f.startCall([]string{"a", "m"})
			f.servers["m"].crash()
			release := a.restartWithBlockedLoad(roomID)
			time.Sleep(2 * limits.ResumeGrace)
			release()
			startedAt := time.Now()
			inspectRoom(a, roomID, func(r *rooms.Room) bool {
				if hasAnswered {
					a.stateEvent(r, f.servers["m"].newForger(roomID).signJoins(1, event.ID{})[0])
				}
				return true
			})
			must(a.engine.GetRoom(context.Background(), roomID, "@owner:a"))
			if elapsed := time.Since(startedAt); elapsed < timeout || elapsed > timeout+tickInterval {
				t.Errorf("hasAnswered = %t: the request waited for %v, expected %v", hasAnswered, elapsed, timeout)
			}
		})
	}
}

func TestLoadLetsNoFurtherAccountReportADeparture(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:1])
		otherRoomID, otherDevices := f.startCall(abc[:1])
		departed := a.join("departed", roomID)
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:a", requests.ActionBan, ""))
		release := a.restartWithBlockedLoad(roomID)
		defer release()
		reporters := map[*testDevice]string{devices[0]: "@banned:a", otherDevices[0]: "@late:a", departed: "@reporter:a"}
		for subject := range reporters {
			subject.connect(true)
		}
		time.Sleep(2 * limits.LostJoinTimeout)
		for subject, userID := range reporters {
			a.reportDeparture(userID, subject)
		}
		time.Sleep(time.Second)
		release()
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
		f.expectRoster(otherRoomID, abc[:1], "@u:a")
	})
}

func TestRoomStaysUsableDuringItsRebuild(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		b.join("banned", roomID)
		time.Sleep(time.Second)
		resume := b.blockLoads()
		defer resume()
		must(0, f.injectEvents("m", "b", roomID, f.servers["m"].newForger(roomID).signChain(testControlQuota, b.listHeads(roomID)...)...))
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@banned:b", requests.ActionBan, ""))
		b.join("late", roomID)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abm[:2], "@late:b", "@u:a", "@u:b")
		if !inspectRoom(b, roomID, func(r *rooms.Room) bool { return r.Control.IsStale() }) {
			t.Error("the graph is current, expected a blocked rebuild")
		}

		resume()
		time.Sleep(5 * time.Second)
		if inspectRoom(b, roomID, func(r *rooms.Room) bool { return r.Control.IsStale() }) {
			t.Error("the graph is stale, expected the rebuild to have ended")
		}
		f.expectRoster(roomID, abm[:2], "@late:b", "@u:a", "@u:b")
		f.expectSameGraph(roomID, abm[:2], a.countMembers(roomID))
	})
}

func TestStartDoesNotWaitForASlowLoad(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall([]string{"b", "a"})
		f.enlargeRoom(roomID)
		a.crash()
		release, startedAt := a.blockLoads(), time.Now()
		a.start()
		countBefore, elapsed := a.engine.GetStatus().LoadedRoomCount, time.Since(startedAt)
		release()
		synctest.Wait()
		if count := a.engine.GetStatus().LoadedRoomCount; countBefore != 0 || count != 1 || elapsed != maxStartDelay {
			t.Errorf("%d rooms were loaded after %v and %d at the end, expected 0 after %v and 1", countBefore, elapsed, count, maxStartDelay)
		}
	})
}

func TestIdleRoomAnswersOnceItsPeersHaveAnsweredOrTimedOut(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall([]string{"b", "a"})
		f.enlargeRoom(roomID)
		for _, device := range devices {
			device.leave()
		}
		for _, expected := range []time.Duration{2 * linkDelay, limits.RecoveryTimeout} {
			time.Sleep(3 * rooms.IdleTimeout)
			if expected == limits.RecoveryTimeout {
				f.muteServer("b")
			}
			loadedCount, startedAt := a.engine.GetStatus().LoadedRoomCount, time.Now()
			must(a.engine.GetRoom(context.Background(), roomID, "@u:a"))
			if elapsed := time.Since(startedAt); loadedCount != 0 || elapsed < expected || elapsed > expected+tickInterval {
				t.Errorf("the request took %v with %d loaded rooms, expected %v and at most one tick more with 0", elapsed, loadedCount, expected)
			}
		}
	})
}

func TestWatchNamesTheMembersOfALoadingRoomAsAbsent(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		b := f.servers["b"]
		release := b.restartWithBlockedLoad(roomID)
		defer release()
		b.engine.MarkRecovered()
		b.expectOnlyAbsentMembers(roomID, "@u:a", "@u:b")
	})
}

func TestWatchNamesAResumedMemberAsAbsentUntilItsReplayIsAttached(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:2])
		record := &pb.LogRecord{Events: listSigned(a.newForger(roomID).signJoins(1, a.listHeads(roomID)...))}
		a.crash()
		a.start()
		defer a.suspendGraph(roomID)()
		must(0, a.engine.Replay(wire.Encode(record)))
		devices[0].connect(true)
		time.Sleep(5 * time.Second)
		a.expectOnlyAbsentMembers(roomID, "@u:a", "@u:b")
	})
}

func TestWatchReportsWhetherTheRemoteMembersOfALoadingRoomReturn(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc)
		f.servers["c"].crash()
		time.Sleep(limits.EntryTTL)
		b := f.servers["b"]
		release := b.restartWithBlockedLoad(roomID)
		b.engine.MarkRecovered()
		time.AfterFunc(3*time.Second, release)
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		reasons := make(map[string][]pb.LeaveReason)
		_ = b.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error { // It ends with ctx.
			for _, change := range response.Changes {
				reasons[change.UserId] = append(reasons[change.UserId], change.LeaveReason)
			}
			return nil
		})
		if !slices.Equal(reasons["@u:a"], []pb.LeaveReason{0}) || !slices.Contains(reasons["@u:c"], pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED) {
			t.Errorf("the changes are %v, expected only an addition for @u:a, and an expiry for @u:c", reasons)
		}
	})
}

// expectOnlyAbsentMembers checks the first response of a watch. userIDs are sorted.
func (s *testServer) expectOnlyAbsentMembers(roomID string, userIDs ...string) {
	var first *pb.WatchRostersResponse
	err := s.engine.WatchRosters(context.Background(), nil, func(response *pb.WatchRostersResponse) error { first = response; return io.EOF })
	isSame := func(absent *pb.RosterChange, userID string) bool {
		return absent.UserId == userID && absent.RoomId == roomID
	}
	absent := slices.SortedFunc(slices.Values(first.GetAbsentMembers()), func(a, b *pb.RosterChange) int { return strings.Compare(a.UserId, b.UserId) })
	if !slices.EqualFunc(absent, userIDs, isSame) || len(first.GetChanges()) > 0 {
		s.federation.t.Errorf("the first response is %v with error %v, expected only %v, as absent", first, err, userIDs)
	}
}
